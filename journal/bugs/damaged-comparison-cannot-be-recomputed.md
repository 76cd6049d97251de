# A comparison with a damaged `base/run.json` could not be recomputed

**Found by** independent testing of studies' folders.

**How it showed.** `resume --recompute` exited with 2, though it is what every other message about a damaged folder recommends.

**Cause.** Before it sets a results folder aside, a chain reads its request, to refuse someone else's run. It passed on the error of a request that could not be read.

**Fix.** Such a request, in a folder that the chain made, is damage. `--recompute` sets the folder aside, and a plain `resume` sets the file aside and writes it again. A request of an unknown version is still refused.

**Test.** `a_results_folder_whose_request_is_damaged_is_mended_or_made_again`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** None.
