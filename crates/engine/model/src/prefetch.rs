//! Working with the processor's cache. Nothing here changes a result.

use std::ops::Range;

const CACHE_LINE: usize = 64;
const LONGEST_RUN: usize = 512 * CACHE_LINE;

/// Starts loading the cache line at an address, which need not hold anything yet. It changes no result, but is slow if the address
/// is not mapped, as that of an empty list is not.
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
    /// If it is paced, the addresses from [`Prefetcher::add_all`] that have yet to be asked for.
    runs: Option<Vec<Range<usize>>>,
}

impl Prefetcher {
    /// For engines.
    #[inline(always)]
    pub fn with_queues<T>(queues: *const T) -> Self {
        Self { queues: queues.addr(), runs: None }
    }

    /// For engines: one that holds runs of lines back for [`Prefetcher::release`]. The processor stands still if it is asked for
    /// many at once.
    pub fn paced() -> Self {
        Self { queues: 0, runs: Some(Vec::new()) }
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
        let start = values.as_ptr().addr();
        let run = start - start % CACHE_LINE..start + size_of_val(values).min(LONGEST_RUN);
        match &mut self.runs {
            _ if size_of_val(values) == 0 => {}
            Some(runs) => runs.push(run),
            None => prefetch_lines(run.start, run.len().div_ceil(CACHE_LINE)),
        }
    }

    /// For engines: asks for up to so many of the lines that were held back.
    #[inline]
    pub fn release(&mut self, mut lines: usize) {
        while let Some(runs) = &mut self.runs
            && let Some(run) = runs.last_mut()
        {
            let count = run.len().div_ceil(CACHE_LINE).min(lines);
            prefetch_lines(run.start, count);
            (run.start, lines) = (run.start + count * CACHE_LINE, lines - count);
            if run.start < run.end {
                return;
            }
            runs.pop();
        }
    }
}

#[inline(always)]
fn prefetch_lines(start: usize, count: usize) {
    (0..count).for_each(|line| prefetch(std::ptr::without_provenance::<u8>(start + line * CACHE_LINE)));
}

/// For engines: makes a list a copy of values that will hardly be read again. The copy passes by the caches, so its lines are
/// not loaded first, and push nothing out.
pub fn copy_past_the_cache<T: Copy>(values: &[T], list: &mut Vec<T>) {
    list.clear();
    if list.capacity() < values.len() {
        *list =
            Vec::with_capacity(values.len().next_multiple_of(values.len().next_power_of_two().div_ceil(8)));
    }
    #[cfg(target_arch = "x86_64")]
    if size_of_val(values) >= CACHE_LINE && list.as_ptr().addr().is_multiple_of(16) {
        let (from, to) = (values.as_ptr().cast::<u8>(), list.as_mut_ptr().cast::<u8>());
        let whole = size_of_val(values) / CACHE_LINE * CACHE_LINE;
        [whole, size_of_val(values)].into_iter().for_each(|offset| prefetch(to.wrapping_add(offset)));
        #[expect(unsafe_code, reason = "measured in journal/memory-traffic.md")]
        // SAFETY: the list has room for the values, and cannot overlap them. The two copies cover their bytes exactly, so the
        // list is then initialised. The first is of 64 bytes or more to an aligned address, and the fence orders its stores.
        unsafe {
            std::arch::asm!(
                "2:",
                ".irp at, 0, 16, 32, 48",
                "movups {word}, [{from} + {next} + \\at]",
                "movntps [{to} + {next} + \\at], {word}",
                ".endr",
                "add {next}, 64",
                "cmp {next}, {whole}",
                "jb 2b",
                "sfence",
                from = in(reg) from, to = in(reg) to, next = inout(reg) 0_usize => _, whole = in(reg) whole,
                word = out(xmm_reg) _, options(nostack),
            );
            to.add(whole).copy_from_nonoverlapping(from.add(whole), size_of_val(values) - whole);
            return list.set_len(values.len());
        }
    }
    list.extend_from_slice(values);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_past_the_cache_is_exact_at_every_length() {
        let (values, mut list) = (Vec::from_iter((0..400_u16).map(|at| [at, !at, 7 * at])), Vec::new());
        for length in (0..200).chain((0..200).rev()) {
            copy_past_the_cache(&values[length..2 * length], &mut list);
            assert_eq!(list, values[length..2 * length]);
        }
    }
}
