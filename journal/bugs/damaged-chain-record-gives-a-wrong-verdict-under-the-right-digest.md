# A damaged record of runs gave a wrong verdict under the right digest

**Found by** independent testing of the operator's tools.

**How it showed.** One bit flipped in a total in a ranking's `chain-record.json`. `compare` went on from it, and `resume` wrote the ranking again, both with other figures and exit code 0.

**Cause.** The digests are of rows, and figures are made of totals. The record has a checksum in the index, but only `verify` looked at it.

**Fix.** Whoever makes figures of a record holds it to that checksum first. A damaged ranking lends no runs, and `resume` refuses it. What was asked for has a hash of its own, so `--recompute` and work that goes on can still trust that part.

**Test.** `no_figure_is_made_of_a_record_that_has_decayed`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** A record that was edited by hand is refused. One whose index is lost too is still taken on trust.
