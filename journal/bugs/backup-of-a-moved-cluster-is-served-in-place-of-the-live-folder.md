# The backup of a moved cluster was served in place of the live folder

**Who found it.** Independent testing of the operator's tools. It is a second case of [an earlier loss](removing-an-adopted-backup-loses-runs.md).

**How it showed.** A machine got a new disk, and its backup was restored beside the new folder under its own old name. After a restart the agent served the backup, and later runs stopped with "no copy is left".

**The cause.** Both folders were under the names that their marks gave, so the higher turn won. Each disk counts its own turns.

**The fix.** There are two rules. A folder whose catalog another has outgrown is never served before that one, whatever their turns. And before an agent names a folder of its own cluster as another, which lets an operator remove it,
it writes a higher turn into its home. So that holds for a backup that is as new as the home, too.

Weighing the catalogs' sizes before the turns was rejected: two folders that have gone different ways must keep the order in which they were served.

**The test.** `nor_is_one_from_another_disk_that_has_its_own_name_and_a_higher_turn` in `node/src/saved/tests.rs`.

**The cost.** An agent that finds two folders of its cluster reads both catalogs at its start.
