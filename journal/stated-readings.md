# Stated readings

## The problem

Lists of words decided what the columns and labels of a table meant. There were 57 of them in about 1,900 lines, and each fix had broken another file.
An audit of `211d5a8e` tried fewer than a hundred small tables, and found six more wrong answers with exit code 0:

| table | right | imported |
|---|---|---|
| `Cars and taxis,HGV` | 266 trips | 53 |
| `Light,Heavy`, with `--modes light,heavy` | 266 | 53 |
| `SOV,HOV2,SOV_TOLL,HOV2_TOLL` | 330 | 266 |
| The classes `Car commute` and `Car training` | 266 | 213, since `train*` fitted |
| `trips,vehicle_trips` | 170 | 250 |
| Counts of the lanes `0`, `1` and `2`, where `0` is their sum | 600 after calibration | 897 |

There were three causes. One word, or its beginning, could decide a whole name. An unknown name was refused as a mode, dropped as a heading and added up as a lane.
And the user could not state what a table meant, so a refusal said "rename it" or "delete it".

## The options

1. **More words and exceptions.** That had been tried in 18 commits, while the code for counts grew from 648 lines to 1,239.
2. **Every table needs a statement.** It is never wrong, but it refuses every documented and published file.
3. **A statement, then the files' definitions, then a dictionary, and a refusal with a draft where they leave the trips open.** This was built.

A `Reading` has one role for each column and label. Demand is first gathered under the file's own names. Then the roles are settled and the sums checked,
and only then is it loaded, by the roles alone. The old code looked for sums after names had become classes, so `Truck (medium)` and `Truck (total)` had already merged.

## Where it departs from the plan

- **The dictionary composes.** The plan was whole names only. That would refuse `car_work`, `light_truck_2045` and `SHARED2FREE`, which were read rightly, and no list has all such names.
  So a name is cut into whole names of the dictionary, and is known only if nothing is left over and its vehicles agree. `Transit van` names two kinds, and `Cable car` has a word left over.
  A name that is only partly known gives a class its kind and fills a draft, and never drops a trip.
- **Figures alone can pass over a class whose name means nothing.** The plan was to refuse it. But `red`, `blue` and their sum `grey` were documented, and read rightly.
  The old test tried 4,096 choices of parts with no regard to chance. The new one multiplies the choices by each row's chance of agreeing, passes over below 1%, and asks otherwise.
  Lanes are always asked about, since their counts rise and fall together.
- **`trips` beside `trucks` is refused,** though other columns beside a volume are only listed. The trucks are either among the trips or beside them, and both were loaded wrongly.

## The evidence

The inputs of every import in the tests and in the reproducers were frozen first: 6,087 sets of files, of which `211d5a8e` imported 3,454.
With the first version, 29 gave another `network.bin` or another exit code. Two were regressions, which were mended, and two differ only in a class's name. The rest were the bugs themselves, mangled files,
`hov4`, which now holds three persons at least and not two, or are in [replaced-tests.md](replaced-tests.md). Lima, Tucson, DTALite's Chicago, Roanoke, Arlington and Sioux Falls give the same `network.bin`.
Of 103 variants of two tables, as spreadsheets and people save them, both builds read and refused the same ones.

`drawn_tables.rs` draws tables with known totals. Each must be read rightly, or refused with a draft that is accepted as it stands and is right once its marked lines alone are corrected.
The saved `reading.toml` must give the same `network.bin`. `stated_counts.rs` draws lanes likewise.

## Wrong guesses

- A closed dictionary at first refused `National Rail`, `Cargo bike` and `SCH_BUS`, which had been skipped rightly. A few last words now settle a name whatever stands before them.
- An independent tester's tables showed that known words can be as wrong as unknown ones. `car` beside `car_drivers`, two columns headed `Car`, and `Car (persons)` among the classes were all added up.
  So two names that include each other are now a total and its one part, and labels are held to the same doubts as headings.
- Of 600 further draws, one was wrong: a lone `Sum` was taken for the volume, and its parts, all unknown and two not driven, were only listed. Such a total's parts are now asked about.

## The cost

**The code did not shrink.** The aim was 1,100 lines for the 1,900. The files that took their place have about 3,600, with 260 more of dictionary. That includes what is new,
which is statements, drafts and printed readings for both demand and counts, and the loading of both.

Reading is slower, since figures are held until their roles are settled. These are processor seconds up to the check of the zones, in three alternate runs on a crowded machine, against `211d5a8e`'s release build. The new one was the tests' build.

| table | `211d5a8e` | now | memory |
|---|---|---|---|
| 1.96 million pairs with one volume | 1.3 to 1.5 | 1.9 to 2.1 | 135 MB for 63 |
| 320,000 rows of five modes and their total | 1.2 to 1.6 | 1.0 to 1.5 | 128 MB for 93 |
| 1.5 million trips, at 61,000 different times | 2.4 to 3.1 | 3.4 to 4.9 | 165 MB for 76 |

## Later misreadings

| what went wrong | the rule now | what else was weighed |
|---|---|---|
| Only the heading `trip_mode` said that rows are persons, so under `mode` 20 who shared rides got 20 cars | ActivitySim's own labels say so too. Walkers or a `person_id` beside `HOV2` raise a doubt | To divide every car pool under `mode` would halve tables of `SOV`, `HOV2` and trucks, which count vehicles |
| `sample_rate` was only listed as not used, so 10 rows at 0.25 made 10 trips for 40 | It is a key, and divides its row. The first mend stopped there, and a verdict took the copies for independent trips. It now has the margins of clones, for a `weight` too. Beside a volume, a weight or a scale it is asked about | To make the scenario a sample would need one rate for all rows, and ActivitySim's differ by household |
| A `Total` row was never looked at | It must agree with some run of rows between totals, or with the rows that have its labels | Running sums would cost every table something, so only one that has a total is read twice |
| `count` won over `volume` | Columns with different figures are asked about, unless one says that it was observed | `count` may be the number of days behind a mean `volume` |
| A sample of 2% had none of the 24 trips in 999 that lack a route | The rule is applied to the whole table, which is routed anyway for verdicts | A table of over 50 million trips is not read whole, and is judged by its sample |
| `lgv` took the rates of cars | Rates leave vans out of cars, as counts already did | |

## What stays undetectable

A sum with an unknown name whose parts have fixed shares, or which has only one row, is loaded, with a guess that says so.
A column of classes may hold a name that means nothing and is no vehicle, which is loaded as cars. An unread column that tells apart the rows of one pair, under a heading such as `purpose`, is added up as a guess.
A further column of trips with an unknown heading beside `volume` is only listed as not used. That is why every total is printed.
