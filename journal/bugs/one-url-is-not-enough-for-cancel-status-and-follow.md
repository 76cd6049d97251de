# One URL was not enough for most commands

**Who found it.** Independent testing of the clients.

**How it showed.** With the named agent cut off from the rest, `runs`, `status`, `cancel` and `follow` waited out `--wait`.

**The cause.** Only `run`, `resume` and `watch` asked for the hosts.

**The fix.** `Agents` learns the hosts before its first question, whatever the command. Only `drain` opts out.

**The test.** `one_agent_that_can_only_name_the_hosts_is_enough`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** One more request for each command.
