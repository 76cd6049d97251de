# A toll road rebuilt past a junction charged twice

**Who found it.** Independent testing of [the fix before](rebuilt-piece-of-a-toll-road-charges-twice.md).

**How it showed.** A project closed one piece and rejoined a junction later. All trips left the road, to avoid a second charge.

**The cause.** Every piece that an added link passes had to be closed.

**The fix.** One is enough.

**The test.** `crates/cli/tests/end_to_end/toll_roads.rs`.

**The cost.** A new link beside open pieces, onto which free roads lead too, is still a free road unless a `[[toll]]` gives it the road's price.
