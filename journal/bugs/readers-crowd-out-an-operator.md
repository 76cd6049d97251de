# The readers' token could cut an operator's connections

**Who found it.** The developers, who had put it in the guide.

**How it showed.** With `--memory 32MiB` an agent has 256 places. After 300 readers had opened streams of a queued run, an operator's stream of it had
been cut.

**The cause.** A newcomer took the place of the connection that had been silent longest, whosever it was.

**The fix.** If none is idle, the place is taken from the token that has more. So each token keeps up to half of the places against the other. Always
to prefer the full token would let its stalled streams shut out every reader.

**The test.** `test_a_crowd_of_readers_does_not_cut_an_operators_stream` failed twice of twice before.
`a_crowd_with_one_token_cuts_no_work_of_the_other` has both directions.

**The cost.** None. Many `follow` commands may still slow a run, which was not measured.
