# A local agent follows a link that is put in while it runs

**Who found it.** The developer who mended [the same for commands](link-put-in-meanwhile-redirects-writes.md).

**How it showed.** With `machines/0/saved` swapped for a symbolic link, the agent wrote 7 files where that led. It takes someone who can write to the
results folder.

**The cause.** Agents reach their files by paths, as the command does when it makes their credentials and logs.

**The fix.** A cluster's operator may well make `saved` a link, so only the command's own agents get the hidden option `--follow-no-links`. Their disk and their register
are then a `Place`, which is opened a step at a time for each change, by the function that the results folder already used. To open it once at the start would have been simpler, but a folder
that is removed under a living agent must be made again. No agent makes a file through a link in its last name.

**The test.** `a_local_agent_writes_through_no_link_that_is_put_in_while_it_runs` in `crates/cli/tests/end_to_end/secrets.rs`, which tries five places.

**The cost.** Four more `open` calls for each file that a local agent writes.
