# A stretch escaped both the audit and the oracle

**Who found it.** A review of the code. No wrong result is known to have come of it.

**How it would have shown.** A stretch drives its loadings on a Time Warp kernel of its own, and leaves most tiles dormant. It never checked the sums of its last cut, and `verify` and `--sequential` ran the
same code. A lost event, or a tile that was wrongly left dormant, would have given a wrong verdict that `verify` confirmed.

**The fix.** Each such loading must pass the audit. A stretch now uses the sequential engine with no dormant tiles until it is told `Model::allow_shortcuts`. Workers tell it so, as does a command that has workers
or is too small to need them. So a new caller that forgets is slow, and never unchecked.

**The tests.** `stretches_give_the_rows_of_ordinary_runs` sets both ways against ordinary runs. The planted bug `lose-an-event-in-a-stretch` fails the audit.

**The cost.** The audit is one comparison. `verify` and `--sequential` lay out the whole network for each of a region's loadings, so they take longer the smaller the region is beside it.
