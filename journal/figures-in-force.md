# A link is a plain link with the figures of the moment

**Problem.** Eight bugs had one cause. Places, batches, merges, trucks' debts, projects and measures each did their own arithmetic on a link's all-day figures.
A speed limit for some hours cost 74.5 hours where the same all day cost 9.1, and a penalty that nobody paid saved 57.

**Choice.** `LinkRules::in_force` gives the plain link of a moment. `queues/in_force.rs` works out the queues' constants from it for each spell, with the code that
serves plain links. One event at each change settles what was reckoned before it. Links without such rules have no table, cell or event more.

**Options, reasoned about and not built.**

- Dropping the rules that lie outside the run is simplest. But overtime can bring the evening into a morning's run.
- A whole set of constants for each intersection and spell would need no care at each use. But a crossing is foreseen across spells, by the queues and by forks.
- Letting a vehicle take no place until its penalty is served lets a full link admit a whole penalty's worth at once. So loans are capped at what the capacity needs,
  which on a long link is none. A short link that is jammed from beyond can still hold that many more for a while, if the turn is used.
- A scenario's `[[incident]]` changes neither places nor merges, since the main job has one.

**Check.** On 150 drawn junctions each, with trucks and samples: rules for other hours or for nobody change no row, and a variation that spans the traffic gives the
crossings of the edited link. The factors are powers of two. With others the two can differ by the rounding of a headway, or of a place.

**Wrong guesses.** Sending a batch of places back when the link narrows was too late by a wave, so batches now shrink a wave earlier. Taking a lane group's usual headway
from the plan at the run's start let a plan for other hours change how headways were rounded, which seed 7 showed.
