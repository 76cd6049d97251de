//! Working with the processor's cache. Nothing here changes a result.

const CACHE_LINE: usize = 64;

/// Starts loading the cache line at an address, which need not hold anything yet. It changes no result.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "measured in journal/cache-misses.md")]
    // SAFETY: the instruction reads nothing and cannot fault, whatever the address, and it needs only SSE,
    // which every x86-64 processor has.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Asks for cache lines that will soon be read.
#[derive(Default)]
pub struct Prefetcher {
    /// The address of the LP's list of queues.
    queues: usize,
}

impl Prefetcher {
    /// For engines.
    #[inline(always)]
    pub fn with_queues<T>(queues: *const T) -> Self {
        Self { queues: queues.addr() }
    }

    /// For an event that will look at its LP's queues.
    #[inline(always)]
    pub fn add_queues(&mut self) {
        prefetch(std::ptr::without_provenance::<u8>(self.queues));
    }

    /// The address need not hold anything.
    #[inline(always)]
    pub fn add<T>(&mut self, address: *const T) {
        prefetch(address);
    }

    /// Adds the lines of some values, or of the first of them if they are many. The processor follows a long run by itself.
    #[inline(always)]
    pub fn add_all<T>(&mut self, values: &[T]) {
        for offset in (0..size_of_val(values).min(128 * CACHE_LINE)).step_by(CACHE_LINE) {
            prefetch(values.as_ptr().wrapping_byte_add(offset));
        }
    }
}

/// `count` values that begin a cache line, if their size allows it, after as many more as it takes to get there.
/// Its length depends on its address, so measure it by its capacity, which does not.
pub fn aligned_vec<T: Clone>(value: T, count: usize) -> Vec<T> {
    let most_padding = CACHE_LINE.checked_div(size_of::<T>()).unwrap_or(0).saturating_sub(1);
    let mut values = Vec::<T>::with_capacity(most_padding + count);
    let padding = values.as_ptr().align_offset(CACHE_LINE);
    values.resize(count + if padding <= most_padding { padding } else { 0 }, value);
    values
}
