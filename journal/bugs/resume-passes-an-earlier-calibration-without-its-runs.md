# `resume` passes an earlier calibration without its runs

**This is open.** Independent testing of the fixes found it.

**How it shows.** A finished calibration of `9ef12375` loses `runs/`. `resume` exits with 0, though `verify` exits with 4.

**The cause.** `check_outputs` looks only at the outputs. No fix was tried.

**The test** is among the known issues.
