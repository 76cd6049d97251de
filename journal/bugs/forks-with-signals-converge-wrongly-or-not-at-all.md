# Forks with signals converge wrongly, or not at all

**Found by** the drawn studies and their oracle. Seed 1036 converged with a true gap of 6.8%, and only 48 of 60 converged.

**Cause.** Drivers passed up every saving that hung on a light's phase, and the gap forgave them. Elsewhere, means showed savings that nobody could have had.

**Fix.** [Real lines](../real-lines.md), at desks and on the ways of forks. 55 of 60 converge. So do 42 of the 45 from seed 1000, with true gaps of under 2% but for one of 3.0%.

**Test.** `drawn::true_gaps`, in the end-to-end tests. It asks again for nine in ten to converge, and now for 2% with signals on a fork's way, or an arrow before it.

**Cost.** Edition 5, and a row for each vehicle on a link of such a way.
