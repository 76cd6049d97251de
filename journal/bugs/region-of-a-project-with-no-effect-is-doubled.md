# The region of a project with no effect was doubled until the budget was spent

**Found by** a ranking of the main job's city, where two lanes that saved 0.0 hours went on to 32 minutes.

**How it showed.** It took about 8 core-hours more, and told nothing new.

**Cause.** The step between two regions was weighed against a tenth of the effect. With no effect, any noise is more.

**Fix.** The reach is not doubled while the interval includes zero and that step is within the seeds' margin, or the time of one trip. An effect that lies wholly beyond both regions is for the audit to find, and still has them drawn again.

**Test.** `the_region_of_a_project_with_no_effect_is_not_doubled`, in `crates/cli/tests/end_to_end/drawn/audits.rs`.

**Cost.** None.
