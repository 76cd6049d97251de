//! Variants under trial, chosen by the last four digits of `--churn-interval` in milliseconds.

use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering};

static DIGITS: AtomicU32 = AtomicU32::new(0);

pub fn choose(settings: &tidewarp_settings::Settings) {
    DIGITS.store((settings.churn_interval.as_millis() as u32).saturating_sub(1_000_000), Ordering::Relaxed);
}

pub fn digit(place: u32) -> u32 {
    DIGITS.load(Ordering::Relaxed) / 10u32.pow(place) % 10
}

pub fn note(line: impl FnOnce() -> String) {
    let open = |path| std::fs::File::options().create(true).append(true).open(path).ok();
    if let Some(mut file) = std::env::var_os("BALANCE_TRACE").and_then(open) {
        file.write_all((line() + "\n").as_bytes()).ok();
    }
}
