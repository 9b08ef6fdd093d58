//! Keeps what takes long to load or to build, while clients ask for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// A value that nobody has used for this long is removed with the next block.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the time of a search.
const MAX_ENTRY_COUNT: usize = 512;

struct Entry<K, V> {
    key: K,
    value: Arc<V>,
    size_bytes: usize,
    last_use_time: Duration,
}

/// A cache that evicts the least recently used values beyond `max_bytes`. The newest value stays
/// whatever its size, because each of its readers would otherwise load it again.
pub(crate) struct RecordCache<K, V> {
    max_bytes: usize,
    /// The most recently used is first.
    entries: Mutex<VecDeque<Entry<K, V>>>,
}

impl<K: PartialEq, V> RecordCache<K, V> {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, entries: Mutex::default() }
    }

    pub fn find_value(&self, key: K, now: Duration) -> Option<Arc<V>> {
        let mut entries = self.entries.lock();
        let index = entries.iter().position(|entry| entry.key == key)?;
        let entry = entries.remove(index)?;
        entries.push_front(Entry { last_use_time: now, ..entry });
        Some(entries[0].value.clone())
    }

    /// Replaces the value of `key`.
    pub fn insert_value(&self, key: K, value: Arc<V>, size_bytes: usize, now: Duration) {
        let mut entries = self.entries.lock();
        let old_index = entries.iter().position(|entry| entry.key == key);
        let old_entry = old_index.and_then(|index| entries.remove(index));
        entries.push_front(Entry { key, value, size_bytes, last_use_time: now });
        let mut total_bytes = 0;
        let fitting_entries = entries.iter().take(MAX_ENTRY_COUNT).take_while(|entry| {
            total_bytes += entry.size_bytes;
            total_bytes <= self.max_bytes
        });
        let entry_count = fitting_entries.count().max(1);
        let evicted_entries = entries.split_off(entry_count);
        // The values are freed after the lock is released.
        drop((entries, old_entry, evicted_entries));
    }

    /// Removes the values that have been unused for [`IDLE_TIMEOUT`], and returns them.
    pub fn take_idle_values(&self, now: Duration) -> Vec<Arc<V>> {
        let mut entries = self.entries.lock();
        let is_idle = |entry: &mut Entry<K, V>| entry.last_use_time + IDLE_TIMEOUT <= now;
        std::iter::from_fn(|| entries.pop_back_if(is_idle)).map(|entry| entry.value).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_keys(cache: &RecordCache<u32, ()>) -> Vec<u32> {
        cache.entries.lock().iter().map(|entry| entry.key).collect()
    }

    #[test]
    fn evicts_the_least_recently_used_values_and_keeps_an_oversized_one() {
        let cache = RecordCache::new(100);
        for key in [1, 2, 2] {
            cache.insert_value(key, Arc::new(()), 40, Duration::ZERO);
        }
        assert!(cache.find_value(1, Duration::ZERO).is_some());
        cache.insert_value(3, Arc::new(()), 40, Duration::ZERO);
        assert_eq!(list_keys(&cache), [3, 1]);
        cache.insert_value(4, Arc::new(()), 500, Duration::ZERO);
        assert_eq!(list_keys(&cache), [4]);
    }

    #[test]
    fn removes_only_idle_values() {
        let cache = RecordCache::new(100);
        (1..3).for_each(|key| cache.insert_value(key, Arc::new(()), 1, Duration::ZERO));
        cache.find_value(1, IDLE_TIMEOUT / 2);
        assert_eq!(cache.take_idle_values(IDLE_TIMEOUT).len(), 1);
        assert_eq!(list_keys(&cache), [1]);
    }
}
