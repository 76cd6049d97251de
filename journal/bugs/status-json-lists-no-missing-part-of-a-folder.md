# `status --json` listed no missing part

**Who found it.** Independent testing of the clients.

**How it showed.** A finished folder that lacked a part had an empty `missing`.

**The cause.** It printed the summary as that was written.

**The fix.** It prints what [the audit](../folder-audit.md) finds.

**The test.** `after_drawn_commands_kills_and_damage`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** `status` reads every part of an idle folder.
