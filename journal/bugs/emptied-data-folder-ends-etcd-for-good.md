# A host whose data folder was emptied never ran etcd again

**Who found it.** Independent testing of saving and disks.

**How it showed.** Two of three hosts were in turn drained, erased under their living agents, and taken back. No member ever started there again.

**The cause.** The folder with the members' certificates and sockets was made once, as the agent started.

**The fix.** Each member gets a new one. Every second the supervisor looks for the member's files, and replaces it if any is gone. The saved list of voters is written again too. See [what is wanted](../what-is-wanted.md).

**The test.** `a_member_is_replaced_whichever_of_its_files_is_removed_under_it` in `crates/cluster/register/tests/processes/supervised.rs`.

**The cost.** Six looks at a file each second.
