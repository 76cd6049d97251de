# A full quota on the operator's etcd was not named

An etcd that is full still serves reads. So agents said only what followed from it, such as "this agent's disk is ahead".

Before an agent answers 503, it now asks the operator's etcd for its alarms, and names a full quota with its cure. The test is
`a_full_quota_is_named_as_the_reason_for_not_answering`. The cost is one call to etcd, of at most 150 ms, for each 503.

**Tried against it.** It was only read. The answer that is replaced has no header that a client needs, its status stays 503, and a supervised etcd
is never asked. While the quota is full, any other reason for a 503 is hidden.
