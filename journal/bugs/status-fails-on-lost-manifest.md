# `status` failed on a run whose manifest was lost

It asked only for the manifest, and so exited with 3 though the cluster knew the state, the reason and the GVT.

It now prints those. The last test of `cluster/disks.rs`, which loses a manifest, now also asks for the status.

**Tried against it.** The reproducer was run again. `status` of a folder also exits with 0 when a part is missing or of a later
version, and now warns of that.
