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

/// Addresses to be prefetched a few at a time, between events. The processor can wait for only some sixteen lines at
/// once, so asking for hundreds together holds it up.
pub struct Prefetcher {
    /// A ring. If it overflows, some lines are not fetched.
    addresses: [usize; Self::CAPACITY],
    added: usize,
    fetched: usize,
    /// How many lines each call of `advance` fetches.
    rate: usize,
}

impl Prefetcher {
    const CAPACITY: usize = 2048;
    const STRIDE: usize = 4;

    /// The address need not hold anything.
    #[inline(always)]
    pub fn add<T>(&mut self, address: *const T) {
        self.addresses[self.added % Self::CAPACITY] = address.addr();
        self.added += 1;
    }

    /// For engines: adds the lines of some values, or of the first of them if they are many. The processor follows a long
    /// run by itself.
    #[inline(always)]
    pub fn add_all<T>(&mut self, values: &[T]) {
        for offset in (0..size_of_val(values).min(64 * CACHE_LINE)).step_by(CACHE_LINE) {
            self.add(values.as_ptr().wrapping_byte_add(offset));
        }
    }

    /// For engines: starts loading the next few lines.
    #[inline(always)]
    pub fn advance(&mut self) {
        let until = self.added.min(self.fetched + self.rate);
        while self.fetched < until {
            let first = self.fetched / Self::STRIDE % (Self::CAPACITY / Self::STRIDE) * Self::STRIDE;
            for &address in &self.addresses[first..first + Self::STRIDE] {
                prefetch(std::ptr::without_provenance::<u8>(address));
            }
            self.fetched += Self::STRIDE;
        }
    }

    /// For engines: spreads what is listed over so many calls of [`Prefetcher::advance`], if they can take it.
    pub fn spread_over(&mut self, calls: usize) {
        self.rate = self.added.div_ceil(calls.max(1)).clamp(Self::STRIDE, 4 * Self::STRIDE);
    }

    /// For engines: starts loading all that is left.
    pub fn finish(&mut self) {
        while self.fetched < self.added {
            self.advance();
        }
        (self.added, self.fetched) = (0, 0);
    }
}

impl Default for Prefetcher {
    fn default() -> Self {
        Self { addresses: [0; Self::CAPACITY], added: 0, fetched: 0, rate: Self::STRIDE }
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
