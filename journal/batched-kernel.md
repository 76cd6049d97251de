# Sorted batches, larger tiles, and colours

**The problem.** On 8 cores an event of the main job cost 329 ns, and [tuning](event-cost.md) had given only a tenth. A throwaway prototype, full of `unsafe` and
with no migration, budgets or audit, took 98 ns. The figures of the product's version follow once they are measured on a quiet machine.
