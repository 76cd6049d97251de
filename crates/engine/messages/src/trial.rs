//! A trial's switches, as in `--set city.trial=L5X1`.
#![allow(missing_docs)]
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
static KNOBS: [AtomicU32; 26] = [const { AtomicU32::new(0) }; 26];
pub fn set(overrides: &[String]) {
    let (mut values, mut at) = ([0; 26], 0);
    for byte in overrides.iter().filter_map(|it| it.strip_prefix("city.trial=")).flat_map(str::bytes) {
        match byte {
            b'A'..=b'Z' => at = usize::from(byte - b'A'),
            b'0'..=b'9' => values[at] = 10 * values[at] + u32::from(byte - b'0'),
            _ => {}
        }
    }
    KNOBS.iter().zip(values).for_each(|(knob, value)| knob.store(value, Relaxed));
}
pub fn get(name: char) -> u32 {
    KNOBS[name as usize - 'A' as usize].load(Relaxed)
}
pub fn or(name: char, default: u32) -> u32 {
    Some(get(name)).filter(|&it| it > 0).unwrap_or(default)
}
pub fn policy(options: &[&str]) {
    let thread = std::fs::read_link("/proc/thread-self").unwrap();
    let id = thread.file_name().unwrap();
    std::process::Command::new("chrt").args(options).arg(id).status().ok();
}
