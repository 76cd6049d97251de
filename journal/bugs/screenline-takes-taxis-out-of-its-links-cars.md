# A screenline takes taxis out of its links' cars

**This is open.** Independent testing of the fixes to counts found it. `9ef12375` has it too.

**How it shows.** Only a screenline counts taxis apart, and 1,100 right trips are calibrated to 1,389.

**The cause.** A class counts as apart on every link that any of its rows covers. Going by the exact set of links was tried, and made a screenline's own count of cars wrong.

**The test** is among the known issues.
