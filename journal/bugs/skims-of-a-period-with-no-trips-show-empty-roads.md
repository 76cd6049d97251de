# The skims of a period with no trips show empty roads

**Who found it.** A review of the design, against ActivitySim's source.

**How it showed.** A morning's study gave skims for the evening, which the guide copied over the modeller's own.

**The cause, as it was.** Such a period was skimmed at its middle, under a warning.

**The fix.** It gets no skims. If no period has trips, the command is refused.

**The test.** `the_guides_commands_bring_each_kind_of_toll_to_the_models_own_skims` in `python/tests/test_feedback.py`, which runs the guide's own snippet.

**The cost.** A program that read such a matrix now finds none.
