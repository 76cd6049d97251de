# Changing the hosts back from an offshoot undid its work

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Four hosts became two, and then four again. A run that the two had deleted was back, and one that they had finished got 404.

**The cause.** A later generation needed most of the hosts, and the old one needed none. So a tie went to the old one, though it had done nothing since.

**The fix.** A tie is [decided by the runs](../generations.md#a-tie) that each half's catalogs show.

**The test.** `half_of_the_hosts_keep_their_work_when_the_others_are_listed_again` in `crates/cli/tests/cluster/changed_hosts.rs`, and two in `saved/verdict_tests.rs`.

**The cost.** While a host that is unheard could make such a tie, the saved runs wait for it. An old disk that has a run which the offshoot deleted is left untouched, and needs `adopt`.
