# A study converges with its drivers waiting at a short bottleneck (partly open)

**How it showed.** A link of 60 m that passes 180 vehicles an hour lies beside an empty detour. The study converged at once with 1,931
vehicle-hours, where going round takes 106. A project that narrowed such a link was charged as much.

**Cause.** It is that of [the narrowed road](study-keeps-drivers-at-narrowed-road.md), with no incident to show where to look. The queue
holds up both ways of the fork alike, so what each driver could save is under 1% of the trip.

**Fix.** Replanning sums the time for which sampled drivers were held, for over two minutes, before a way round that is faster and flows
freely. If that is over a tenth of all their time while the gap is under 5%, the iteration has not converged, and in the next all such
drivers switch. That study now ends at 111. On fourteen public networks the share was 1% at most, so their studies are as they were.

**What is left.** A queue of a few minutes, or a saving of a few seconds, is still missed. If the link is 100 m long and passes 450 an
hour, the study converges at 184 vehicle-hours for 108, where it used to end at about 1,800. Two more rules were tried. Treating every
full link as an incident kept Anaheim, Eastern Massachusetts and Lima from converging. Allowing delay on the way round flooded narrow
detours.

It can also happen on the way to equilibrium. With an incident that halves a link beside a detour which is just as narrow and 4 s longer, the
gap dips under its goal at 283 vehicle-hours, and 80 iterations reach 147. Before these rules that study ended at 126, and said that it
had not converged. It is `testing/known-bugs/traffic/study-converges-while-its-queue-shrinks`. No change to the rules was tried for it.

**Test.** `so_they_do_if_it_was_built_narrow_or_a_project_narrows_it`, in `crates/cli/tests/end_to_end/closures.rs`. What is left is
`testing/known-bugs/traffic/study-converges-behind-a-short-bottleneck`, which is expected to fail.

**Cost.** Replanning has one more total, `held_ms`, which counts as 0 where an earlier build left none. After such an iteration,
every trip's fastest route is searched for in full.

**Tried against it.** The new total makes nothing unreadable. Seven studies of the example that `bd93a2d` left unfinished, five of them in a
replanning, were resumed to the digest that both builds give. Where that build had saved a checkpoint within a loading, `resume` stopped and
asked for `--recompute`, as it does for any run of another build, and that gave the right digest. A study with an incident [could not be
resumed](earlier-study-with-incidents-never-resumes.md), for another reason.
