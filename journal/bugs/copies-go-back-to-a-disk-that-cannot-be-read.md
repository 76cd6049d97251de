# Repairs put the copies back on the disk that could not be read

**Who found it.** Independent testing of saving.

**How it showed.** A disk failed every read and took writes. Each repair wrote all 26 parts to it again, and counted them.

**The cause.** Failed reads never made a disk unfit, and a file that had been written was taken for intact.

**The fix.** A failed read has the disk [tested](../sound-disks.md), and a piece that replaces a bad one is read back. The parts were on the sound disks after 2 s.

**The test.** `a_disk_that_takes_writes_gets_no_copies_while_it_fails_its_reads` in `crates/engine/agent/src/disk_tests.rs`.

**The cost.** A small write, read and deletion on each disk every 100 s, and one read of each mended piece.
