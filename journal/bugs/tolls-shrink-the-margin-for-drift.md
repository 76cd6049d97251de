# Tolls shrink the margin for drift

**Found by** reading the code. It was not seen in a verdict.

**Cause.** What drivers could still save was the gap times their hours. But the gap is a share of their time and tolls together.

**Fix.** A replanning of edition 5 sums the tolls, and they are counted in.

**Test.** `what_drivers_could_save_counts_their_tolls` in the study's unit tests.

**Cost.** A wider interval where tolls are high and the cases' gaps differ.
