//! Ctrl-C asks for an orderly stop. A second one ends the command at once, which loses nothing saved.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use signal_hook::iterator::Signals;
use tidewarp_web::report;

pub const REASON: &str = "interrupted; `tidewarp resume` carries on";
/// For a folder that nothing writes to, and that has no summary.
pub const KILLED: &str = "its command was killed; `tidewarp resume` carries on";

#[derive(Clone)]
pub struct Interrupt {
    raised: Arc<AtomicBool>,
    noticed_at: OnceLock<Instant>,
}

impl Interrupt {
    pub fn watch() -> io::Result<Self> {
        let (raised, is_heard) = (Arc::default(), Arc::<AtomicBool>::default());
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_default(signal, Arc::clone(&is_heard))?;
            flag::register(signal, Arc::clone(&raised))?;
            flag::register(signal, Arc::clone(&report::INTERRUPTED))?;
        }
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        std::thread::Builder::new().spawn(move || {
            signals.forever().next();
            std::thread::sleep(tidewarp_process::SIGNALS_ECHO);
            is_heard.store(true, Ordering::Relaxed);
        })?;
        Ok(Self { raised, noticed_at: OnceLock::new() })
    }

    /// Lets another thread do what a first Ctrl-C does.
    pub fn raiser(&self) -> impl FnOnce() + Send + use<> {
        let raised = Arc::clone(&self.raised);
        move || raised.store(true, Ordering::Relaxed)
    }

    pub fn is_raised(&self) -> bool {
        self.raised.load(Ordering::Relaxed)
    }

    pub async fn raised(&self) {
        self.raised_for(Duration::ZERO).await;
    }

    /// Every step of stopping counts from the same moment, so their limits do not add up.
    pub async fn raised_for(&self, time: Duration) {
        while !self.is_raised() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        tokio::time::sleep_until((*self.noticed_at.get_or_init(Instant::now) + time).into()).await;
    }
}
