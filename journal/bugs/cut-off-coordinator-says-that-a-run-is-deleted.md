# A coordinator that was cut off from etcd still gave some final answers

**Who found it.** The stage `crowd`, in one of three runs.

**How it showed.** A coordinator that had been isolated for 0.16 s refused the resumption of a deleted run with 409, where 503 is promised.

**The cause.** A refusal waited for a write to etcd only if a successor could have made it untrue. That left out a deleted run, another scenario, bad settings and every answer to `retire`. The first three were true, but broke the promise. Those to `retire` could be false.

**The fix.** `Coordinator::answer` makes every final answer wait for a write that was made after its request.

**The test.** `every_final_answer_waits_for_a_write_that_was_made_after_its_request` in the coordinator's `commands/tests.rs`.

**The cost.** Those answers take one write to etcd, which is a few milliseconds.
