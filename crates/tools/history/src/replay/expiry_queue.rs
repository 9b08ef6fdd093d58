//! The order in which expired offers and grants leave the state.

use std::collections::BTreeSet;

/// Record indices by expiry time. It keeps the entries of removed and rolled-back records until then.
#[derive(Default)]
pub(super) struct ExpiryQueue(BTreeSet<(u64, usize)>);

impl ExpiryQueue {
    pub fn add_record(&mut self, expiry_time_ms: u64, index: u64) {
        self.0.insert((expiry_time_ms, index as usize));
    }

    /// Removes and returns the first `max_count` records whose expiry `time_ms` has reached.
    /// `find_expiry_ms` returns the expiry of the record that the state has at an index.
    pub fn take_expired(
        &mut self,
        time_ms: u64,
        max_count: usize,
        find_expiry_ms: impl Fn(usize) -> Option<u64>,
    ) -> Vec<usize> {
        (self.0.extract_if(..=(time_ms, usize::MAX), |_| true))
            .filter(|&(expiry_ms, index)| find_expiry_ms(index) == Some(expiry_ms))
            .map(|(_, index)| index)
            .take(max_count)
            .collect()
    }
}
