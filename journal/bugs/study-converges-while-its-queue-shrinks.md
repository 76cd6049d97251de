# A study converged while its queue was still shrinking

**How it showed.** An incident halved a link beside a detour that is as narrow and 4 s longer. The gap dipped under its goal at 283
vehicle-hours, and 80 iterations reached 147. Before the fixes for [narrowed](study-keeps-drivers-at-narrowed-road.md) and
[short](study-converges-behind-a-short-bottleneck.md) links, that study had ended at 126 and said that it had not converged.

**Cause.** Those fixes moved a whole queue at once, to and fro, and saw it no more once the way round had 3 s of delay. What was left then
shrank by the usual rule, which sets a saving of seconds against a trip that is mostly queueing.

**Fix.** [The queue is now charged to the turn that causes it](study-converges-behind-a-short-bottleneck.md), by a share that falls smoothly as
the way round fills. This study converges at 106 hours in 11 iterations, as if each driver knew the faster way. The errors that those fixes cured stay cured.

**Test.** `they_share_themselves_out_between_a_halved_link_and_a_detour_as_narrow`, in `crates/cli/tests/end_to_end/closures.rs`.

**Cost.** That of the other fix.

**Tried against it.** Only [what was tried against the other fix](study-converges-behind-a-short-bottleneck.md), in which no fork had an incident.
