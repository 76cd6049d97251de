# A moved node sends borrowed routes astray

**Found by** independent testing of chains of runs. After a project's node was moved, 469 of 4,466 trips that started `--from` its first draft ended at the wrong node.

**Cause.** A route's code is relative to the exit straight on, which depends on where nodes lie. Nothing checked where a borrowed route ended.

**Fix.** [Every borrowed route is walked on the present roads](../borrowed-routes.md).

**Test.** `drawn::borrowing` in the end-to-end tests sets studies that borrow against fresh ones.

**Cost.** One walk of each route, at the start of a study with `--from`.
