//! Lets a test keep runs at a chosen point, so that it knows where a signal finds them.
//!
//! `TIDEWARP_HOLD` names a file. While that file contains a virtual time, runs go no further than that GVT. While it
//! contains the name of one of a chain's runs, the chain waits before it begins that run. The test changes the file to
//! move the point, and removes it to let the runs go on. This is only for tests: see `journal/holding-runs.md`.

use std::path::PathBuf;
use std::sync::LazyLock;

static FILE: LazyLock<Option<PathBuf>> = LazyLock::new(|| std::env::var_os("TIDEWARP_HOLD").map(Into::into));

/// What the file contains now.
pub fn point() -> Option<String> {
    Some(std::fs::read_to_string(FILE.as_ref()?).ok()?.trim().into())
}

/// The point, if it is a virtual time.
pub fn time() -> Option<u64> {
    point()?.parse().ok()
}
