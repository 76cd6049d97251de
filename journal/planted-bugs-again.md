# Planted bugs that only applied

**The problem.** CI shows that each patch applies, and nothing more. None had been run since the catalog, the census and the cancels were rewritten, and four
had been handed from the simulator to unit tests.

**How they were run.** `run.sh` builds once for each patch, which would have taken hours on the cores that were free. So a throwaway script put every patched
function into one copy of the code, each behind a switch in the environment, and one build served for all but two. The checks now use the dev profile, as that build did.

| patch | what was found | what was done |
|---|---|---|
| `finish-on-one-manifest` | 4,000 seeds and the cases about finishes missed it. **The checker was too lax:** it allowed a finish on one disk beside hosts that lacked it | It demands the manifest of every sound host that the coordinator had heard. The case `late-host-alone-has-the-finish` |
| `forget-a-resumption-with-its-record` | The patch had become a cruder fault. In its true form 600 seeds missed it. **The checker was too lax:** it looked only for an entry that was older than the resumption | A cancel may not come back once the first record has lifted it. The case `resumption-outlives-its-record` |
| `hide-an-unwritten-tombstone` | Its old case missed it, since the window is now one message long | The case `tombstone-comes-over-a-slow-link` |
| `obey-a-late-command` | Its old check in the simulator catches it | That is back beside the unit test |
| `leave-a-half-saved-run` | Its case no longer needs the patched line | Another kept case does |
| `answer-from-a-copy-that-is-behind` | The patch also hung every cluster, so the check that it is for never spoke | The patch was mended |
| `count-copies-but-not-zones` | It spoilt new checkpoints, and so never tried the check of repairs. Once mended, it was rare among seeds | The case `zone-returns-after-the-finish` |
| `name-a-gvt-while-catching-up` | Another check sometimes speaks first | `blackouts::old_disks…` is aimed at it |
| `start-from-the-latest-epoch`, `take-a-missing-file-for-intact` | Each was allowed five failures to find its own | Each has a case |
| `admit-a-restarting-agent` | Its old check in the simulator still misses it | Nothing. A unit test catches it |

**What was learnt.** Captured seeds decay: two of four had left their paths within one release. Cases of three to seven faults that were aimed by hand took
their paths in most attempts.
