# A lone agent was given more workers than its `--cores`

**Found by** independent testing of agents that share a computer, before that work was released.

**How it showed.** With six agents on one computer and one on another, all with `--cores 2`, the lone agent ran seven workers. The rows were right.

**Cause.** Like computers get equally many workers, so that a lost agent's siblings take its place. A computer that never had six agents was taken for one that had lost five.

**Fix.** Unless a run gives `--workers`, computers are alike only if the coordinator has heard equally many agents on each, whether or not they are still up.

**Test.** `an_agent_takes_more_workers_than_it_offers_only_in_place_of_a_sibling`, in the simulator.

**Cost.** A new coordinator has not heard an agent that was lost before it took office. A run with no `--workers` then goes on without that agent's workers, as it would on separate computers.
