# A very slow link made `compare` allocate for ever

**How it showed.** Slowing a congested 12 km link to 10 km/h just after midnight never ended.

**Cause.** A project's first replanning reads the study's delays on the changed roads. The new empty time was subtracted from an
earlier moment of leaving, which wrapped, and marks were then made up to that time.

**Fix.** Passages that are no slower than the link now is when empty are left out, so the subtraction cannot wrap, and no link is
ever faster than when empty.

**Test.** `a_project_may_make_a_congested_link_take_longer_than_the_time_of_day`, in `crates/cli/tests/end_to_end/closures.rs`.

**Tried against it.** Slowing a link that an incident shuts to 1 km/h ended, and cost exactly the 4,425 vehicle-hours that it should.
