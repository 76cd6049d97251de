//! What an import is doing, on standard error: a bar on a terminal, and anywhere else a line now and then.

use std::io::{Write, stderr};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const BAR_INTERVAL: Duration = Duration::from_millis(100);
const LINE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress(ProgressBar);

impl Progress {
    /// Shows what the work says of itself, for as long as it lasts.
    pub fn during<T>(work: impl FnOnce(&Self) -> T) -> T {
        let style = ProgressStyle::with_template("{spinner} {wide_bar:.cyan/blue} {msg}");
        let progress = Self(ProgressBar::new(100).with_style(style.expect("the template is sound")));
        let bar = &progress.0;
        let outcome = thread::scope(|scope| {
            let (_working, ended) = channel::<()>();
            scope.spawn(move || {
                let interval = if bar.is_hidden() { LINE_INTERVAL } else { BAR_INTERVAL };
                while ended.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                    bar.tick();
                    if bar.is_hidden() {
                        writeln!(stderr(), "{}", bar.message()).ok();
                    }
                }
            });
            work(&progress)
        });
        bar.finish_and_clear();
        outcome
    }

    /// A step that cannot tell how far it has come.
    pub fn begin(&self, step: &'static str) {
        self.0.set_position(0);
        self.0.set_message(step);
    }

    pub fn show(&self, step: &str, share_done: f64) {
        let percent = (100.0 * share_done) as u64;
        self.0.set_position(percent);
        self.0.set_message(format!("{step} {percent:3}%"));
    }
}
