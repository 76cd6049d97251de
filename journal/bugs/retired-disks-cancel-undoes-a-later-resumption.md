# A retired host's old cancel undid an acknowledged resumption

**Who found it.** Independent testing of the fixes to hosts and etcd.

**How it showed.** As in [the first case](known-k65-acknowledged-resumption-is-undone.md), but the late host was retired before it returned.

**The cause.** The resumption's mark was consulted only while the list was incomplete, so that it should not overrule a cancel that `adopt` brings.

**The fix.** It is always consulted, but never overrules a cancel whose client had seen the resumption.

**The test.** Its reproducer, in `testing/known-bugs`.

**The cost.** Such a resumption also overrules another cluster's cancel that had not seen it, for as long as the record lasts.
