# A power cut lost the marker of a local run's register

**Who found it.** A developer, who cut the power under local runs to see whether removals need more syncs.

**How it showed.** On ext4 with no journal, `local/register/record/current.*` was gone after 3 of 15 cuts. A register with no marker can never be
read.

**The cause.** The empty file was made and renamed, and only its folder was synced. So its name reached the disk, and its inode did not.

**The fix.** The marker and its folder are synced when they are made, and it then outlasted 30 cuts.
`Writer::remove_all` now [syncs a removed
folder](removed-folder-comes-back-over-a-saved-one.md) too, though no cut showed a need.

**The test.** `a_local_run_syncs_its_registers_marker_and_the_removal_of_its_credentials` in `crates/cli/tests/end_to_end/users_files.rs`.

**The cost.** A few syncs for each local run.
