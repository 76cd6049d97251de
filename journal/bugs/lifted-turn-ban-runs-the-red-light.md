# A turn whose ban was lifted ran the red light

**Found by.** Independent testing of verdicts.

**How it showed.** Lifting a ban saved 227 hours for 43.5.

**Cause.** No plan lists a banned turn, and only `[[add]]` gave new turns a light.

**Fix.** After all its edits, each turn that a project opens gets its approach's main greens. If the approach has none, the project is refused.

**Test.** `a_turn_whose_ban_is_lifted_obeys_the_signal`, in `crates/cli/tests/end_to_end/rules_in_force.rs`.

**Cost.** That refusal.
