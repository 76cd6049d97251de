# What one call makes escapes the memory budget

**This is open.** One event that writes to a cell three million times takes a worker with 32 MiB to 72. Ten million rows from `close` took two workers with 64 MiB to 191.

A worker looks at its memory between calls of the model, and cannot break one off. It closes all its LPs in one cut, and holds their rows until it has done.

The copies that outlived such a call [are now freed at once](crowded-tile-is-copied-many-times.md), which brought a broadcast to a million LPs from 1.22 of the budget to 1.01. To bound the call itself, its messages, rows
and changes would have to spill to disk. That has not been tried.

`what_one_event_makes_is_kept_to_the_budget` in `testing/simulator/tests/limits` is expected to fail.
