//! A hint to the processor's cache.

/// Starts loading the cache line in which a value begins, without waiting for it.
#[inline(always)]
#[allow(unsafe_code)]
pub fn prefetch<T>(value: &T) {
    let address = std::ptr::from_ref(value);
    // SAFETY: the instruction cannot fault and changes nothing that a program can see, and every x86-64
    // processor has it. The gain is in journal/traffic-speed.md.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    let _ = address;
}
