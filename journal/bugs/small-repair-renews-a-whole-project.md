# A small repair renewed a whole project

**Who found it.** Independent testing of the fixes to the appraisal and to a project's tables.

**How it showed.** A cost of 10,000 with a life of 30 years raised the ratio of a project of 9 million from 0.94 to 1.71.

**The cause.** The first rule on lives let any capital keep a project open.

**The fix.** What is within its life must come to a quarter of the first capital, and under a half gets a remark.

**The test.** `test_benefits_end_with_a_projects_life_unless_it_is_renewed`, and the oracle's draws.

**The cost.** A true renewal that costs under a quarter is not taken for one. The remark says when the benefits stop.
