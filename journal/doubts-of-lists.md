# Which doubts does a list of trips get, and when is an unread column asked about?

**The problem.** Independent testing found 32 tables that were misread or wrongly refused. One list gave 3 trips for 450. Most had one of three causes: an id or a departure switched off the doubts that a table of pairs gets,
an unread column was asked about only if the dictionary knew it, and one known word passed for a whole name.

**The rule.** What a row stands for is decided by its figures, and no longer by whether it has an id. If any column of trips has a figure other than 1, the table gets every doubt of a table of pairs.
Otherwise each row is one trip: none is a total, and the doubts are whether some column counts trips after all, whether the rows span days, and whether several rows share a vehicle.

| question | option | why |
|---|---|---|
| An unknown column of figures beside `volume` | Always ask | It would refuse `trips,Entfernung`, which a test holds to be ordinary |
| | **Ask if its heading speaks of trips or names a vehicle** | Built. A second column of trips under a wholly unknown word is still only listed as not used |
| An unknown column of figures in a list | Always ask | Every survey has `age` and `income` |
| | **Ask if its heading may count, or if the rows look summed:** round times, no two with the same zones and departure, and no id of a person | Built |
| An unread column beside repeated pairs | Ask about any with few values | `district` and `origin_name` have few values, and tell no twins apart |
| | **Keep a two-byte hash of each row's value, and ask only if it tells twins apart that no column of known parts does** | Built |
| Whether `end` is an arrival | Keep every pair of times, and decide at the end | A list of ten million trips has as many pairs |
| | Switch while reading | The labels of `reading.toml` would depend on where the switch came |
| | **Read the first 1,000 rows twice** | Built. A pipe cannot be read twice, and is judged by its headings alone |

**The checks.** `drawn_shapes.rs` writes one demand as pairs, flows and single trips, with and without ids, and with columns that do and do not matter. It demands the right trips by hour, and that nothing which does not matter is asked about.
It found that dates under an unknown heading passed beside repeated pairs. Of 64 imports in 62 earlier reproducers, and six published networks, every `network.bin` was the same before and after, or was refused both times.

A tester who wrote none of it then found eight more within minutes. Two were our own doing: one word of a heading was enough to ask, so `fare_amount` and `day_part` refused ordinary lists, and their drafts were wrong.
That is the very mistake that we had set out to mend. Those headings now count only whole, and where no role can mend a table it gets no draft.

**The cost.** These are processor seconds and peak memory for reading a million rows, alternately on crowded cores, in the tests' build.

| | before | after |
|---|---|---|
| A list with ids, starts and ends | 2.3, 2.1, 1.7 s; 116 MiB | 2.5, 2.1, 1.6 s; 137 MiB |
| Pairs, with two unread columns | 1.5, 1.4, 1.6 s; 79 MiB | 1.7, 1.6, 1.4 s; 84 MiB |

**What is left.** A matrix still has a reader of its own. A `weight` beside `trips` is only listed as not used.
