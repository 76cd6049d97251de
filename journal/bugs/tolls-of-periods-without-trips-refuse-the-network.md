# Tolls of periods without trips refuse the network

**Who found it.** Independent testing of the importer.

**How it showed.** A link was said to contradict itself.

**The cause.** Periods with no trips were stretched over their neighbours.

**The fix.** Only periods with trips have hours.

**The test.** `a_period_has_the_tolls_of_its_own_number`, in `crates/models/traffic/import/tests/import/precedence.rs`.

**The cost.** None is known.
