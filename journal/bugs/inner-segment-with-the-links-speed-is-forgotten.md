# Inner segment with the link's speed is forgotten

**Who found it.** Independent testing of the importer.

**How it showed.** A link took 228 s for 156.

**The cause.** A figure that equalled the link's was dropped as it was read.

**The fix.** It prevails first, and only then follows the link.

**The test.** `segments_give_what_a_count_metre_by_metre_does_in_any_order_and_however_often`, in
`crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** None is known.
