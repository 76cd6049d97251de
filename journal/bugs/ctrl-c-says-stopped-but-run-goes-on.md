# Ctrl-C said that a run had stopped when it had not

If no agent could answer for 5 s, the failure of the cancel was thrown away, and the command said only that it was interrupted.

The cancel is now tried for 8.5 s. If it is not confirmed, the message and the summary say that the run may still be going on, and
how to stop it. Every step of stopping counts from the same moment, the trace included, so the limits no longer add up. The test
is `ctrl_c_says_so_if_the_cluster_could_not_be_told`.

**Tried against it.** Two cases broke it. Python's `Interrupted` dropped the word that the run may still be going on, and now has
it: `test_ctrl_c_says_so_if_the_cluster_could_not_be_told`. With a silent cluster, `resume --dead` on a study ignored Ctrl-C for
all of `--wait`, as did, by reading, the deletion of an iteration, and on a finished run it died without a word. Such requests now
get 2 s, and then say the same: `ctrl_c_ends_an_errand_to_a_silent_cluster`. The first test has `--trace`, with which stopping
once took 21 s.
