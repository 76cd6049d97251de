# A machine whose clock said 1970 was shut out

**How it showed.** The check of the promises set an agent's clock to 1970, as on a machine that has lost the time. It got no link and no work: "certificate not valid yet" (E8).

**The cause.** Certificates began in 1975, which is their library's default.

**The fix.** They begin in 1970. An agent issues its own as it starts, so in a folder that was made earlier only the authority's still begins in 1975, and only etcd checks that date.
Each member is therefore also given a new certificate for the same authority.

**The test.** `a_clock_that_starts_in_1970_shuts_nobody_out` in `crates/cluster/credentials/tests/credentials.rs`, and with a real etcd
`an_authority_that_is_dated_in_the_future_shuts_no_member_out`, in which no etcd forms without the new certificate.

**The cost.** None.

**Tried against it.** Three real agents were run with one clock in 1970, and then with all three, and the coordinator was killed. Each had work, and the results were right.
