# `resume` passed a damaged `final/scenario-files.bin` if its index was gone too

**Found by** independent testing, as a lead beside [a missing one](resume-does-not-mend-missing-inputs.md).

**How it showed.** `resume` of the study exited with 0, and `verify` kept giving 4.

**Cause.** Only the index's checksum was used to tell damage.

**Fix.** With no checksum, the fingerprint in the run's summary serves. The inputs are written again only if that fingerprint fits the new ones and not those in the folder.

**Test.** `a_studys_copy_of_its_inputs_is_mended_without_its_index`.

**Cost.** `resume` hashes the scenario of such a folder once more. That was not timed.

**What is left.** With neither a checksum nor a fingerprint, or in another build's comparison, only `verify` finds the damage.
