# A comparison takes the scenario of another study's `chain.json`

This bug is open. No fix has been tried.

**How it shows.** With the `chain.json` of a study of another seed copied into a study's folder, `compare` exits with 0, and has another digest.

**The cause.** That file has no checksum, and nothing ties it to `chain-record.json`. Its scenario could be held to the one in `final/run.json`, or its hash kept in the record.

**The test.** `testing/known-bugs/saving/comparison-takes-anothers-scenario` is expected to fail.
