# A moved tile swapped its events, and the run was silently wrong

**Who found it.** Independent testing of the engine, which predicted it from the code.

**How it showed.** A user's model had events that began with `hash::mix(product)`, with products numbered from 0. With the usual balancer and no fault, its shops shipped
56,065,419 items where 56,035,069 were ordered. The audit passed, the event digest was the sequential one, and the exit code was 0. `verify` does find such a run, since it compares the rows and the totals themselves.

**The cause.** An event's fingerprint multiplies `word0 ^ mix(0)` by `word1 ^ mix(1)`, and so on for each pair of words. If one factor is zero, or all ones, the other drops out.
A moving tile's script named an event by its sender whenever their fingerprints agreed, so the new owner ran one event twice and another never. The audit summed the same fingerprints.

**The fix.** The old owner runs the script's events again, and names a sender only if it sent the very same bytes. The audit has a hash of its own, in which no word multiplies another.
[The design](../audit-hash.md) has the options, the cost, and every other hash that was examined.

**The tests.** `lookalike_events_stay_apart`, in the kernel's `contract` tests, draws events of zeros, repeats and the library's constants, and moves their tiles. It failed before the fix.
The planted bug `name-a-sender-by-its-fingerprint` puts the old comparison back, and the audit catches it. `no_awkward_words_give_two_events_one_audit_hash` tries the hash alone.
