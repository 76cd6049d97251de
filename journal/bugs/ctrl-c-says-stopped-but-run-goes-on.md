# Ctrl-C said that a run had stopped when it had not

If no agent could answer for 5 s, the failure of the cancel was thrown away, and the command said only that it was interrupted.

The cancel is now tried for 8.5 s. If it is not confirmed, the message and the summary say that the run may still be going on, and
how to stop it. Every step of stopping counts from the same moment, the trace included, so the limits no longer add up. The test
is `ctrl_c_says_so_if_the_cluster_could_not_be_told`.
