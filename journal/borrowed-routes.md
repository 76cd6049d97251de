# Routes are judged by the present roads

A study with `--from` guessed whether its lender's routes still fitted, by comparing the two scenarios. Four differences that it did not compare gave wrong routes or a panic.
**Every borrowed route is walked on the present roads, under the present rules, to its own destination.**

| option | why not, or why |
|---|---|
| Compare more, and refuse | The fifth difference would be missed, and a moved node would cost the whole warm start |
| Decode on the lender's roads, and encode anew | It needs two graphs in each worker, and still needs the test of the rules |
| **Walk each code on the present roads** | A code that passes is a sound route, whatever it once meant. A trip whose code fails takes the network's route |

`Graph::admits` does this, with the project applied first. The comparison of layouts stays only to refuse a lender that would be of no use.

`Router::lawfulness` then says what becomes of a route under a loading's times: it is lawful, can be replaced, is late, or is cut off. A trip is late if every route meets a ban, but one would not on empty roads.
Calling every timed ban lateness was the simpler rule, but it would accept a project that bars the only street all morning. Only a trip whose own route has a link that the project closes or rules anew can be blamed on it.

A study with over 0.1% of its trips late does not say `converged`, as the reference always promised. It ends all the same, and comparisons give verdicts, since no iteration would move those trips.
