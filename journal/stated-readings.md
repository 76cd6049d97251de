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

The inputs of every import in the tests and in the reproducers were frozen first.

`drawn_tables.rs` draws tables with known totals. Each must be read rightly, or refused with a draft that is accepted as it stands and is right once its marked lines alone are corrected.
The saved `reading.toml` must give the same `network.bin`. `stated_counts.rs` draws lanes likewise.

## What stays undetectable

A sum with an unknown name whose parts have fixed shares, or which has only one row, is loaded, with a guess that says so.
A column of classes may hold a name that means nothing and is no vehicle, which is loaded as cars. That is why every total is printed.
