# A slow boot showed finished runs as stopped

**How it showed.** The power was cut on eight agents with twelve finished runs, and only the three hosts came back. After 35 s, six of the runs were shown as stopped for lost pieces.

**The cause.** A survey gave a finished run only its patience, though the census was still waiting for the very machines that held its pieces.

**The fix.** A finished run is not stopped while a holder of what it lacks has been neither heard from nor retired. In the same trial all twelve stayed finished, and `tidewarp cluster` showed six with no copy in reach.
In another, `retire --all-down` then had the five such runs stopped within 25 s.

**What is left.** A queued or running run still stops when its patience ends, as after any other outage. [Three more cases](../awaiting-holders.md) were found later.

**The test.** `a_finished_run_is_not_stopped_while_its_holder_is_slow_to_boot` in the simulator.
