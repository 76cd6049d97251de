# `salvage` panicked on a project's loading in a region

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `salvage` exited with 101 and copied nothing, for every loading of a project that changes links in a region.

**The cause.** The label files of such a run read the region's cordon from an earlier run. `salvage` had attached that run's tables, but gave the model no way to read them.

**The fix.** The model now reads what is attached. If an input is gone and the labels need it, the folder has no label files, and the rows are copied all the same.

**The test.** `a_projects_loading_in_a_region_is_salvaged`.

**What it cost.** Nothing.
