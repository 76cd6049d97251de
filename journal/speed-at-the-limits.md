# The night at 600 agents, at ten times the size, and under faults

## The questions for a hundred machines

One machine has no packets and no stolen cores, and a night is held by the slowest of a hundred, so fewer cannot answer these.

1. Where does the time go now, in the ordinary night and with six agents on each machine? What does a step wait for?
2. Does ten times the city keep its pace with [the new rule](first-claim.md), which only the simulator has shown?
3. Does the night with 600 agents get through a power loss, a pause, a one-way cut and a power cut on all?
4. What does each change of this round gain there, alternating with `7c27b665`?
5. Are the audited verdicts on a bridge, a closure and a placebo right in the main job's city, and what do they cost?
