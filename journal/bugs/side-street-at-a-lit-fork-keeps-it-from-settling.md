# A side street at a fork's signal keeps it from settling (open)

**Who found it.** Independent testing of the fix to [signals on both ways](signals-on-both-ways-converge-a-third-short.md), which brought it about.

**How it shows.** A fork and both its ways have signals, and 150 of 1,639 trips come from its side street. The gap is 3.69% after 60 iterations, and the study says that it has not converged. `9ef12375` converges in 3.

**The cause, not proved.** That fix gave these drivers a choice. One at a red may choose before the other approach's platoon has passed.

**What was tried.** No fix of its own was built. The fixes for [arrows](lit-fork-with-arrows-converges-a-third-short.md) and [trucks](trucks-keep-nested-forks-from-settling.md) leave the gap at 3.69%.
The build before that fix converges in 4 iterations. But taking the choice from such forks lets other studies converge a third short, which is worse.

**The test.** `testing/known-bugs/traffic/side-street-at-a-lit-fork-keeps-it-from-settling`, expected to fail.
