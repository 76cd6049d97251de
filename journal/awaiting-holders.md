# When is a piece lost, and when is its holder only late?

## The problem

A finished run with a piece out of reach should stop and say so. After a power cut that is often false, since machines boot at different speeds. [The first fix](bugs/slow-boot-stops-finished-runs.md) waited for the machines that a new record's census had not heard.
Only repairs asked that question, and only a new record could answer it. So a resumption, an operator's etcd, the loss of any other machine and a holder on another build each still had a run stopped for pieces that existed.
And while a run did wait, nothing but `tidewarp cluster` said so.

## What no design can do

A holder that was destroyed in the power cut and one that will boot in an hour are both silent. Whatever the cluster does at some moment in the one case, it does in the other.
So any time limit stops some run falsely, and no limit leaves some lost run shown as finished. Two of our reproducers demand just these opposites: one wants a stop within 45 s with a patience of 5 s, and another wants none for 45 s with a patience of 8 s.

A false stop tells every client that results are gone, and invites them to compute those again. So the run waits, and says at once what it lacks and whom it waits for. `tidewarp retire` supplies the fact that the machines cannot know.

## The options for a record that outlasts the power cut

These were weighed by reading, and the last was built.

| option | why not |
|---|---|
| Wait for any holder that this coordinator has never heard | After the plain loss of two holders and the coordinator, the run would never stop |
| Take the census again whenever the coordinator's process is new | One restart would mark the list of runs as incomplete and halt `--keep`, though the record lacks nothing |
| Keep the unheard machines in the record | It needs a new format, and still a way to tell that every process has ended |
| **Each agent remembers, until its process ends, that a coordinator had heard every machine** | Built. It is one bit in each heartbeat |

If any agent has that bit, there has been no power cut on all machines, and the patience holds as it always did.

## Where it is held

`awaited_for` in `crates/engine/coordinator/src/awaited.rs` is the rule. Both paths to a stop ask it, and the run's status and `tidewarp cluster` are worded from it.
The simulated operator retires only the machines that a run's status names. So a run that neither stops nor names them fails its seed.

## What we got wrong

A coordinator that is restarted and cut off hears no agent with that bit, and so takes its own trouble for a boot. At first a run that waited no longer counted as short, so that coordinator never gave way to one that had the results. A kept case of the simulator showed it.

## What it costs

If the coordinator changes while some machine has yet to boot, and the record is an operator's, the new one also waits for machines that were lost since the boot.
While machines are awaited, the status of a finished run takes one more request, to the coordinator.
