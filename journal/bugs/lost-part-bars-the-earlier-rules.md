# An earlier build's run could not be recomputed if a part had no copy left

**How it showed.** A sample's run of `bd93a2d` on workers had lost a part from its folder and from its machines. `resume --recompute` stopped with 3 every time, and advised `--recompute`.

**The cause.** [The earlier rules](earlier-rules-are-not-recomputed.md) were tried only if the reason was exactly that the rows differed. Here it went on to name the part.

**The fix.** It need only begin so.

**The test.** `so_is_one_that_has_no_copy_left_of_a_part`, in `crates/cli/tests/end_to_end/editions.rs`, on a folder that `bd93a2d` made.

**The cost.** None. The part is still sought for all of `--wait` first.

**Tried against it.** At `480b695`, a sample's run of `bd93a2d` on two workers lost every copy of each table's first part, of three parts of one table, and of all 27 parts. Each time `resume --recompute` gave that build's sequential parts, byte for byte.
