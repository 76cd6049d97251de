# A deletion that was held up undid a later resumption and hold

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** A deletion of a cancelled run waited at a paused agent. The run was resumed and held through another agent, and finished. The agent woke, and the run was deleted from every disk.

**The cause.** A deletion had no ticket, so the one command that cannot be undone was the one that was not ordered.

**The fix.** A deletion quotes a ticket, and is refused if the run has had any command since. A ticket now also counts the commands that changed nothing. A request with no ticket gets 503 if the run may have changed since it was sent. `tidewarp delete` reads its tickets before it checks the folders. A study does not repeat a deletion that has been overtaken. [The design](../named-settings.md#deletions).

**The test.** `test_a_deletion_that_waits_at_a_paused_agent_undoes_no_later_command` in `testing/operations/test_orders.py`, and `a_deletion_is_refused_if_any_command_has_come_since_its_client_looked` in the coordinator. The simulator holds deletions up, and catches the planted bug `obey-a-late-deletion`.

**The cost.** Each deletion takes one more read of the record. One with no ticket may get a 503 just after the run has changed, and must be repeated. A ticket has 22 random bits, where it had 32.
