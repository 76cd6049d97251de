# A local run hung on a full disk

**How it showed.** The command neither stopped nor said why.

**The cause.** The stop could not be written to the register, which is on that disk.

**The fix.** The register keeps eight spare files of 64 KiB. When a new file cannot be written it overwrites a spare, which becomes one again when
its value is superseded. An agent can also open the register without writing. This does not help on a file system that copies on write.

**The test.** `the_record_in_a_folder_can_be_written_on_a_full_disk`, in `crates/cluster/register/tests/processes/full_disk.rs`.

**The cost.** Half a mebibyte in `local/register`. An earlier build takes a value in a spare for damaged, and rebuilds the record.

**Tried against it.** The change was only read, and nothing was found beyond the limit above.
