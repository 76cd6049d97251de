# Settings table under a comment is dropped

**Who found it.** Independent testing of the importer.

**How it showed.** A closure under a comment was dropped.

**The cause.** The first line was taken for the heading.

**The fix.** The first row with a known key is, in any spelling. A file with none is listed, and so are the unread keys of events.

**The test.** `no_heading_unit_or_cell_is_passed_over_in_silence`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** None is known.
