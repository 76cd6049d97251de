# The separate calculation of the gap failed on Berlin

**Found by** the project's own test on the published networks.

**How it showed.** `benchmarks/check-gap.py` agreed with both times of all 10,402 trips, but found four forgiven too much, one by 18 minutes.

**Cause.** The script was wrong. The gap had got [a further rule](../real-lines.md#gaps-that-were-not-there): at a fork with two ways to one node, a saving is no more than
the other way really offered. The reference had it and the script did not. No quick test ran the script on such a fork.

**Fix.** The script works that offer out from the vehicles' own crossings in the last loading. For those four trips its bound is the study's doubt, to the millisecond.
It allows nothing more where either way has traffic that is not on record.

**Test.** `test_it_forgives_a_fork_only_what_its_other_way_did_not_offer` in `testing/browser/test_study.py`. The old script disputes 297 of its 900 trips, and the new one must fail on forged crossings.

**Cost.** The script now reads a table in `runs/` too. No study changes.
