# Lane without a count halves the road's count

**Who found it.** Independent testing of the importer.

**How it showed.** With one lane's count missing, the other was taken for the road's.

**The cause.** Rows with no count were dropped before lanes were added up.

**The fix.** A sum that lacks any of its road's lanes is passed over, with a warning.

**The test.** `a_count_is_set_against_its_own_direction`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** A lane that is shut in a period needs a count of 0 there.
