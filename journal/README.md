# The journal

One entry for each key decision: the problem and how we knew, the options with their figures, the choice, and the wrong
guesses. The figures are those of the day on which the entry was written. [ARCHITECTURE.md](../ARCHITECTURE.md) shows how
the decisions fit together, and [performance.md](../docs/evidence/performance.md) has the present figures.

[`bugs`](bugs) has one file for each bug that was fixed after `bd93a2d`, or is still open: how it showed, its cause, the fix, its test and what the fix cost.
The open ones are listed under the [known issues](../README.md#known-issues), and [known-bugs-list](known-bugs-list.md) says how that list was made. [leads](leads.md) says what became of each suspicion that had no reproducer.

## The engine

| entry | the question |
|---|---|
| [prior-work](prior-work.md) | What does the published work say, and what did we take from it? |
| [baseline](baseline.md) | What are later versions measured against? |
| [targets](targets.md) | Which targets of release 0.7 were met? |
| [earlier-timings](earlier-timings.md) | How fast was each build up to `ca1633c`, and which targets did it miss? |
| [sequential-engine](sequential-engine.md) | How plain can the oracle be, and still manage the main job? |
| [rollback-grain](rollback-grain.md) | How much does one straggler undo? |
| [state-saving](state-saving.md) | How is an event undone without reverse code? |
| [cache-misses](cache-misses.md) | Where does the inner loop's time go? |
| [event-cost](event-cost.md) | What does an event cost, and what made it cheaper? |
| [batched-kernel](batched-kernel.md) | Which design makes an event much cheaper than tuning could? |
| [inner-loop](inner-loop.md) | Is the batched kernel bound by memory or by instructions, and what trims it? |
| [memory-traffic](memory-traffic.md) | Why does an event cost twice as much with every core busy, and what moves fewer bytes? |
| [instructions](instructions.md) | Is a fifth left to take from the main job on one machine? |
| [one-machine](one-machine.md) | What do 32 busy cores wait for? |
| [gvt](gvt.md) | How is GVT found without stopping anyone? |
| [pacing](pacing.md) | How far may a worker run ahead? |
| [first-claim](first-claim.md) | How is the pace kept from collapsing? |
| [pulse](pulse.md) | How is one endless call told from many that end? |
| [counted-memory](counted-memory.md) | How is a worker's memory always known, and acted on in time? |
| [cost-of-the-corrections](cost-of-the-corrections.md) | What did the fixes since `9ef12375` cost the main job and a study? |
| [transport](transport.md) | How do frames, pieces and readers share sockets and threads? |
| [relay](relay.md) | How can the cost of frames follow machines, and not pairs of workers? |
| [slow-machines](slow-machines.md) | Why did the first planners fail where workers share cores? |
| [migration](migration.md) | How does a tile move while the run goes on? |
| [audit-hash](audit-hash.md) | What may rest on a hash of an event? |
| [jumping-spots](jumping-spots.md) | Why did the balancer lose on one machine, and what of agents that share cores? |
| [load-metric](load-metric.md) | What is a tile's load, and a machine's capacity? |
| [unpaced-collapse](unpaced-collapse.md) | Why did the benchmark of heavy rollback stop finishing, and recover from nothing? |
| [borders](borders.md) | Which LPs share a tile? |
| [planner](planner.md) | Where do tiles start, and which ones move? |
| [critical-path](critical-path.md) | What does a night wait for, and why had we got that wrong? |
| [grid](grid.md) | How are a hundred machines balanced without giving any a new neighbour? |
| [remembered-speeds](remembered-speeds.md) | How is a run dealt rightly from its start? |
| [busiest-machine](busiest-machine.md) | What holds a dealt night back, and do coarse cells pay? |
| [trading-cores](trading-cores.md) | Why do 32 workers on 32 cores wait for a fifth of the time? |
| [foresight](foresight.md) | What does a study's last loading foretell of the next? |
| [hops](hops.md) | What does a hop between machines cost, and how much of that is ours? |
| [where time goes](where-time-goes.md) | What do 100 machines do during a night and a study, and how far is that from their limit? |
| [speed-at-the-limits](speed-at-the-limits.md) | How fast is the night with 600 agents, at ten times the size, and under faults? |
| [siblings](siblings.md) | How do several agents on one computer work as one machine? |
| [loans](loans.md) | How is a slow machine relieved by a small move? |
| [fewer-bytes](fewer-bytes.md) | Where do a night's bytes and packets go, and what makes them fewer? |
| [walls](walls.md) | Can compact regions follow the rush? |
| [night-time](night-time.md) | Which of a dozen ways to shorten the night gained anything? |
| [worker-life](worker-life.md) | How can a worker's process serve again, with nothing of its past? |
| [layout](layout.md) | Which crate may depend on which, and how does a model add to the program? |

## Saving and surviving

| entry | the question |
|---|---|
| [checkpoints](checkpoints.md) | What is saved, and when? |
| [cheap-checkpoints](cheap-checkpoints.md) | How can there be a checkpoint every second? |
| [two-ends](two-ends.md) | What happens before the first event and after the last, and why was a small run slow? |
| [readers](readers.md) | How can many readers be kept from slowing a run? |
| [rows](rows.md) | How do the rows of hundreds of workers get into order? |
| [part-boundaries](part-boundaries.md) | Where does a part end, so that it is the same in every history? |
| [copies](copies.md) | Which machines keep a piece? |
| [one-account](one-account.md) | What must a run keep, and when can a machine go? |
| [groups](groups.md) | How do a year's runs stay in few groups, and how many copies does a large cluster need? |
| [spacing](spacing.md) | How do copies stay half the list of hosts apart? |
| [mending](mending.md) | How are kept runs repaired without an epoch each, and when may a copy be freed? |
| [awaiting-holders](awaiting-holders.md) | When is a piece lost, and when is its holder only late? |
| [freeing](freeing.md) | How can a copy be freed without trusting a clock? |
| [repair](repair.md) | How do two copies stay two, and in two zones? |
| [late-news](late-news.md) | How is a deletion kept safe from a heartbeat or a write that comes late? |
| [client](client.md) | How does a client get every row once, and soon? |
| [folder-audit](folder-audit.md) | Who says what a results folder lacks? |
| [results-index](results-index.md) | How does a results folder know its own files? |
| [failure-detection](failure-detection.md) | When is a machine taken for lost? |
| [eviction](eviction.md) | When is a machine that is alive left out? |
| [slow-is-not-dead](slow-is-not-dead.md) | How is a slow disk, store or core told from a dead one? |
| [last-try](last-try.md) | When is a run blamed for lost coordinators? |
| [cheap-faults](cheap-faults.md) | What does a fault cost, and which faults cost far more? |
| [restarts](restarts.md) | Where does the time of a loss go, and how does a machine leave without one? |
| [churn](churn.md) | Which machines are worth their risk, and how often should a failing run save? |
| [coordination](coordination.md) | Who keeps the one record, and what if they fail? |
| [keeping-members](keeping-members.md) | When may a host give up its member of etcd? |
| [handover](handover.md) | How are etcd's voters changed in place? |
| [saved-rules](saved-rules.md) | How does a run keep its rules, and whose state can a build load? |
| [versions](versions.md) | How do saved runs and a running cluster outlast a change of build? |
| [lost-record](lost-record.md) | How far had a run got, if etcd has forgotten? |
| [queue](queue.md) | Where do runs wait, and how many should go at once? |
| [priorities](priorities.md) | How does an urgent run get the machines, with nobody's work lost? |
| [catalog](catalog.md) | Where are users' decisions kept, for any number of runs? |
| [going-through-again](going-through-again.md) | What may `resume` change in a study, and which of a cluster's runs are the study's own? |
| [order-of-cancels](order-of-cancels.md) | In which order do commands take effect, if no clock can be trusted? |
| [named-settings](named-settings.md) | Who merges a command with the settings, and how is a deletion ordered? |
| [recorded-answers](recorded-answers.md) | When is a list complete and a refusal final, and what can no design promise? |
| [ages](ages.md) | How does `--keep` know a run's age, if no clock can be trusted? |
| [members](members.md) | Which machines can end a run's epoch, who may share one, and when does a coordinator step down? |
| [disk-identity](disk-identity.md) | Whose is a disk, and whose is a record? |
| [atomic-adoption](atomic-adoption.md) | How is an adoption made all or nothing? |
| [adopted-deletions](adopted-deletions.md) | When does another cluster's deletion hold here? |
| [generations](generations.md) | How does a cluster stay the same one under other hosts? Replaced by the next |
| [cluster-id](cluster-id.md) | Who says which cluster this is? |
| [one-id-one-run](one-id-one-run.md) | How does a run's id keep its meaning through adoption and changes of hosts? |
| [sound-disks](sound-disks.md) | When does a disk count as holding a copy? |
| [deletion](deletion.md) | How is a run removed from disks that are not there? |
| [bounds](bounds.md) | What can a client, a model or 600 machines make an agent hold or do? |
| [security](security.md) | What must one folder of credentials do? |
| [leaks](leaks.md) | What could other users of a machine, a disk or a browser get at? |
| [shared-resources](shared-resources.md) | How does an agent keep from harming a file system, an etcd or an object store that it shares? |
| [simulator](simulator.md) | How are a hundred thousand failures tried in minutes, and replayed? |
| [kept-cases](kept-cases.md) | How does a bug that one seed found stay found? |
| [giving-way](giving-way.md) | How does a coordinator know that a shortage is not just its own view? |
| [bugs-found](bugs-found.md) | What did the fault tests find, and why was it there? |
| [fuzzing](fuzzing.md) | What does damaged input do to the decoders? |
| [black-box-check](black-box-check.md) | Do the promises hold for someone who has read only the documents? |
| [black-box-excuses](black-box-excuses.md) | What did that check let pass, and why did some of its stories time out? |
| [fault-campaigns](fault-campaigns.md) | What did each campaign of faults up to `ca1633c` try, and find? |
| [promises-checked](promises-checked.md) | What exactly did `bd93a2d` promise, and which promises did each outside check see broken? |
| [outside-check-of-adoption](outside-check-of-adoption.md) | Do the promises hold through upgrades, changed hosts and `adopt`, and which tests now ask less? |
| [outside-check-of-drains](outside-check-of-drains.md) | Do they hold with drains in a storm and studies that lose their inputs, and is every planted bug still caught? |
| [outside-check-of-members](outside-check-of-members.md) | Do they hold when each run has its own members, and through drains, rankings and calibrations? |
| [outside-check-of-the-catalog](outside-check-of-the-catalog.md) | Do they hold with the catalog, the index and the batched kernel, and which tests now ask less? |
| [replaced-tests](replaced-tests.md) | Are the tests that were replaced as strict as before? |
| [stricter-checks](stricter-checks.md) | What became of the checks that had been eased? |
| [holding-runs](holding-runs.md) | How does a test know where it stops a live run? |
| [quick-tests](quick-tests.md) | How can the tests run side by side, without starving the clusters among them? |

## Traffic

| entry | the question |
|---|---|
| [queue-model](queue-model.md) | How few events can a traversal take? |
| [synthetic-city](synthetic-city.md) | How is a real morning made without tables? |
| [imported-routes](imported-routes.md) | Where do routes come from when the files have none? |
| [import-checks](import-checks.md) | How is a file caught that parses, but does not mean what it seems to? |
| [import-guesses](import-guesses.md) | How is a guess of an import kept from deciding a verdict unseen? |
| [reading-what-files-mean](reading-what-files-mean.md) | How are tables and the dialects of GMNS read as their writers meant them? |
| [stated-formats](stated-formats.md) | How are the rules in OpenStreetMap, MATSim and OMX files obeyed? |
| [skim-zones](skim-zones.md) | What stands for a zone of many nodes in the skims? |
| [study-commands](study-commands.md) | How is a study cancelled, and verified? |
| [import-remainders](import-remainders.md) | How is input that is half understood kept from counting as understood? |
| [import-precedence](import-precedence.md) | Which of several statements about a road or a class holds? |
| [validation](validation.md) | Where do a validation's journey times come from, and which criteria does it state? |
| [tallying-counts](tallying-counts.md) | How are counts put together? |
| [stated-readings](stated-readings.md) | How is a table's meaning settled, without guessing from lists of words? |
| [edited-alike](edited-alike.md) | What does a project leave to the import? |
| [doubts-of-lists](doubts-of-lists.md) | Which doubts does a list of trips get, and when is an unread column asked about? |
| [import-speed](import-speed.md) | How does a region import in seconds? |
| [python-and-own-data](python-and-own-data.md) | How does a planner get in, with Python, OMX and OpenStreetMap? |
| [compiled-networks](compiled-networks.md) | In what form does a real network reach the workers? |
| [switching-rule](switching-rule.md) | Which drivers change their routes, and what if the network locks up? |
| [router](router.md) | How are a million fastest routes found in half a second? |
| [road-rules](road-rules.md) | How are classes, tolls, turn bans and signal plans obeyed, at no cost to a network without them? |
| [study-inputs](study-inputs.md) | How do 600 workers get the plans and the graph? |
| [cheap-runs](cheap-runs.md) | How does a study make hundreds of small runs quickly? |
| [carried-routes](carried-routes.md) | How does a route get from one run to the next, and along with its vehicle? |
| [comparing-projects](comparing-projects.md) | How is a project's effect told from the noise? |
| [choice-at-forks](choice-at-forks.md) | How can a study find the right hours behind a fork that a full link blocks? |
| [forecast](forecast.md) | How can many drivers switch at once without overshooting? |
| [counted-ways](counted-ways.md) | How does a fork know the queue at a far merge? |
| [real-lines](real-lines.md) | How does a study settle where one vehicle can cost another a whole cycle? |
| [hidden-queues](hidden-queues.md) | How does a study find a queue that hangs on a saving of seconds, or know that it has not? |
| [sight-through-junctions](sight-through-junctions.md) | How are the hours found when the way round crosses a junction, and what is said of a near tie? |
| [fans](fans.md) | How do forty million trips search in a minute? |
| [quick-starts](quick-starts.md) | What does each machine do before a study's run has its first event? |
| [district-hierarchy](district-hierarchy.md) | How can a hundred machines build one hierarchy? |
| [hierarchy](hierarchy.md) | What replaces the fans' sweeps, and where should a large study start? |
| [trees](trees.md) | How do the trips between zones find their routes, with tolls or without? |
| [sparing-choice](sparing-choice.md) | Why did the city lock up, and what keeps it moving? |
| [round-the-jams](round-the-jams.md) | Must a large study drive all its trips at every level of storage? |
| [ten-verdicts](ten-verdicts.md) | Are verdicts on the main job's city right, and what do they cost? |
| [cheap-loadings](cheap-loadings.md) | Why did a study's loading cost 3.6 plain runs, and start so late? |
| [annealing](annealing.md) | How does a project's effect settle in ten iterations, and not in hundreds? |
| [lost-inputs](lost-inputs.md) | What does a study do when an input is lost? |
| [storms](storms.md) | Why did a hundred small runs keep unseating the coordinator? |
| [stretches](stretches.md) | How does a region iterate without laying out the whole network three times an iteration? |
| [own-pace](own-pace.md) | How do projects go on without waiting for each other, and still give one result? |
| [regions](regions.md) | How is one project judged in a network of millions of trips? |
| [region-audit](region-audit.md) | How does the simulator check a region? |
| [desks](desks.md) | How are the switches of forty million trips found and admitted? |
| [earlier-verdicts](earlier-verdicts.md) | What did earlier methods give in the tests of studies and verdicts? |
| [verdicts](verdicts.md) | When may a comparison give a verdict, and on which trips? |
| [settling](settling.md) | When may a study stop, and how far may its hours still move? |
| [drift](drift.md) | How does an interval allow for routes that have not settled? |
| [samples](samples.md) | How is a tenth of the trips made to behave like all of them? |
| [last-link](last-link.md) | Which effects of a project did the model hide, or make up? |
| [sumo-comparison](sumo-comparison.md) | Does an independent simulator agree? |
| [spare-cores](spare-cores.md) | How does one comparison use a whole machine? |
| [ranking](ranking.md) | How do many projects share a base, and what does a deadline leave? |
| [activitysim](activitysim.md) | How does a row that is half a car, or ten, get its own result? |
| [calibration](calibration.md) | How is a demand fitted to counts when queues move the routes? |
| [what-a-sample-cannot-tell](what-a-sample-cannot-tell.md) | What is said where a sample cannot tell a real queue from chance? |
| [like-against-like](like-against-like.md) | Which queues are news, and whose are they? |
| [today-less-usual](today-less-usual.md) | What makes a driver leave a route on a day with a surprise, and when does the day end? |
| [diversion](diversion.md) | How can drivers act on live news, and the run stay exact? |
| [reserved-lanes](reserved-lanes.md) | How does a link of one queue keep a lane for car pools? |
| [trips-with-no-way](trips-with-no-way.md) | What is the verdict on a project that connects trips, or delays them into a ban? |
| [appraisal](appraisal.md) | How does a ranking become a benefit-cost ratio? |
| [sound-ratios](sound-ratios.md) | Why were ratios wrong, and what do the fixes rest on? |
| [responding-demand](responding-demand.md) | How is a project judged whose trips differ from the base's? |
| [ledger](ledger.md) | How does `measure` know which link caused a delay? |
| [emissions](emissions.md) | How does each link's speed count, by class and zone and under every seed? |
| [money](money.md) | When may time be given in money, and who says which links are a toll road's? |
| [maps-against-themselves](maps-against-themselves.md) | What is done when a map's parts disagree, or its rule cannot be obeyed? |
| [pages](pages.md) | How do two million intersections fit on one page? |
