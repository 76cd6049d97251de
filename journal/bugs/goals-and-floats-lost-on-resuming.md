# A resumed chain lost a met goal, and the last digit of its floats

**Found by** independent testing of chains of commands, as leads.

**How it showed.** `resume --gap` with a goal that was already met left the old one in `study.json`, by which `compare` judges. Floats in a chain's purpose changed between resumptions.

**Cause.** The extension returned before it amended the purpose. `serde_json` does not read every float back exactly.

**Fix.** The goal is recorded. The purpose's floats are parsed by the standard library. The feature `float_roundtrip` was not taken, since earlier runs' projects are JSON too, and must be read as they were.

**Test.** `a_converged_study_goes_on_only_to_a_smaller_gap` and `a_resumed_study_keeps_every_digit_of_what_it_was_asked` in `end_to_end/extending.rs`.

**Cost.** The purpose is parsed twice for each level of its nesting.
