# GVT crept with many writes to cells, or with a long step

GVT was seen to creep in a model with 3,000 writes to cells in each event, under a budget of 16 MiB.

The history is dropped in chunks of 256 events, and the open chunk cannot be dropped. With such events its journal alone was larger than the room, and it kept that size when it was used again.
So the worker was always full, and ran only the events at GVT. A chunk whose journal passes 256 KiB is now closed at the end of the visit, and is not used again.
`many_writes_to_cells_do_not_stall_gvt` in `testing/simulator/tests/limits` fails on the old code, which was little over half way after 1,000 rounds. It now needs 323.

GVT was also seen to creep with a large `--step`, after a burst of rollbacks. We do not have that case, but found two causes that fit it. The spare room that rollbacks left counted as state, which
[is mended](speculation-stops-run-for-no-room.md). And a sweep kept its horizon after the coordinator had cut the step, so the throttle had no hold on it. A sweep that lies more than twice the window
past GVT is now given up. `a_sweep_is_given_up_when_the_step_is_cut` fails without that: 1,752 events are undone, and not 109.

**Tried against it.** 50,000 writes in each event under 16 MiB, 200,000 under 64 MiB, and 5,000 pushes and pops under 24 MiB with a step of 1,000 delays. GVT kept moving, and the digests held.
The second reached 1.45 of its budget, and 1.02 once [moves](moving-tiles-overshoot-the-budget.md) and [freed memory](crowded-tile-is-copied-many-times.md) were mended. The first reached 25 MiB before that, of which that build of the program took 17 by itself.
