# What does a project leave to the import?

## The problem

A project edited links and rules one by one, and knew nothing of what the import had derived from them. So [a new signal on a map](bugs/new-signal-on-a-map-keeps-the-capacity-of-giving-way.md) cost a hundred times too much,
and [a road that was split](bugs/road-that-is-split-as-the-guide-says-loses-its-rules.md) lost its bans.

**The rule now:** a network with a project is the one that the same files would give, if they were edited alike. A drawn test builds both, for maps and for GMNS, and compares each link's figures and each short walk's bans, tolls and waits.

## The options

Only the chosen ones were built.

| question | option | finding |
|---|---|---|
| How a split is known | A table `[[split]]` | Every project that follows the old recipe would stay wrong |
| | A warning | The verdict would still be wrong |
| | Any added way between a closed link's ends | A bypass that replaces a road would get its ban of trucks |
| | **Such a way through new nodes, with the link's length within 10%** | Chosen. Results warn on both sides of the doubtful band |
| Where a split road's toll is paid | On the first piece | Whoever joins at the new node would drive free |
| | By length | A map's toll road would no longer be paid once |
| | **In full, on the first piece that a vehicle drives** | Chosen. Through trips pay as before, at the same moment |
| Where a road's own capacity is kept | A new section of `network.bin` | Studies by release 0.7 would stay wrong |
| | **Nowhere: its class is there already** | Chosen. A network is a map's if every link has the id and the capacity that the import would give its class and signal |

**A wrong guess.** At first the capacities had to be just those of the classes. An import with `--capacity-scale` then passed for no map, and kept the bug in silence. Half of the drawn maps now have such a scale.

The turns of a signal plan into a split road are moved, and not copied. A copy would count as one more turn of its lane group, and could make that the main one.
