# Readers of a table during a run

**The problem.** Fifty readers of `trips`, on other machines, once doubled the night on 100 machines. The aim is under 10%.

**They cannot both keep up and be cheap.** Each takes about 1 GB of compressed Arrow. Its agent first fetches 0.84 GB of parts and encodes them again, for which we reckon 20 core-seconds with the
network. A machine's share of the whole night is 7. So readers must fall behind, and the choice is only how.

**The question for 100 machines** was which way of holding them back costs the run least. One machine cannot say, since most of the cost is in the network and in waiting for the slowest machine.
Each reader had an agent of its own (`benchmarks/readers/cluster.py`). Nights with and without readers alternated.

| streams are held back by | nights without readers, s | with fifty, s | read by the run's end |
|---|---|---|---|
| Threads that sleep for eight times as long as they waited for a core (`6798991c`) | 9.6, 8.2 | 10.5 | 4.7 GB |
| In place of that, 4% of the agent's cores, granted on each second of the wall clock (`92ea1b34`) | 9.5, 9.6, 10.5 | 13.0, 14.1, 13.3 | 2.2 to 2.4 GB |
| **Sleeping threads, and 4% of the cores of both the agent and the part's holder** (`32b02e5a`, on another cluster) | 10.8, 9.7, 10.3 | 9.7, 10.9, 9.2 | 0.6 to 0.8 GB |

**The second way was a wrong guess.** A run goes at the pace of its slowest machine, so we reasoned that all machines should be slow at the same moment. It moved half the bytes and cost twice as much.
All readers want the same part, and that has two holders. Granting every agent its turn at once has one holder send up to 275 MB in a burst. That is our explanation, and no trace confirms it; the
sleeps, which had spread each part's work, were also gone.

So the holder now has a say (`node/src/http/allowance.rs`). The agent asks it for a turn in a request of its own, and fetches afterwards. Had the fetch itself waited, a busy holder would look like a lost one, and the
stream could send no heartbeat meanwhile. If no holder answers, the fetch goes ahead, and fails as it did before. A reader waits only between parts, so it holds no memory while it does.

Costs are reckoned from the number of values, and not measured, so that they can be taken before the work begins. Only a run that is going has an allowance, since its readers gain from its ending sooner.

The price is that fifty readers get a sixth of what the sleeping threads alone gave them during the run. Either is a small part of the 50 GB that they want.

**Not built.** Agents could pass an encoded part on to each other, which would spare the holders and all but one encoding. `follow` fetches whole parts as `run` does, and is not held back; fifty of those have not been measured.
