# All other lanes were taken for the whole road

**Who found it.** Independent testing of the fixes.

**How it showed.** With `HOV lane` and `All other lanes`, 600 right trips were calibrated to 395.

**The cause.** [The fix before](sum-of-lanes-is-added-to-its-lanes.md) took a name that begins like a sum for one, whatever its figures were.

**The fix.** A supposed sum must be within 2% of the lanes beside it in most periods, or it is refused. Only a plain `total` needs no proof. `other`, `gp` and `general` now suggest a lane, but a word that the list lacks costs a refusal and no longer a wrong count.

**The test.** Cases in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** `All lanes` beside only some of the lanes is refused, until it is called `total`.
