# Divided toll road is free

**Who found it.** Independent testing of the importer.

**How it showed.** 150 crossings paid 0 for 450.

**The cause.** Each carriageway was taken to continue the other.

**The fix.** A reversal continues nothing. A ramp that leads only onto a toll road pays too, and a booth at its start is not paid again.

**The test.** `a_charge_is_paid_once_by_those_whom_it_is_for`, in `crates/models/traffic/import/tests/import/osm_rules.rs`.

**The cost.** A sharp bend between two one-way toll ways was [paid twice](sharp-bend-in-a-toll-road-pays-twice.md). Joining midway from a link that leads elsewhere too is free, and listed.
