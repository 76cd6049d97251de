# Copies that were made while machines were too few were never freed

**Who found it.** Independent testing of saved data.

**How it showed.** Two of four machines were rebooted together under a run with three copies. When they had returned, up to 15 parts kept four copies for good.

**The cause.** Those copies were made with no new manifest. An agent looked for surplus only at its start, in an inventory or in a new manifest, and none of those came afterwards.

**The fix.** An agent reports a surplus whenever it has written a piece that no manifest there asks for, until one does or a freeing has looked.

**The tests.** `a_piece_that_no_manifest_asks_for_is_scrubbed_and_reported_as_surplus` and `a_checkpoints_pieces_are_no_surplus_once_its_manifest_has_come`.

**What it cost.** A machine at work may tell the coordinator of its files once more for each checkpoint.
