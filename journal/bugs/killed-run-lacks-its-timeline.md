# A run that was killed after its last part finished with no timeline

A sequential run writes its timeline after its last part. If it was killed between the two, `resume` found the tables whole and
wrote only the summary.

It now writes an empty timeline then, as `salvage` does. The test is
`a_run_that_is_killed_after_its_last_part_still_gets_a_timeline`.

**Tried against it.** The summary and the timeline were removed from a sequential run and from a local one. `resume` wrote both again, and
`report` and `verify` passed.
