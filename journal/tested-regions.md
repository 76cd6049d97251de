# A region was tested among all trips

This design was last in `211d5a8e`. [Two regions and a guard](regions.md#two-regions) have replaced it.

Seven different projects got confident, wrong verdicts from regions, each by a route that the pilot did not foresee. **A region's routes must give the same saving among all trips, and leave drivers the same to gain, within the interval.**

| option | why not, or why |
|---|---|
| A rule in the pilot for each case | It would miss the eighth |
| Withhold the verdict of a region that fails | In a trial it withheld 6 of 13, five of them needlessly |
| No regions by default | Chicago Sketch's ranking took 1,596 core-seconds, against 371 in tested regions. A `--region` that was asked for would stay wrong |
| **Start again on the whole network** | All eight reproducers get the figures of `--region 0` |

`Cases::test` does this for `compare` and `rank` alike. A miss that passes is added to the margin `border`.

A test costs one iteration of the whole network for each case. A failure costs the region's work as well as the whole's. On a very large network the noise of one loading may fail most regions, which has not been measured.

One loading among all trips proved too little. It shows what the others could gain, and [not what their moving does](bugs/region-passes-its-test-and-freezes-a-drifting-base.md). So four iterations now follow it, and the test costs five, where the whole network costs fifty at least.
