# `panic = "abort"` turned an undone panic into a stop

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** Workers aborted in every epoch, and the run stopped with a reason that named neither the cause nor an LP.

**The cause.** Undoing a panic and breaking off a large call both need unwinding, and nothing checked for it.

**The fix.** Such a build does not compile, and the error says what to change.

**The test.** `a_build_whose_panics_abort_is_refused` in `crates/engine/model/tests/unwinding.rs`.

**The cost.** A modeller must take the setting out.
