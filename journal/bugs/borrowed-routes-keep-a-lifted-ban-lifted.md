# Borrowed routes keep a lifted ban lifted

**Found by** independent testing of studies and verdicts. Trucks crossed a barred bridge in a study that started from one whose project had opened it.

**Cause.** Routes were tested only if the scenarios differed, and a project is no part of its scenario.

**Fix.** [Every borrowed route is walked on the present roads](../borrowed-routes.md).

**Test.** `drawn::borrowing` in the end-to-end tests sets studies that borrow against fresh ones.

**Cost.** One walk of each route, at the start of a study with `--from`.
