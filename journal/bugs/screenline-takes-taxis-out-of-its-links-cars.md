# A screenline takes taxis out of its links' cars

Independent testing of the fixes to counts found it. `9ef12375` has it too.

**How it shows.** Only a screenline counts taxis apart, and 1,100 right trips are calibrated to 1,389.

**The cause.** A class counts as apart on every link that any of its rows covers. Going by the exact set of links was tried, and made a screenline's own count of cars wrong.

**The fix.** Only the rows of links say what a link's count leaves out. For a screenline's count, its own rows do too.

**The test** is `what_a_screenline_counts_apart_stays_among_its_links_cars`.
