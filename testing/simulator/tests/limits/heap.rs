//! Counts what each thread has allocated, so that a worker's peak is known whatever it says of itself.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// Now, and at the peak.
    static BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
    /// All that has ever been allocated.
    pub static TAKEN: Cell<u64> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static HEAP: Counting = Counting;

fn count(change: isize) {
    let (now, peak) = BYTES.get();
    BYTES.set((now + change, peak.max(now + change)));
    TAKEN.set(TAKEN.get() + change.max(0) as u64);
}

// SAFETY: every call is passed on to the system's allocator as it came, and counting allocates nothing.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        unsafe { System.realloc(pointer, layout, size) }
    }
}

/// One worker's part of the heap.
#[derive(Default)]
pub struct Account {
    pub held: isize,
    pub peak: isize,
}

impl Account {
    pub fn charge<T>(&mut self, act: impl FnOnce() -> T) -> T {
        BYTES.set((self.held, self.peak));
        let result = act();
        (self.held, self.peak) = BYTES.get();
        result
    }
}

/// For what another process does in the midst of a worker's call.
pub fn free_of_charge(act: impl FnOnce()) {
    let bytes = BYTES.get();
    act();
    BYTES.set(bytes);
}
