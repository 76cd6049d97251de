# `--demand ./demand.csv` read another file

**How it showed.** The network's own `demand.csv` was read, with 100 trips for 777.

**Cause.** A path is tried from the network's folder first, and nothing looked whether it also led somewhere from the working
directory.

**Fix.** A path that begins with `./` is tried from the working directory first. Whenever a path leads to two different files, the
choice is a guess.

**Test.** `a_path_that_leads_to_two_files_is_a_guess`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Tried against it.** The rule for paths was only read again. But of two TNTP networks in one folder, `--network` for the second took the
first one's coordinates in silence, and its trips with a guess. Files that share the network's name now come first
(`a_network_among_others_gets_its_own_nodes_and_trips`).
