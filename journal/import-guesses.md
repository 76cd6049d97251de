# What an import guesses, and what it leaves out

**Problem.** Studies of public networks gave confident wrong answers, with exit code 0. Each was reproduced first.

| Network | What happened | Now |
|---|---|---|
| Eastern Massachusetts | Its miles were read as kilometres, with one note at import. Setting link `33-24` to 90 km/h then seemed to save about 420 vehicle-hours | The project is refused. With the true units it costs 202 (197 to 207), and the listing shows why: "speed 111.2 → 90 km/h" |
| Gold Coast | Its column of lanes was ignored, so a motorway of five lanes carried 1,800 an hour. With 50,000 made-up trips, over 500 links were overloaded, and the trial run locked up | 9,000 an hour; 36 links are overloaded, and nothing locks up |
| DTALite's Chicago | 2,875 links have the id `76`, and a project that named it changed them all | Noted at import, and refused wherever it is named |
| Any | Tolls, `movement.csv` and the like were dropped without a word | Listed by the import and by every result |
| Eastern Massachusetts, with 20 times its trips | It was refused, with the advice to give `--period`. Any period then passed, even with a link at 26 times its capacity | Refused until the load is possible |

The common cause was that the import spoke once, to whoever ran it, and in one voice: a guess that could reverse a verdict looked
like a remark about the coordinate system. Some guesses, such as the period of a table, had no note at all.

## Three kinds of note

A note is now a **guess**, something **not used**, or a remark. The first two go into `scenario.toml`, and so travel to every run,
study and comparison, on any cluster, and come out in the `warnings` that those already had. Nothing new is sent or saved.

We thought of keeping them in `network.bin`, where a user cannot delete them. That needs a new version of the file, which would
strand saved runs, and the aim is to inform a planner and not to restrain one. The price is that a scenario which was imported
before this change has no guesses on record, and must be imported again to get them.

Eastern Massachusetts has four guesses and Winnipeg seven. A box for each would push the verdict off the screen, so there is one
warning with a line for each guess, units first, and one for what is not used.

## Which units are guesses

Any that neither the user nor the files state. We considered trusting strong evidence, such as real coordinates. But miles on roads
that wind by 1.4 fit the map as kilometres, and a rule with no exceptions is easier to rely on. This also ended a silent guess: the
minutes of a TNTP file were assumed without a note, although Sioux Falls is in hundredths of an hour.

## Refusing a project

Only absolute figures are refused, and only for the units that they are set against: `speed_kph` for lengths, speeds and times,
`capacity` for capacities, and an added link for all of them. Closing a link or scaling its capacity means the same in any unit.
Speed had no such relative form, so `speed_factor` is new.

`[[widen]]` is the doubtful case. Where a file has no lanes they are made from the capacity, so "one more lane" rests on a guess. No
option can settle that guess, so a refusal would bar the commonest project from nearly every TNTP network. It is warned of, and the
listing shows the capacity before and after.

A guess is confirmed by importing again with the option, or by a `[confirm]` table in the project, which spares a new study. We
rejected a flag that accepts all guesses, since it would be given without thought. The user has to name the unit, the refusal shows
no line to copy, and a unit other than the guessed one is an error that says to import again.

## Listing what is not used

A list of known hazards, such as `toll` and `movement.csv`, would miss whatever the next network calls them. So the rule is turned
round. A table remembers which columns a reader asked for, and the import remembers which files it opened. All the rest is listed,
unless it is empty, all zeros, or known to be harmless. That found things that we had not thought of: the signals' cycles and a
peak load factor in Tucson, and 77 legs of freight in Kelheim. It also lists some trivia, such as Tucson's `dir`, which is the
cheaper mistake. OpenStreetMap's tags and other programs' settings are too many for this, so there the lists are of known hazards,
and will miss some.

## Repeated ids

We could have renamed the links that repeat an id, but the results would then no longer join to the user's own tables. So ids stay,
and a link can be named with its nodes, as `76 from 77 to 623`. An id is ambiguous only if its links join different pairs of nodes:
Tucson gives one id to the two directions of each of 5,633 roads, and that is what its users mean. One function now finds links for
projects, counts and incidents, where there were two.

The same search found five more silent choices. A TNTP node with two places kept the last, a GMNS node with two zones kept the first,
a zone that an OMX lookup repeats was merged, and one that `zone.csv` repeats lost its first place. Those are now refused. Parallel
GMNS links without ids were dropped as repeats of each other, and are now numbered.

## Advice

An option that answered a check's question used to excuse the check, whatever its value. That was the mistake, and the mechanism is
deleted: only `--accept` passes a failed check, and every result then says so. Reading all the advice as a user would follow it
found more:

- For Berlin's unknown unit of time, the import worked out the number that gives 45 km/h and offered it as `--time-unit`. Following
  that turned our invention into the user's statement. It now says to ask the source. Seconds give 132 km/h on streets of 151 m,
  which is within the range of speeds, so a speed of three times what such links usually have is now warned of.
- `--sample` was offered against overload, though it shrinks capacities as much as demand.
- `--period` and `--demand-scale` were offered for MATSim's plans, on which they did nothing. An option with no effect is now refused.
- `--centroids none` was offered for trips without a route, though it lets all traffic cut through zones. It now comes with its
  condition, and the results say that the files' centroids were overruled.

**Left undone.** A unit that the files state wrongly is believed unless the map or the size of the numbers contradicts it. GMNS
capacities that are the whole link's, but small enough for a lane, are read as the specification says. An overload of under three
times for the median trip passes with a note, however bad a few links are. Subfolders are not searched for unused files.
Some of this [was mended later](bugs/units-misread-in-silence.md).
