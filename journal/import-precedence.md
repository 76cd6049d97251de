# Which of several statements about a road or a class holds?

**The problem.** Eleven reproducers had a default applied before the statements were combined. A segment lost a figure that equalled its link's before
anything knew that it lay within another. A table's made-up class overruled its rows. A toll went to the first column of a like meaning.

**The invariant.** The most specific statement wins, and defaults come last. Rows that are repeated, split or reordered change nothing.

**The choice.** A link is cut at every end of its segments, and each figure of each piece is looked up by itself. `Modes::fit` ranks how a name stands
for a class, for uses and tolls alike. A timed row replaces only the columns that it has. Periods go by id.

| question | options | chosen |
|---|---|---|
| Two segments differ, and neither lies within the other | Refuse; take the later; take the stricter | The stricter lanes, capacity and uses, since such files imported before. Speeds are still refused |
| Layers of whole segments, or each figure alone? | With layers, a redundant inner row changes which outer one wins | Each figure alone |
| A lane is added from end to end | Always a pocket; never | It widens the link, unless it is added on the left |
| Two tables give a class different figures | Refuse; take the first; split the class | Split, since each table was its own class before |

**A wrong guess.** Tolls first followed `allowed_uses` in letting `hov2` include pools of three. An existing test has them pay the general toll, as
the reference said, so that stays.

**The check.** `segments_give_what_a_count_metre_by_metre_does_in_any_order_and_however_often` draws 150 sets of segments, and imports each in three
forms.
