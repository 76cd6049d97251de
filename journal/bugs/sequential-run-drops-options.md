# A sequential run dropped `--trace` and `--workers`

`run --sequential --trace` wrote no trace and exited with 0, and so did `resume` of such a run. `--workers`, `--machines`,
`--copies` and `--memory` were dropped too, since nothing read the engine's options.

They are now refused with exit code 2, but for `--workers 1`.
The test is `a_sequential_run_refuses_what_it_cannot_give`. The cost is that a script which gave both must drop one.

**Tried against it.** Twelve more options, from `--balancer` to `--cell`, were still taken and dropped. They are refused too, and the
test has all seventeen.

A second trial gave eight options to `run`, `assign`, `compare` and `resume`. No refusal left a folder behind. At `79c8876`, `--wait` and `--credentials` were still
taken and dropped, and `resume` of a finished sequential run took `--workers`, `--trace` and `--patience`.
