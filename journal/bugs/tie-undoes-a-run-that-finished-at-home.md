# A tie undid a run that had finished at home

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two of four hosts made an offshoot and deleted a run, while the others resumed and finished another. Reunited, that one was cancelled again, with 699 of its 102,779 events.

**The cause.** A tie compared only ids and deletions, so the home half passed for idle.

**The fix.** Each entry's GVT, cancels, resumptions and holds count as work. Outcomes and stamps do not, since the mere absence of machines changes them.

**The test.** `progress_and_cancels_count_as_work_in_a_tie` in `saved/verdict_tests.rs`.

**The cost.** `/disk/ids` has a GVT and the cancels for each run.

**What is left.** Work at home on the very run that the offshoot deleted is not seen, since a tombstone has no GVT. The home folders are then left whole.
