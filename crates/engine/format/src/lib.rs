//! The versions of all that is saved or sent. `docs/formats.md` says when to raise one.
//!
//! Binary data begins with a line such as `tidewarp manifest 1`, which every build can read whatever follows it.
//! Data with no such line was written before formats had versions, and is version 0.

mod format;
pub mod tolerant;

pub use format::{Format, Problem, Unreadable};

pub const MANIFEST: Format = Format::new("manifest", 1..=2);
pub const SCENARIO: Format = Format::new("scenario", 1..=1);
pub const STATE: Format = Format::new("state", 1..=1);
pub const CATALOG: Format = Format::new("catalog", 1..=3);
pub const TOMBSTONES: Format = Format::new("tombstones", 1..=1);
pub const TAIL: Format = Format::new("tail", 1..=1);
/// A part is plain Parquet, with its version in the key-value metadata.
pub const PART: Format = Format::new("part", 0..=1);
/// Each JSON file of a results folder has its version under the key `format`. Only a summary that has a `whole_digest`
/// is written as version 2.
pub const RESULTS: Format = Format::new("results", 0..=2);

/// Raise it whenever [`MANIFEST`] is raised, so that no build takes a published manifest that it cannot read for lost.
pub const RECORD: Format = Format::new("record", 1..=7);
/// Which hosts run a supervised etcd, as each host saves it. Before version 2 it knew every host by its position.
pub const VOTERS: Format = Format::new("voters", 0..=2);
/// Follows [`VOTERS`] in its file.
pub const VOTERS_POSTSCRIPT: Format = Format::new("voters-postscript", 1..=1);
/// The replacement of a member that is under way, as a supervised etcd holds it.
pub const REPLACEMENT: Format = Format::new("replacement", 1..=1);

pub const AGENT_GREETING: Format = Format::new("agent-greeting", 1..=1);
pub const WORKER_GREETING: Format = Format::new("worker-greeting", 3..=3);
pub const SUPERVISOR_REPORT: Format = Format::new("supervisor-report", 4..=4);

pub const SUBMISSION: Format = Format::new("submission", 1..=1);
pub const TIMELINE: Format = Format::new("timeline", 2..=2);
pub const TRACE: Format = Format::new("trace", 1..=1);
