# How are counts put together?

## The problem

Every figure was taken on the file's rows, and `calibrate` had sums of its own. So the same traffic met a criterion by hours and failed it by quarter-hours, a road weighed as much as it had days,
and a screenline had three times its traffic in one command. Each earlier fix had mended one figure of one command.

**The rule now:** a figure is a function of the traffic, and not of the rows. `crates/models/traffic/study/src/counts/tally.rs` turns rows into one flow for each road and hour, and every figure is taken on those.

## The options

None but the chosen ones was built.

| question | option | finding |
|---|---|---|
| The unit that is judged | Each row, weighted by its length | The shares would still differ, since a quarter-hour is noisier than its hour |
| | One mean flow for each road | A morning that is too high would hide an evening that is too low. Only the sums are taken so |
| | **A road's hour** | Chosen. The standards are written for it |
| Which hours | Always the clock's | A peak hour from 07:15 would be split if it came in quarters, and not if it came whole |
| | Always from the first row | One missing quarter would shift every later hour |
| | **From the start if the rows make whole hours, and else the clock's** | Chosen |
| A day's count | Take a tenth of it for its peak hour | A model that is half too low on small roads is still within 100 vehicles |
| | Ask for 15% | It is no published standard, and would bear the name of one |
| | **Leave the hourly criteria blank** | Chosen. The sums and R², whose standards are daily, still judge it |

## What a calibration fits

The solver at first fitted each row, since a detector that was dead on one day of five then loses its say, where it would spoil a mean. But more days [gave a road more weight](bugs/calibration-weighs-a-road-by-its-days.md).
Dividing the weights by the days was rejected, since the solver would still learn its doubts from rows that are not independent. It now fits a mean that leaves out odd days.
Short periods are still fitted singly, since they tell when trips leave.
