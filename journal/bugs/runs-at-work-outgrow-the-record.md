# The runs at work could outgrow etcd's limit on the record

**Who found it.** Independent testing under stress, by reading. It was not seen on real agents.

**How it would show.** The record holds the entry of every run at work, and nothing limited their number or their size. Thousands of one-core runs at once, or about 95,000 resumptions of runs at work, would pass
etcd's 1.5 MiB. No change could then be written, not even the cancel that would end it.

**The fix.** A run starts only while those entries take under 512 KiB, or 640 KiB if it is urgent. From 704 KiB on, a resumption or a repeated submission of a run at work gets 503. Cancels and deletions always pass.

**The test.** `the_runs_at_work_do_not_outgrow_the_record_nor_keep_out_an_urgent_one` in `coordinator/src/queue/tests.rs`. The refusal of commands has no test of its own.

**The cost.** About a thousand runs work at once, at most. The entries at work are sized once in each review, and once for each such command.
