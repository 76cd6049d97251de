# A long inventory stopped a run for a false loss

**Found by** independent testing under stress.

**How it showed.** After a power cut, holders that needed minutes to read their files were left out, and the run stopped.

**Cause.** An inventory had 120 s in all. A disk that it kept busy could also seem to hang, and then had two.

**Fix.** The agent reports headway, and the limit counts from the last. A disk that only seems to hang is awaited too, if its pieces may be needed.

**Test.** `an_inventory_is_awaited_for_as_long_as_it_makes_headway` in `crates/engine/coordinator/src/recovery/enrolment.rs`.

**Cost.** A search for pieces waits up to 17 s for a disk that has just begun to hang.
