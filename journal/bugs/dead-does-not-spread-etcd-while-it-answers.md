# `resume --dead` did not spread etcd anew while that still answered

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A zone's only member was lost and declared dead. The loss of another zone then left etcd without a majority.

**The cause.** A declaration always formed a new etcd, so it was dropped whenever the old one still answered. And dead voters counted towards outliving a zone.

**The fix.** The supervisor always hears of it. While etcd answers, it asks the living hosts for their zones, and proposes other voters only if they outlive any zone and the living ones do not.

**The test.** `a_declaration_while_etcd_answers_spreads_it_anew_only_if_that_is_better` and `such_declarations_are_safe_even_if_the_hosts_are_only_cut_off` in `crates/cluster/register/tests/simulated/main.rs`.

**The cost.** The new etcd has a new record, as the guide says, so unfinished runs name no GVT until they end. With zones, a declaration waits up to 3 s for a silent host that it does not name.
