# `tidewarp_bad_files` stayed up for a lost spare manifest

**Who found it.** Independent testing of the operator's tools.

**How it showed.** On seven machines, one that had no part of a finished run lost its manifest. The metric stayed at 1, with nothing to repair.

**The cause.** Enough other machines had the manifest, so the run kept the rule on copies, and no later manifest ever replaced the lost one. A lost spare scenario did the same.

**The fix.** An agent says when its last manifest of a run lacks a file, and the run is then restated like any untidy one.

**The test.** Once a simulated cluster is at rest with all its runs whole, no agent may count a bad file. `no_agent_goes_on_missing_a_spare_file` leads it to this case.
The check also found that a decayed scenario of a submission that was never saved stayed counted. That is now forgotten too.

**What it cost.** One restatement for each such loss.
