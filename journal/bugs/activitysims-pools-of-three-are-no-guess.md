# `SHARED3` is taken for exactly three persons

**Who found it.** A review of the design, against ActivitySim's source.

**How it showed.** 999 persons got 333 cars for 300, and no guess said so.

**The cause, as it was.** The name means three or more, and the guess about shared rides was left out for ActivitySim's lists.

**The fix.** Such a list has 3.33, as all four of ActivitySim's examples that state it do, and that is a listed guess.

**The test.** `drawn_lists_give_the_vehicles_of_its_own_matrices` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** Those cars fall by a tenth. A project's list is refused beside a study that an earlier release read otherwise.
