# Rows above a second, wider heading are dropped as a title, so links, counts and trips are lost

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** Two exports that are pasted one under the other, of which the first is short and the second has one more column. A few new links above the network's own are enough. The import has 5 of 6 links, and all trips take a detour of twice the time. Of two counts one is judged. Of 700 trips 100 are imported. If the headings are alike, all rows are read.

**The cause, as it was.** `Rows::open` in `import/src/formats/table/layout.rs` takes the widest line with a key among the first 50 for the heading, and all above it for a title.

**The fix.** A line above the heading that has the key and another of its names, with figures below it, is refused as a second heading.

**The test.** `rows_above_a_wider_heading_are_no_title` in `crates/models/traffic/import/tests/import/tables.rs`.

**The cost.** None.
