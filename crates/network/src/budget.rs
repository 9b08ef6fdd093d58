//! Memory limits that all links share.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::priority::{PerPriority, Priority};

/// Bytes that return to their [`MemoryBudget`] on drop.
pub(crate) type Reservation = OwnedSemaphorePermit;

/// A byte limit for each priority, so that `Bulk` traffic cannot exhaust the memory of `Control`.
pub(crate) struct MemoryBudget(PerPriority<Arc<Semaphore>>);

impl MemoryBudget {
    pub fn new(max_bytes: PerPriority<usize>) -> Self {
        Self(max_bytes.map(|byte_count| Arc::new(Semaphore::new(byte_count))))
    }

    /// Returns `None` if fewer than `byte_count` bytes are available.
    pub fn reserve_bytes(&self, priority: Priority, byte_count: usize) -> Option<Reservation> {
        let permit_count = u32::try_from(byte_count).ok()?;
        Arc::clone(&self.0[priority as usize]).try_acquire_many_owned(permit_count).ok()
    }
}
