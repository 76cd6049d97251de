# A study converged with its drivers waiting at a narrowed road

**How it showed.** An incident narrowed a road of 100 m to a fifth, beside an empty detour. The study converged at once with 2,451
vehicle-hours, where going round takes 108.

**Cause.** The driver at the head of the queue would save only some 20 s, and [the rule for
incidents](study-keeps-drivers-at-closed-road.md) asked for a minute. The usual rule and the gap set those 20 s against a trip of over an
hour. Yet if those drivers turned off, there would be no queue.

**Fix.** For a driver who has been held for two minutes, a saving of 3 s is enough, if the way round flows freely. That study now ends at
111. Without the last condition, a narrow detour was flooded again and again. Moving only a share of the drivers was slower, and no
steadier.

**Test.** `drivers_learn_to_go_round_a_narrowed_link_for_a_slight_gain_each`, in `crates/cli/tests/end_to_end/closures.rs`.

**Cost.** Such studies have other digests, and take tens of iterations. Some end near the right total, and say that they did not converge.

**Tried against it.** Studies of 24 random forks, half of them with an incident, were run before this fix and after it and [the
next](study-converges-behind-a-short-bottleneck.md). Seventeen ended just as before, and none ceased to converge. One fell from 324
vehicle-hours to 239, and five moved by 6% or less. One became worse, and [has since been mended](study-converges-while-its-queue-shrinks.md).
