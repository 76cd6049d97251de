# One upload that was never answered stalled a run for nine minutes

**Found by** independent testing of [the fix for slow stores](slow-store-is-taken-for-hung-and-nothing-is-saved.md), which had caused it.

**How it showed.** A store read one upload of 5 MB, never answered it, and served all else. The run had saved nothing more after 420 s.

**The cause.** An upload counted as getting on while the store took empty objects, until its own limit of 546 s.

**The fix.** A piece is sent again if a request for it takes 10 s, or four times as long as a part lately has. Each try has four times as long as the last, so a slow line still gets through.
To count the bytes that leave would be exact, but the store's client does not show them.

**The test.** `a_piece_whose_upload_is_never_answered_is_sent_again` in `crates/cluster/node/src/os/bucket.rs`.

**The cost.** On a line of under 500 kB/s, an agent's first large piece is begun up to three times in vain.
