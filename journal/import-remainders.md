# How is input that is half understood kept from counting as understood?

**The problem.** Independent testing found ordinary files misread in silence for the third time, 18 of them from one cause. A reader took the part of
a heading, a unit or a name that it knew, and nothing looked at the rest. Each reader had to remember to list its table's other columns, and at least
eight did not.

**The invariant.** Every heading, term of a unit and word of a mode is used, listed or refused.

| option | why not, or what it gave |
|---|---|
| More spellings | That is what the two earlier rounds of fixes did |
| Refuse every unknown column | Arlington's sound files have unread columns in more than six tables |
| Let each reader declare its columns' units | A reader that forgets is silent again |
| **Let the table keep the account** | Chosen. A reader that forgets a unit now gets a refusal |

**The choice.** `Table::each_row` ends by accounting for what is left. A unit is split into terms, and asking for a term marks it. A known term that
nobody asked for is refused, and an unknown one is listed. `Table::of_import` gives each table the decimal mark and the list. Only whole headings pass
as descriptive. A mode is traffic only if all its words are known. Whether a class is a subtotal is told by its figures, pair by pair, so rows and
columns need no separate rules.

**Wrong guesses.** Rows that only an unread column tells apart cannot all be refused: trips by `purpose` are rightly added up. So demand refuses only
times, modes, cases and totals, while counts refuse all but dates and stations. A lower limit of 64 MiB on a table's rows bounded memory, but broke
two tests of the limit of 512 MiB. Each field now counts 16 bytes towards that limit instead.
Units were first split at hyphens too, which would have multiplied `Trips (0700-1000)` by a thousand.

**What is left.** Settings are records with sections, so they share the tables' separator and spelling of headings but keep their own loop, and only
their events list unread keys. A bare number under an unknown heading of counts is taken for an hour only by its range.

**The check.** `no_heading_unit_or_cell_is_passed_over_in_silence` renames every heading of 14 tables, gives each figure a unit, changes each cell of
a row, adds a column and adds a title. It found one more gap at once: an event whose only figure was misspelt did not name the key.
