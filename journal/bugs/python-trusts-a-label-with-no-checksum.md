# Python trusted a changed label in a folder with no checksums

**Found by** a review of what [an earlier fix](python-reads-a-run-without-its-labels.md) had left.

**How it showed.** With a changed `demand.json`, `expansion` was five times too high. A `links.csv` that was cut short left links without ids.

**Cause.** A label with no checksum was read as it stood.

**Fix.** Python asks the program for the label that the run's scenario gives. If the file differs, the scenario is first held to the rows.

**Test.** `test_a_changed_label_with_no_checksum_changes_no_answer`.

**Cost.** In such folders, a call of the program for each label that is read, and a run if the label differs and the scenario has no fingerprint.
