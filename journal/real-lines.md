# A desk keeps each vehicle's place in line

Once routes were [timed turn by turn](turn-by-turn.md), a grid of 5 by 5 signals with arrows stalled at a gap of 2.2%. The gap saw real lines, but the admission still forecast them as a fluid, in bins of five minutes.
So it gave one free place in a green to several drivers, and did not see whom each of them pushed into the next cycle. **A forecast must be as fine as the times by which it is judged.**

A loading now records every crossing of a stop line under a plan. A desk takes a switching trip out of those lines, puts it into others, and lets everyone behind close up or fall back.
Whatever held up a first vehicle in the loading, such as a full exit, counts as one more red.

These are gaps on that grid, with 7,714 trips. "Whole" forgives no luck at the lights, and there equals the gap by the times really driven.

| desk | gap | whole gap |
|---|---|---|
| Fluid, as it was | 2.2% after 60 iterations | |
| Real lines, but only on links that had traffic | 1.3% | 4% to 12%, swinging |
| Real lines on every lit link, with trips in drawn rounds | 2.2% after 24 | |
| The same, in the order of their departures | 1.1% after 24 | 2.2% to 2.6% |
| With 25 times the searching, and a step of 20 | 1.0% | 1.7% |
| That, with no switch for under 15 s, or under 30 s | | 1.2% to 1.6%, and 3.3% |
| That, with a tenth, three tenths or all of the harm to earlier trips set against a saving | | 1.8%, 1.4% and 2.1% |
| That, with the trips of the last four rounds heard again after each | 0.14% after 4 | 0.28% after 6 |
| **The same, with the usual searching and step** | 0.99% after 4, and 0.53% after 12 | |

The second row swung because an unused link had no line, and so seemed to have a whole link's capacity at its arrow.

**The wrong guess was that the rest is chaos, to be damped.** It was trips that set out a little later and got in line ahead of those already heard. Damping only traded their loss for savings forgone.
Hearing the displaced again lets the disturbance die out within the same admission.

## Luck

Drivers used to pass up savings that hang on the very phase of a light, since chasing those did not settle. It now does, so a lone desk that searches lets them. The gap still forgives that luck.

| true gaps, by driving the day again | luck passed up | **luck taken** |
|---|---|---|
| 8 drawn grids | 0.8% to 3.5% | 0.4% to 1.8% |
| Drawn forks 3, 6 and 57 | 3.4%, 2.6% and under 1.8% | 0.0%, 0.9% and 2.7% |

The four hearings were then spread over each trip, and not over the next four rounds, with three times the searching. Where all trips leave in ten minutes, four rounds are far shorter than a trip.
A grid of 6 by 6 had stayed at 1.5% and now converges, and that of 5 by 5 takes three iterations. But the drawn grids end with true gaps of up to 3.2% again, so that much luck is still hidden.

A gap that forgives nothing was tried. An overloaded grid of 9 by 9 then stayed at 8% to 10%, whatever the searching and the step. With luck forgiven it has 5.3% after 12 iterations, where it had 15%. That is still open.

## Gaps that were not there

Six of the fourteen drawn forks that did not converge had a true gap of 0. Their drivers choose to within a headway, and means over five minutes showed savings of 1% to 3%.
So the ways of such forks record their crossings too, and a saving counts for no more than one more vehicle could have had behind those. This owes nothing to the fork's clocks, so their errors still show.

## Forks

A fork's clocks know nothing of the lines beyond its ways, so its drivers undid the desk's work. A busier grid with two phases stayed at 2.8%, and reached 0.66% in seven iterations once they left only exits that were full.
Four single forks before an overloaded signal ended within 0.6% of the same hours either way, in up to two iterations more. Forks with two ways to one node see all that matters, and keep the full rule.

## Cost

A loading writes a row for each crossing at a signal plan, which each worker that routes then holds, in up to 40 bytes. A trip that meets one is heard five times.
A sample's desk, and that of over 2 million trips, hears it once. Several desks still know of each other's switches only as a fluid.
