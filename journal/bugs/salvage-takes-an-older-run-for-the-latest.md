# `salvage` took an older run for the latest

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The latest run was on two of seven machines, and `salvage` was given other disks and no `--run`. It copied an older run, and never named the later one.

**The cause.** It looked only at manifests, though every disk's catalog lists every run.

**The fix.** It still copies the last run that it can, but names a later one that a catalog lists, and exits with 3.

**The test.** `a_later_run_that_only_the_catalogs_show_is_named`.

**What it cost.** The catalogs are read again.
