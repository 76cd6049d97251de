# Declaring the awaited host dead hid every run

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A fourth host was listed and never came, and a run was submitted. Once that host was declared dead, as `runs` advised, every
earlier run got 404.

**The cause.** The choice of a generation knew nothing of declarations, so the interim went on. Only the unheard host had kept its list from passing
for complete.

**This is open.** `80e8a74b` counted a dead host as one with an empty disk, which mended the case. If an old host was declared dead, that began an empty cluster.
Narrowed against that, it still took over two strangers' disks that are meant to wait for `adopt`, which a kept test caught. So it was undone.

**The test** is among the known issues.
