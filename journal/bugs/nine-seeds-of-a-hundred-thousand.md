# Nine seeds of a hundred thousand

**Four are open.** The project's own campaign found them, from seed 2200000000 at `76c629e3`. All nine also fail at `aa01c0ec`. None had a wrong row, or lost a last copy.

| seeds | complaint | outcome |
|---|---|---|
| 2200014731, 2200088299, 2200020486 | A drain leaves a manifest, or offered state, with one copy | [Fixed](drain-runs-ahead-of-the-register.md) |
| 2200028298 | A lifted cancel comes back | [Fixed](resumption-with-a-records-first-date-lifts-no-late-cancel.md) |
| 2200045727 | A deleted run is listed, though a machine has its tombstone | [The checker was wrong](../replaced-tests.md#a-tombstone-whose-bearer-goes-down) |
| 2200021889, 2200065203, 2200083816 | A run waits for a fault to end | Open. In each, a coordinator whose own network is slow holds office throughout the stall. Its epochs take seconds to begin, and other faults call for several |
| 2200057760 | An allotment shrinks | Open. Its coordinator's network is slow too, so it is listed with that known case |

No fix has been tried for the open ones. **Their tests** are in `testing/simulator/tests/sim/known_bugs.rs`.
