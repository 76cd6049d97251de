# A project that was added to an earlier release's ranking was judged by the old model

**Who found it.** Independent testing of rankings and of work that goes on from them.

**How it showed.** A widening saved 416 hours, where the same build gave 228 from the study.

**The cause.** Work that went on from a ranking took its scenario, with the edition in it, and the changes that the old release had made of the projects' files.

**The fix.** Such a ranking is refused as a start. None of its runs could have been taken over anyway.

**The test.** `test_what_release_0_7_got_wrong_has_no_ratio`.

**The cost.** After an upgrade, give the study and the projects' files in place of the ranking.
