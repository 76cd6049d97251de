# Nine seeds of a hundred thousand

**These are open.** The project's own campaign found them, from seed 2200000000 at `76c629e3`. All nine also fail at `aa01c0ec`. None had a wrong row, or lost a last copy.
No fix has been tried, and it is not known for each whether the product or the checker is wrong.

| seeds | complaint | what the replay shows |
|---|---|---|
| 2200014731, 2200088299 | A drain leaves a manifest with one copy | A repair had just sent a newer manifest, and the record still named the older |
| 2200020486 | It leaves offered state with one copy | Another machine was away with an old disk, and the coordinator was cut off from etcd |
| 2200028298 | A lifted cancel comes back | It follows a power cut with an emptied disk, and a resumption meanwhile |
| 2200045727 | A deleted run is listed, though a machine has its tombstone | The list says that it is incomplete |
| 2200021889, 2200065203, 2200083816 | A run waits for a fault to end | Not read |
| 2200057760 | An allotment shrinks | Not read. It is listed with the known case of a slow coordinator |

**The tests** are in `testing/simulator/tests/sim/known_bugs.rs`.
