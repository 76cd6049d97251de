//! A hint to the processor's cache.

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

/// Starts loading a run of values, which need not exist yet.
#[inline(always)]
pub fn prefetch_run<T>(first: *const T, count: usize) {
    const CACHE_LINE: usize = 64;
    (0..count * size_of::<T>())
        .step_by(CACHE_LINE)
        .for_each(|offset| prefetch(first.wrapping_byte_add(offset)));
}
