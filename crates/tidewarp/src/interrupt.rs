//! Ctrl-C asks for an orderly stop. A second one ends the command at once, which loses nothing saved.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

pub const REASON: &str = "interrupted; `tidewarp resume` carries on";
/// For a folder that nothing writes to, and that has no summary.
pub const KILLED: &str = "its command was killed; `tidewarp resume` carries on";

pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn watch() -> io::Result<Self> {
        let raised = Arc::default();
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_default(signal, Arc::clone(&raised))?;
            flag::register(signal, Arc::clone(&raised))?;
        }
        Ok(Self(raised))
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub async fn raised(&self) {
        while !self.is_raised() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}
