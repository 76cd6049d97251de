# The runs of two records that never met can be listed in the wrong order

This bug is open, and no fix is possible without trusting clocks. It is what is left of [a wider one](runs-are-listed-out-of-order.md).

**How it shows.** A second record takes a run while every disk with the first one's runs is away, and is lost before any of those is back. A third record then lists them all by the numbers of their epochs, which the second used again.

**Why no fix is possible.** Neither record heard of the other. Had they come in the other order, with the same numbers, every disk would hold the same bytes. The same holds if an earlier build, which kept no such order, has saved the runs again.
A command that needs the newest run does not go by the list, and asks for `--run`.

**The test.** `testing/known-bugs/saving/records-that-never-met-are-listed-by-number` is expected to fail.

**Mended since.** See [disk-identity](../disk-identity.md).
