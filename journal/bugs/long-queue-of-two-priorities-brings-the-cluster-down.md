# A long queue of two priorities brought the cluster down

**Who found it.** Independent testing under stress.

**How it showed.** With 1,700 low runs queued before as many normal ones, 2 tiny runs finished in 40 s. On busier cores the coordinator was replaced 24 times in 50 s.

**The cause.** Twenty times a second, the queue asked of every queued run whether it was the first of its class, and each answer walked past all older runs of other classes.
Five more passes over every unfinished run came with each review, and one of them decoded each run's settings.

**The fix.** The rule is that a review's cost does not depend on the queue's length. The catalog keeps an ordered index of unfinished runs by class (`catalog/src/line.rs`), which `put` maintains, so no caller can forget it.
The queue looks only at the first 110 runs of each class, and stops in a class at the first that must wait. More than 110 could change no allotment, which a test shows for 1 to 129 machines. The cache of priorities is gone.

**The tests.** `the_runs_that_a_review_looks_at_do_not_grow_with_the_queue`, `runs_behind_the_front_would_change_no_allotment` and `any_number_of_runs_that_need_no_workers_are_passed` in `coordinator/src/queue/tests.rs`.

**The cost.** Every copy of the catalog decodes a queued run's settings when its entry changes. At most 109 runs of a class start in one review.
`tidewarp cluster` still lists every run, and runs that may be passed are still walked over.
