# `status` failed on a run whose manifest was lost

It asked only for the manifest, and so exited with 3 though the cluster knew the state, the reason and the GVT.

It now prints those. The last test of `cluster/disks.rs`, which loses a manifest, now also asks for the status.
