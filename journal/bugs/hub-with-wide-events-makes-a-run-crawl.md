# A hub with wide events made a run crawl

**Who found it.** Independent testing of the core, with models of its own.

**How it showed.** With 200,000 events of 192 bytes pending for one LP, a worker ran a few hundred events a second.

**The cause.** A visit has more time if many events are due, since the next must sort them again. But a flood is first cut down to a number of bytes, which for wide events is not "many". Going through the flood used up the visit's 2 ms, so it ran one event, and the next visit went through the flood again.

**The fix.** A visit's time now follows the number of events that it had to go through, whether or not they were due.

**The tests.** `the_time_that_it_takes_to_go_through_a_flood_leaves_time_to_run_its_first_events` in `testing/simulator/tests/limits/visits.rs`.

**The cost.** None was seen.
