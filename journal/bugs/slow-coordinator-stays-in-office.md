# A coordinator with a slow network stayed in office

**How it showed.** In three seeds a run saved nothing for 40 s, though it could have gone on. In two others it lost a machine and was given no spare.

**The cause.** In all five the coordinator's own round trips took about 500 ms, and the others' a few. It gave members up after 400 ms, but the hosts complained of it only after 700.
So it took sound machines for lost, and stayed.

**The fix.** The hosts are asked whether it answers within the silence that it would itself bear of a member.

Further attempts at one of those cases showed a second cause. An enrolment did not wait for a slow, shunned machine, and then ended itself to take that machine as a stand-in for a sick one. It did so every 400 ms
until the fault ended. A machine that an enrolment has not waited for is now no stand-in. A first guess, that it was given up only when too few others were fit, was wrong.

**The tests.** The four cases `slow-coordinator-*`.

**What is left.** Four complaints take a few seconds, in which it may still distrust a spare. That is the open case `allotment-shrinks`.
