# `status` and `cancel` hung across the end of a local run

They chose the agents once, and kept asking them for all of `--wait` after they had ended.

They now watch `cluster.json` while they ask, and start again from the folder when it changes. `cancel` also waits for the agents
of a run that is just starting. The test is `status_and_cancel_turn_to_the_folder_when_its_agents_end`.

**Tried against it.** `status` and `runs` were asked ten times a second across two ends and a kill. `status` always answered, but
`runs DIR` still hung for all of `--wait`. It now watches the folder too, and is in the same test.
