# Agents on one computer hold every copy

**Found by** a review of the known limits.

**How it showed.** By reading, two agents on one computer could hold both copies of a piece.

**The cause.** Each agent counted as a machine apart.

**The fix.** Heartbeats carry the kernel's boot id, and within a zone copies go to different computers. Virtual machines on one array still cannot be seen. See [one-account.md](../one-account.md).

**The test.** `neither_a_missing_zone_nor_a_shared_computer_passes_for_a_place_apart` in `crates/engine/messages/src/copysets.rs`. It was not tried on two real computers.

**The cost.** A computer with few agents keeps more than their share.
