# Recovering a known demand

## The problem

Thinning, cloning or counting a known demand, and then recovering it, should give it back. Six reproducers showed that it did not. In each, a step
replaced something that the data said by a guess: a count's trust by its own size, the counts' periods by a grid, zones by nodes, the profile by its
mean over half an hour, and a sample's identity by its roads. The two files named `recovering.rs` now test the round trips on drawn demands.

## Counts

| The town, with one detector at 0 | trips | with sound counts |
|---|---|---|
| Variance from the count; rounds chosen by plain GEH | 3,063 | 4,201 |
| **Variance from the larger of count and model; rounds chosen by each count's say** | 4,189 | 4,171 |

With each of its eleven detectors dead in turn, the trips were within 1.4% of those without that detector in nine cases, and 3.0% and 4.4% fewer in two.
The two changes were not measured apart. Dropping zeros was not tried: a closed road is a true 0, and a detector that misses nine in ten is as harmful.

## Clones

| A widening that saves 84.3 hours, on clones of 10% | |
|---|---|
| Spread over 30 minutes | 58.5 |
| **Spread between a pair's neighbours, and moved onto the imported profile** | 85.3 |

Each half alone was rejected by reasoning. In a real sample most pairs have one trip and so no neighbours, and the whole peak would be flattened as before.
Restoring only the whole profile would mix the peaks of two corridors. Neighbours at the same origin would send a hundred clones to one destination in a burst.

A peak that belongs to one place, and is made of pairs with few trips each, is still smoothed. A stadium's crowd in a 1% sample is such a case.
