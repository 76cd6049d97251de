# `resume` overwrote files of a later format

`resume` replaced a `study.json` of format 7, and took a part of an unknown version for a damaged one. It checked the versions of
only three files.

Before it changes anything, it now checks every JSON and Parquet file under the names that it needs, and exits with 2 if one is of
an unknown version. The test is `a_file_of_an_unknown_version_is_refused_by_resume_and_left_alone`. The cost is a read of each
part's footer. Damage that turns the version into another digit looks the same, so that part must be moved away by hand.

**Tried against it.** A part of version 7 was given to every command. `resume` refused it, and `follow` and `report` failed by
name, but `verify` [called it a difference](verify-takes-a-read-error-for-a-difference.md).
