# By the guide's commands, no toll reaches ActivitySim

**Who found it.** A review of the design, against ActivitySim's source.

**How it showed.** `SOV_TOLL` was written, and the model reads `SOV_BTOLL` and `SOVTOLL_VTOLL`. The snippet skipped them in silence.

**The cause, as it was.** There was one name for a toll, and no skims of the paying modes.

**The fix.** `feedback` also writes `BTOLL` and `VTOLL`, and gives a mode that is split in two the skims of both halves. The snippet lists what it leaves.

**The test.** `the_guides_commands_bring_each_kind_of_toll_to_the_models_own_skims` in `python/tests/test_feedback.py`, which runs the guide's own snippet.

**The cost.** Five matrices for each class and period, where there were three.
