# After one late answer, a stuck upload again stalled a run for minutes

**Who found it.** Independent testing of saving and repair.

**How it showed.** A store answered one upload of 1.1 MB 8 s late, and never answered the next. Nothing was saved for over 70 s.

**The cause.** [The earlier fix](one-stuck-upload-stalls-a-run-for-minutes.md) took the line's pace from the last piece alone, scaled its wait up to a
whole part, and gave that patience to requests of any size.

**The fix.** The patience goes by the request's size, and the pace can fall only fourfold with each piece. So one late answer gives 40 s at most.

**The test.** `one_late_answer_adds_little_patience_and_a_slow_line_gets_enough`. The old rule gives 640 s in its first case.

**The cost.** On a very slow line an agent's first three pieces, and not only its first, may be begun in vain.
