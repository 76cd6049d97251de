//! Reads the agents' own log lines, which is how the simulator learns why an epoch ended.

use std::cell::RefCell;
use std::io;
use std::sync::Once;

thread_local! {
    static LINES: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

struct Writer;

impl io::Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        LINES.with_borrow_mut(|lines| lines.push(String::from_utf8_lossy(line).trim().into()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn listen() {
    static LISTENING: Once = Once::new();
    LISTENING.call_once(|| {
        let plain = tracing_subscriber::fmt().without_time().with_ansi(false).with_target(false);
        plain.with_level(false).with_writer(|| Writer).try_init().ok();
    });
    take();
}

/// What this thread has logged since the last call.
pub fn take() -> Vec<String> {
    LINES.take()
}
