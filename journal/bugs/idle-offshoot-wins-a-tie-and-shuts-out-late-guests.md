# An idle offshoot won a tie, and late guests were shut out

**Who found it.** Independent testing of the operator's tools.

**How it showed.** One of two hosts started once with a mistyped list. Later a run was deleted while two guests were off, and another run with parts on them stopped.

**The cause.** The offshoot won if neither half had worked. Every absent folder was then only akin, and was shut out for any deletion that it missed.

**The fix.** If neither has worked, an offshoot of one host loses. To let every idle offshoot lose was rejected, by reading: a loser's folders never join, and two hosts may have every copy of a part.

**The test.** `a_lone_host_that_did_nothing_loses_a_tie` in `saved/verdict_tests.rs`.

**The cost.** The lone host's folder is left untouched.

**What was left.** An idle offshoot of two hosts in four still wins. That [no longer shuts anyone out](idle-offshoot-of-two-hosts-shuts-out-late-guests.md).
