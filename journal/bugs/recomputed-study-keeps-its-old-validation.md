# A recomputed study kept the validation of its old loading

**Found by** independent testing of studies' folders.

**How it showed.** After `resume --recompute --iterations 10 --no-report`, `criteria.csv` called a criterion failed that was now met.

**Cause.** The validation's tables were not among the outputs that are set aside. One of the two ways of doing work again removed them by hand.

**Fix.** `Purpose::outputs_in` names them with the others, so whatever sets the outputs aside takes them too. The removal by hand is gone.

**Test.** `a_study_that_is_made_again_or_taken_further_keeps_nothing_of_its_old_loading`, in `crates/cli/tests/end_to_end/renewed_folders.rs`, sets every table of a folder against a fresh one's after several histories.

**Cost.** A study that is taken further now keeps its old validation in `set-aside/`.
