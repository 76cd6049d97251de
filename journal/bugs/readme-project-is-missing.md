# The README's project did not exist

**How it showed.** The README and the guide compared Lima with a `bridge.toml` that nothing supplied, and the guide's project was
refused on Lima.

**Cause.** No test ran those commands.

**Fix.** Both use the town that `tidewarp example` writes, and the guide's project has that town's ids.

**Test.** `the_documents_studies_work_as_they_are_typed`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Tried against it.** The guides' counts and their incident by link ids were run on Lima, and work. The crash in the Python guide was a
circle in degrees, which Lima's map in feet refuses. It now [uses the example's town](python-guide-crash-is-refused.md).
