# Clones, toll roads and subtotals, without the guesses

Each of these had been mended twice, and independent testing broke it again. The other options below were rejected by reasoning, and not measured.

## Clones

[Warping time onto a shared profile](recovering-a-demand.md) gives every member of a group the group's peak, however the groups are cut. Now **a clone leaves in
its own trip's period**, and the profiles are gone. Grouping by shared roads was rejected, since routes change between iterations and departures must not.
A narrower window around each trip would still blur the edges of a period. A fixed departure stands for five minutes, or for fifteen [where its clones would overload a side street](bugs/sampled-plans-lose-a-ten-minute-rush.md).

## Toll roads

No tolls on links alone can charge those who turn onto a toll road at a crossroads, and spare both those who cross it and those who stay on it. Angles only hid that.
Now **a charge is due on entering a link, unless the link before has the same**, which `Toll::paid_turns` says. Adding gate links instead would have changed the user's network and its queues.

## Subtotals

**A class or period that equals the sum of others in every row is left out.** The wrong guess was that figures always suffice: trucks split 50, 30 and 20% add up too.
So for classes the figures decide only where the shares vary between rows. Otherwise names still do, and the import says which way it went.
Only twelve classes are tried as the parts of one whose name does not suggest a sum.
