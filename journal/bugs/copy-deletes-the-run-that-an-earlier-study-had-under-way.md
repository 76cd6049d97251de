# A copy deleted the run that an earlier study had under way

**Who found it.** Independent testing of the fixes.

**How it showed.** Two copies went on with the same unfinished run. One deleted it, and the other needed `--recompute`.

**The cause.** [The first fix](copy-of-an-earlier-study-deletes-the-originals-runs.md) spared fewer runs than a known copy does.

**The fix.** It spares the same ones, unless they are still unfinished.

**The test.** That of the first fix covers the rule. This case was tried by hand.

**The cost.** As for the first fix.
