# A busy grid with arrows gets no verdict

**Found by** independent testing of the fixes to lanes, signals and routes. A closure was `unknown` after 80 iterations, where `9ef12375` had no doubt.

**Cause.** The gap went by real lines at signals, and the admission by their means.

**Fix.** [A desk keeps each vehicle's place in line](../real-lines.md). The closure now `costs`, after 20 iterations.

**Test.** `drawn::true_gaps::so_has_one_in_a_grid_with_arrows`, in the end-to-end tests.

**Cost.** Edition 5. Iterations with signal plans are dearer, and fewer.
