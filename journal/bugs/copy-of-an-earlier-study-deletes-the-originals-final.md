# A copy of an earlier study deleted the original's last run

**Who found it.** Independent testing of the fixes.

**How it showed.** The copy of a finished study of `9ef12375` was taken further, and the original's `final` got 404.

**The cause.** [The first fix](copy-of-an-earlier-study-deletes-the-originals-runs.md) spared fewer runs than a known copy does.

**The fix.** It spares the same ones, unless they are still unfinished.

**The test.** That of the first fix covers the rule. This case was tried by hand.

**The cost.** As for the first fix.
