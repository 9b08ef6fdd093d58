//! Requests for memory that a block is about to use.
//!
//! A block reads scattered records of a state that exceeds the processor's cache. Its cache misses
//! overlap only if their addresses are known before the first of them is needed.

use std::sync::Arc;

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load each cache line of `value`.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let end_offset = start.addr() % CACHE_LINE_BYTES + size_of_val(value);
    for offset in (0..end_offset).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

/// Starts to load the reference count of `value`, which an [`Arc`] stores two words before it.
#[inline]
pub(crate) fn prefetch_reference_count<T>(value: &Arc<T>) {
    branches::prefetch_read_data::<_, 0>(Arc::as_ptr(value).cast::<usize>().wrapping_sub(2));
}

/// Starts to load `value` and its reference count.
#[inline]
pub(crate) fn prefetch_shared_value<T>(value: &Arc<T>) {
    prefetch_reference_count(value);
    prefetch_value::<T>(value);
}
