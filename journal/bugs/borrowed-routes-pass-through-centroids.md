# Borrowed routes pass through centroids

**Found by** independent testing of chains of runs. After an import with centroids, a study `--from` the old one converged at 50.3 hours for 70.3.

**Cause.** Only the search knew of centroids, and it looks only for routes that are cheaper than a trip's own.

**Fix.** [Every borrowed route is walked on the present roads](../borrowed-routes.md).

**Test.** `drawn::borrowing` in the end-to-end tests sets studies that borrow against fresh ones.

**Cost.** One walk of each route, at the start of a study with `--from`.
