# An agent took `--memory` without a unit for bytes

**Who found it.** Independent testing with hostile surroundings and huge input.

**How it showed.** With `--memory 16384` it started, and later, as the coordinator, stopped a saved run.

**The cause.** The option had no least value.

**The fix.** A bare number under 4 MiB is refused, as are a size of 0, `--port 0` and a zone of over 255 bytes.

**The test.** `an_agent_refuses_options_with_which_it_could_never_work`, in `crates/cli/tests/end_to_end/hosting.rs`.

**The cost.** None. A coordinator whose stated budget is too small for a run's tiles still stops that run, and says so.
