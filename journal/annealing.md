# A comparison's steps start very large, and shrink

## The problem

An effect [drifted for hundreds of iterations](drift.md), because a trip's chance to switch goes with its saving, and the last savings are tiny. A lane on 33-24 of Eastern Massachusetts
seemed to save 833 hours after 10 iterations. The long answer is about 730; the 763 that we had taken for it was still falling.

## What was tried

Hours saved by that lane, as the mean over the later half of so many iterations, with two seeds. *n* counts from 0.

| step | 5 | 10 | 20 | 40 | 160 | last gap |
|---|---|---|---|---|---|---|
| A study's rule | 864 | 833 | 802 | 787 | | 0.31% |
| 5 | 866 | 820 | 779 | 755 | 736 | 0.52% |
| 20 | 742 | 702 | 702 | 687 | | 1.12% |
| 100 | 713 | 697 | 677 | 669 | | 1.72% |
| 100, with a weaker forecast | 687 | 659 | 674 | 669 | | 1.82% |
| 60, with a stronger one | 735 | 651 | 673 | 671 | | 1.34% |
| 100 / (1 + *n* / 2) | 726 | 700 | 699 | 723 | 729 | 0.29% |
| 60 / (1 + *n* / 2) | 722 | 726 | 729 | 733 | | 0.49% |
| **100 / (1 + 2 *n*)** | 744 | 735 | 745 | 745 | | 0.34% |

A large step ends the drift at once, but its noise is a bias of its own. So it must shrink. The schedule is also the same for the base and the project, which a step that follows the gap was not.

We had feared that a step of 100 would wreck the equilibrium, as 5 did before there was [a forecast](forecast.md). On Anaheim the gap instead fell to 0.17% for 0.25%, and on Sioux Falls it was 0.72% for 0.70%.
It is still capped by the gap, for projects that jam the network.

## What did not work

A study gains nothing from it. Chicago Sketch with 30 / (1 + 0.7 *n*) had a gap of 1.2% to 1.4% after 20 iterations, as without.

Nor did these get it to 1% in 22 iterations. Each is one run, and the gap wanders by 0.2%. In all of them only a major fork lets the overflow of a very long link go far out of sight, which was kept on that weak evidence.

| Chicago Sketch | gap after 22 |
|---|---|
| That alone | 1.23% |
| With the shrinking steps | 1.08% |
| A forecast's gain of 1.1, and half the gain for chance | 1.38% |
| A gain of 2.1 | 1.38% |
| A gain for chance of 1.5 | 1.33% |

Their hours ran from 373,000 to 382,000, so such a gap does not pin them to 1%.
