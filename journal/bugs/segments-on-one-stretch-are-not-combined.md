# Segments on one stretch are not combined

**Who found it.** Independent testing of the importer.

**How it showed.** A link passed 1,800 an hour for 1,200.

**The cause.** A segment inherited only from those that strictly enclosed it.

**The fix.** Each figure is looked up on each piece.

**The test.** `segments_give_what_a_count_metre_by_metre_does_in_any_order_and_however_often`, in
`crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** None is known.
