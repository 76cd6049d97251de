# Readers of a table during a run

**The problem.** Fifty readers of `trips`, on other machines, doubled the night on 100 machines. The aim is under 10%.

**The question for 100 machines.** Does an allowance that all machines spend at the same moment bring that under 10%, and how long
do the readers then need? One machine cannot say, since most of the cost is in the network and in waiting for the slowest machine.
