# Garbage in `tidewarp-agent` kept the agent from starting

**Who found it.** Independent testing, as a lead.

**How it showed.** The agent ended with an error that named no file.

**The cause.** The file is overwritten in place, and all of it had to be UTF-8, though only its first line counts.

**The fix.** Any bytes are read, and an error names the file.

**The test.** `test_an_agent_starts_on_a_folder_whose_claim_is_damaged` in `testing/operations/test_generations.py`.

**The cost.** None.
