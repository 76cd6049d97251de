# An unfinished folder with no checksums takes any file for its next part

This bug is open. It is what is left of [a wider one](unfinished-folder-joins-wrong-files.md).

**How it shows.** In a folder that `bd93a2d` had stopped or salvaged, a copy of the last part was given the next part's name. `follow` and Python gave its rows twice, in silence.

**The cause.** That build listed no checksums, and only a finished folder is held to the rows and the digest in its summary.

**The reproducer** is `testing/known-bugs/saving/unlisted-folder-takes-another-part`.
