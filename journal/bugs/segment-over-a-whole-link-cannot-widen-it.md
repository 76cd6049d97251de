# Segment over a whole link cannot widen it

**Who found it.** Independent testing of the importer.

**How it showed.** An auxiliary lane added nothing: 720 s for 120.

**The cause.** Every further lane was taken for a pocket.

**The fix.** A lane that all stretches add gives the link capacity and room, also for some hours.

**The test.** `segments_give_what_a_count_metre_by_metre_does_in_any_order_and_however_often`, in
`crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** A right-turn pocket as long as its link counts as a through lane.
