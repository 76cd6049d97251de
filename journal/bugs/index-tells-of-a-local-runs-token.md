# The index told of a local run's token

**Who found it.** A reading of the code.

**How it showed.** Others could read the CRC-32 of `cluster.json`, and so learn 32 of the token's 256 bits.

**The cause.** All else in that file can be known.

**The fix.** The file has a random `salt` of 256 bits.

**The test.** `the_checksum_of_a_local_runs_private_file_tells_nothing_of_its_token` in `crates/cli/tests/end_to_end/secrets.rs`.
A later audit saw the checksum in the index and listed the leak again. It is none: a CRC is linear, so an unknown salt of over 32 bits gives every checksum alike, whatever the token.
The checksum stays, since it is the proof that lets the command remove the file.

**The cost.** None.
