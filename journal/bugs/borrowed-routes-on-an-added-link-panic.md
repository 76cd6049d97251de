# Borrowed routes on an added link cause a panic

**Found by** independent testing of chains of runs. A project's study, repeated with another seed and `--from`, ended with an index out of bounds.

**Cause.** The routes were tested before the project was applied, on roads without its links.

**Fix.** [Every borrowed route is walked on the present roads](../borrowed-routes.md).

**Test.** `drawn::borrowing` in the end-to-end tests sets studies that borrow against fresh ones.

**Cost.** One walk of each route, at the start of a study with `--from`.
