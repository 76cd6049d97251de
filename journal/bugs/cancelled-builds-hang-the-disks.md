# Cancelled builds hung the disks

Scenarios that took minutes to build went on after they were cancelled, on the threads that also write to the disk. The agent was taken for sick, and
another run stalled.

A [builder](small-scenario-exhausts-coordinator.md) takes none of those threads, and is killed as soon as its epoch is over. Only one submission at a time may
take long. Others get a quick try beside it, and a saved run's recovery has a turn of its own.

The tests are `a_slow_build_holds_up_no_other_and_ends_with_its_job` and `a_build_that_uses_up_its_time_is_refused`. A slow build that meets another loses the second of its quick try.

**Tried against it.** Beside twelve slow builds, a small submission was taken in 6 s and finished.
