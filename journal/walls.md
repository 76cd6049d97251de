# Can compact regions follow the rush?

## The questions for 100 machines

One machine has no packets and no stolen cores, and a night is held by the slowest of a hundred, so fewer cannot answer these:

1. Where does the time of a night, of a study and of a ranking go: to work, to packets, to a tail, or to waiting?
2. Do compact regions beat the scatter if their walls are put where they should be, with perfect foresight? If not, no balancer that must measure first can.
3. Why does the coordinator keep changing while a ranking has a hundred small runs at once?
4. Stalls of a second or more showed in most nights, and ruined those with moving walls. Which cure works where hops are slow?
