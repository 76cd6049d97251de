# The index of a checkpoint's rows escapes the budget

**This is open.** With 96 million rows in one checkpoint, an agent with a budget of 64 MiB grew by 92. With 16 million it grew by 51.

It was found by trying to break [the fix for the rows themselves](checkpoint-escapes-an-agents-budget.md). To plan the parts, the coordinator holds the first and last keys of every
block of up to 256 rows, from all machines, and sorts them twice. That is about half a byte for each row, and nothing counts it.

Workers could ask for a cut once their rows would fill their share of the coordinator's budget, as they do for their own. That would not bound the rows of `close`. It has not been tried.

The reproducer is in `testing/known-bugs/saving`.
