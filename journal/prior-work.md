# What we took from published work

We worked from a survey of abstracts and of five engines' sources (ROSS, ROOT-Sim, Devastator, warped2, Charades), not
from the full papers. Check a paper before quoting it from here.

## Load under speculation

An optimistic worker is always busy, so its processor time says nothing about its load. Reiher and Jefferson saw this
in the Time Warp Operating System and balanced only the work that survives. Glazer and Tropper, and later Carothers and
Fujimoto, used the cost of advancing one unit of virtual time. Deelman and Szymanski forecast from scheduled events.
Charades offers a dozen metrics, and halts while it moves anything.

- **Taken:** cost for each unit of virtual time, credited only at commit; moving clusters of LPs, and only when the gain
  repays the move (Schlagenhaft; Avril and Tropper); few neighbours before few crossings.
- **Changed:** committed work a second is the same for a fast worker and a slow one, since both commit at GVT's pace.
  So demand and capacity are measured apart. See [load-metric.md](load-metric.md).
- **Not tried:** forecasts from pending events, and learning.

## GVT

Samadi acknowledges every message, which doubles the packets that we can least afford. Fujimoto and Hybinette need
shared memory. Cuts by wall clock are unsafe when a machine can pause. ROSS stops everyone for a reduction. Mattern
counts messages by colour, and Devastator runs such counts back to back over a tree.

- **Taken:** Mattern's counts, summed over a tree, with nobody waiting. See [gvt.md](gvt.md).

## Pacing

A moving window bounds the spread of clocks but blocks good work with the bad. Korniss showed that coupling between
neighbours alone lets the spread grow with their number. Devastator sizes its window from recent efficiency, with no cap
and no regard for memory. Jefferson's cancelback frees memory by undoing the furthest work, and can loop without
progress.

- **Taken:** neighbours' clocks *and* a window; an efficiency controller, with a cap; undoing the furthest work, with a
  reach that halves so that it cannot loop; sleeping instead of spinning. See [pacing.md](pacing.md).
- **What none of it warned us of:** in a jam the critical path is a chain of corrections, and the time that a straggler
  waits matters more than the size of any window.

## Order and failure

Ties are broken by the event's own content, as Piccione and Pellegrini do, so no counter has to roll back. Checkpoints
are cut at GVT. Copies go to fixed groups of machines, after Cidon and others' copysets.
