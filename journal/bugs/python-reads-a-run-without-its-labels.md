# Python read a run whose labels were missing

Without `links.csv`, `links()` gave no ids, and without `demand.json` a sample's `expansion` was 1, both in silence. A missing label was taken to mean a generated city.

A label that the folder's checksums list must now be there, and `resume` writes it again. The test is `test_a_run_is_not_read_without_its_labels`. The fix cost nothing. An earlier build's folder has no such list.
