# An unfinished folder with no checksums takes any file for its next part

This bug is mended for a folder whose summary lists nothing as missing, and open for the rest. It is what is left of [a wider one](unfinished-folder-joins-wrong-files.md).

**How it shows.** In a folder that `bd93a2d` had stopped or salvaged, a copy of the last part was given the next part's name. `follow` and Python gave its rows twice, in silence.

**The cause.** That build listed no checksums, and only a finished folder was held to the rows and the digest in its summary.

**The fix.** `follow` and Python refuse a part with no checksum if a stopped summary's count of rows has no room for it. The tests are both called
`a_stopped_folder_without_checksums_is_held_to_its_summary`, with `test_` in front in Python.

**The cost.** A folder of that build which has more true rows than its summary counts is refused in the same way, until it is resumed.

**What is left.** A killed command leaves no summary, and a count does not tell a stray from a part that was missing. `report` does not make the new check.
`verify` compares the rows themselves. The reproducer, of a folder with no summary, is `testing/known-bugs/saving/unlisted-folder-takes-another-part`.

**Tried against it.** In stopped folders of `bd93a2d`, sequential and local, `follow` refused a copy of the last part or of the tail under the next name, with `--from` too, and read the unharmed ones whole.
But **a copy in the place of a counted part** was printed as that part, at `04323e0`.
