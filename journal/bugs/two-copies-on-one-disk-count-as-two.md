# Two copies on one disk counted as two

**Who found it.** A review of what the documents admit.

**How it showed.** Two agents kept their folders on one disk, and `tidewarp cluster` said that every kept run had all its copies.

**The cause.** Copies were put on different computers wherever there were any, but nothing said so where there were none. Nor did anything know of a store that agents share.

**The fix.** Each heartbeat names the agent's store as well as its computer. If two holders of some pieces share a store, or have none and share a computer, `tidewarp cluster` says that their copies count as one, and names them. A cluster on one computer still works, since that is how people try it.

**The test.** `agents_that_keep_copies_in_one_place_are_named` in `crates/engine/coordinator/src/shortfalls.rs`.

**The cost.** One more field in each heartbeat. Folders of `--data` that different computers have on one network disk cannot be seen to share it.
