# A road that is split for a new node loses its rules

**Who found it.** Independent testing of a planner's work.

**How it showed.** A split alone saved 100 hours, since 600 trucks left their detour.

**The cause, as it was.** Added links were plain, and nothing tied them to the link that was closed between the same nodes.

**The fix.** Added links that lead through new nodes from one end of a closed link to the other, and have its length, are its pieces. They get its lanes, capacity, bans, tolls, hours, turns and signals.

**The test.** `crates/cli/tests/end_to_end/drawn/edits.rs` sets drawn projects against imports of the same files, edited alike. [The decision](../edited-alike.md).

**The cost.** A project that restated a toll on the second half alone now charges on both, and must drop that table.
