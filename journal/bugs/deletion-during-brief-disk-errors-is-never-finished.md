# A deletion that a disk with over 1,000 files refused was never finished

**Who found it.** Independent checking of clients' records.

**How it showed.** A disk gave errors for six seconds while a run was deleted. Its files were still there 130 s later.

**The cause.** A large disk finds a run's files in an index, which forgot a name even if its removal failed. So the second try found nothing to do.

**The fix.** A name whose removal fails goes back into the index. To forget it only afterwards could lose a file that is written again meanwhile.

**The test.** `a_file_that_could_not_be_removed_is_still_found_among_many`.

**The cost.** None.
