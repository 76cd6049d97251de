# An etcd with no metrics on its client port was filled

**Found by** independent testing of the guards, under stress and bad input.

**How it showed.** Behind a proxy that passed only gRPC, an operator's etcd reached its quota, and refused its other user's writes.

**The cause.** An unknown quota counted as infinite, and a status that took over 150 ms as proof of room.

**The fix.** A write to an etcd that may not be compacted needs proof of room. It waits for the status until its own deadline. The quota comes from the status (etcd 3.6),
from the metrics at a given address, or from those at an address that a member of the same etcd advertises. If none tells it, only the record's creation is
allowed, and every 503 asks for `--etcd-quota`. Assuming etcd's default of 2 GiB was rejected: it fills a smaller etcd, and stalls a larger one. Probing with a large
write was rejected, since a refused write raises the alarm for everybody.

**The test.** `an_etcd_is_never_filled_whether_its_quota_is_found_stated_or_unknown`. It uses the new types, so only the reproducer was seen to fail on the old code.
Neither etcd 3.6 nor a slow status has a test.

**The cost.** An operator whose shared etcd tells its quota nowhere must now state it. The changelog has that step.
