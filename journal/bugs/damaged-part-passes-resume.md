# A damaged footer passed `verify` and `resume`

A flipped bit in a part's least time made readers skip the part, yet `verify` and `resume` compared only the decoded rows.

Both now encode the rows again and compare the bytes. In the folder of an earlier build, which may have laid them out otherwise,
only a part of the same length must match. The test is `a_damaged_footer_is_found_by_verify_and_mended_by_resume`. The cost is one
encoding of each part, and that a change in how parts are encoded now needs a new version.

**Tried against it.** Parts were swapped and removed in a new folder and in one of `bd93a2d`, and `resume` mended both. By
reading, `follow`, `report` and Python still took a damaged footer, and [now do not](readers-take-other-rows.md).
