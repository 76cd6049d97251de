# Clones, toll roads and subtotals, without the guesses

Each of these had been mended twice, and independent testing broke it again. The other options below were rejected by reasoning, and not measured.

## Clones

[Warping time onto a shared profile](recovering-a-demand.md) gives every member of a group the group's peak, however the groups are cut. Now **a clone leaves in
its own trip's period**, and the profiles are gone. Grouping by shared roads was rejected, since routes change between iterations and departures must not.
A narrower window around each trip would still blur the edges of a period.

No fixed window suits a fixed departure. These are the hours that a widening saves, on 5% of some plans:

| window | a rush of ten minutes, which saves 50 | a steady random flow, which saves 3.5 |
|---|---|---|
| The clock's quarter of an hour | 0.0 | 17 |
| Its five minutes | 49.9 | 48 |
| Its spell, with even clones | 49.9 | 0.6 |
| **Its spell, with clones as random as the sample** | 49.9 | 7.5 |

A spell is the part of a half hour in which neither the trip's origin, its destination nor all the trips show a change of rate beyond chance. How much chance there
is comes from the sample's own gaps. The evidence that a change needs is a judgment, and was not tuned.

## Toll roads

No tolls on links alone can charge those who turn onto a toll road at a crossroads, and spare both those who cross it and those who stay on it. Angles only hid that.
Now **a charge is due on entering a link, unless the link before has the same**, which `Toll::paid_turns` says. Adding gate links instead would have changed the user's network and its queues.

## Subtotals

**A class or period that equals the sum of others in every row is left out.** The wrong guess was that figures always suffice: trucks split 50, 30 and 20% add up too.
So for classes the figures decide only where the shares vary between rows. Otherwise names still do, and the import says which way it went.
Only twelve classes are tried as the parts of one whose name does not suggest a sum.
