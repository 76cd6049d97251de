# The index told of a local run's token

**Who found it.** A reading of the code.

**How it showed.** Others could read the CRC-32 of `cluster.json`, and so learn 32 of the token's 256 bits.

**The cause.** All else in that file can be known.

**The fix.** The file has a random `salt` of 256 bits.

**The test.** It has none.

**The cost.** None.
