# `resume` passed a damaged `run.json` in a comparison, and spoilt its labels

**Found by** independent testing of the operator's tools.

**How it showed.** After one bit of the project in `project/run.json` had flipped, `resume` exited with 0 and wrote `links.csv` again from it.

**Cause.** A chain's run has no fingerprint in its index. Its files were held to their checksum, and its request was not.

**Fix.** A user may add to a request, so the chain holds it to the fingerprint in the run's summary. If that differs, `resume` sets it aside and writes it again. Inputs that have neither a checksum nor a fingerprint are now set against the chain's own copies of the runs that they came from.

**Test.** `a_request_or_inputs_that_have_decayed_are_mended`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** None.
