# Rounding favours one pair in every period

**Who found it.** Independent testing of the importer.

**How it showed.** With the same fractions in 24 periods, one pair got all the trips.

**The cause.** One running total came back to the same fraction in each period.

**The fix.** Fractions are moved round cycles, which keeps every period, origin and pair within one trip. Running the total over pairs first would
only have favoured one period instead.

**The test.** `rounding_keeps_every_period_origin_and_pair_within_one_trip`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** Tables of several periods with fractions give other trips than before. One of 3 million fractions in 12 periods took 6.7 s to
import, against 3.7 s, in one run of each with development builds on a busy machine.
