# A day that was counted by the hour was left out of a screenline

**Who found it.** Independent testing of [the tallying of counts](../tallying-counts.md).

**How it showed.** One day was counted by quarter-hours and a busier one by the hour. The screenline had only the first, and passed a model that was 20% low. A road's own figure was a mean of means.

**The cause.** Only counts of the very same period were taken for days of each other, and a mean did not know how many days it held.

**The fix.** A mean keeps its number of days. A count that finer ones fill is shared out among them, for roads and screenlines alike.

**The test.** `each_day_weighs_the_same_however_finely_it_was_counted`, in `crates/cli/tests/end_to_end/tallies.rs`.

**What is left.** Totals are recognised by their figures, and not by their dates. If several days each have both parts and a total, and a further day has only a total, the first days weigh double.
