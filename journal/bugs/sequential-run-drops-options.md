# A sequential run dropped `--trace` and `--workers`

`run --sequential --trace` wrote no trace and exited with 0, and so did `resume` of such a run. `--workers`, `--machines`,
`--copies` and `--memory` were dropped too, since nothing read the engine's options.

They are now refused with exit code 2, but for `--workers 1`.
The test is `a_sequential_run_refuses_what_it_cannot_give`. The cost is that a script which gave both must drop one.

**Tried against it.** Twelve more options, from `--balancer` to `--cell`, were still taken and dropped. They are refused too, and the
test has all seventeen.
