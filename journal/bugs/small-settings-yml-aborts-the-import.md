# Small settings.yml aborts the import

**Who found it.** Independent testing with hostile files.

**How it showed.** 442 bytes of anchors used up 2 GiB, and deep lists overflowed the stack.

**The cause.** The loader has no limits.

**The fix.** The parser's events are counted first, up to 64 MiB and 64 levels.

**The test.** `small_files_cannot_fill_the_memory`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**A mistake.** The test first had eleven anchors. Run without the fix, it took 95 GB. It now has seven.

**The cost.** None is known.
