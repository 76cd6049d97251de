# After a thousand commands, a held-up deletion undid a later resumption

**Who found it.** Independent testing of the core.

**How it showed.** A finished run had had 1,000 plain resumptions. A deletion whose ticket was read before one more got 204.

**The cause.** Further reminders were not noted, so that they should use up no room, and the ticket's tally stood still.

**The fix.** They are counted in the date of the run's last command, which takes no room, and the tally goes by that too.

**The test.** `every_reminder_overtakes_a_deletion_however_many_there_have_been` in the catalog's tests.

**The cost.** Each such reminder is a write. The tally has ten bits, so a deletion that is held up for an exact multiple of 1,024 reminders still passes.
