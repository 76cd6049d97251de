# Python read a run whose labels were missing

Without `links.csv`, `links()` gave no ids, and without `demand.json` a sample's `expansion` was 1, both in silence. A missing label was taken to mean a generated city.

A label that the folder's checksums list must now be there, and `resume` writes it again. The test is `test_a_run_is_not_read_without_its_labels`. The fix cost nothing. An earlier build's folder has no such list.

**Tried against it.** A label that was there but wrong still passed. With the `demand.json` of a smaller sample, `expansion` was five times too high, as were the volumes of `links()` without geopandas, and a `links.csv` that was cut short gave 19 ids of 154.

A listed label must now have its checksum. In a folder with no list, a label must be there if the other two are. The test is `test_nor_with_changed_labels_or_an_earlier_builds_missing_ones`.
It costs a reading of the label, and `links.csv` can no longer be edited in a results folder. A folder with no list was [mended later](python-trusts-a-label-with-no-checksum.md).

**Tried against it again.** No sound folder was refused: runs, samples and studies' last loadings of four earlier builds were read as they were, after `resume`, and with no summary.
