//! Makes a file whose read hangs fail like one that cannot be read.
//!
//! No thread can be taken out of a read. So once one has stood still in a file, others are kept out of it until that returns.

use std::io::{self, Read};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use tidewarp_messages::timing::FILE_HANG;

#[derive(Clone)]
pub(super) struct Stalls {
    calls: Arc<Mutex<Vec<Call>>>,
    limit: Duration,
}

struct Call {
    thread: ThreadId,
    file: Arc<str>,
    began: Instant,
}

impl Default for Stalls {
    fn default() -> Self {
        Self { calls: Arc::default(), limit: FILE_HANG }
    }
}

impl Stalls {
    pub fn hangs(&self, file: &str) -> bool {
        self.calls().iter().any(|it| *it.file == *file && it.began.elapsed() >= self.limit)
    }

    /// For one call to the system, which should not take long.
    pub fn watch<T>(&self, file: &Arc<str>, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if self.hangs(file) {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "an earlier read of the file has not returned",
            ));
        }
        let thread = thread::current().id();
        self.calls().push(Call { thread, file: file.clone(), began: Instant::now() });
        let result = call();
        self.calls().retain(|it| it.thread != thread);
        result
    }

    /// Watches the opening, and every read.
    pub fn open<R: Read>(&self, file: &str, open: impl FnOnce() -> io::Result<R>) -> io::Result<Watched<R>> {
        let file = Arc::from(file);
        Ok(Watched { reader: self.watch(&file, open)?, file, stalls: self.clone() })
    }

    fn calls(&self) -> MutexGuard<'_, Vec<Call>> {
        self.calls.lock().expect("nothing panics while holding the lock")
    }
}

pub(super) struct Watched<R> {
    reader: R,
    file: Arc<str>,
    stalls: Stalls,
}

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stalls.watch(&self.file, || self.reader.read(buffer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_refused_for_just_as_long_as_a_read_hangs_in_it() {
        let stalls = Stalls { limit: Duration::ZERO, ..Stalls::default() };
        let opens =
            |file| thread::scope(|it| it.spawn(|| stalls.open(file, || Ok(io::empty())).is_ok()).join());
        let meanwhile = stalls.watch(&"a".into(), || Ok(["a", "b"].map(|it| opens(it).unwrap())));
        assert_eq!((meanwhile.unwrap(), opens("a").unwrap()), ([false, true], true));
    }
}
