//! A hash map whose entries are removed in reverse order of insertion, and whose lookups can be
//! prefetched.
//!
//! The maps of a large block exceed the processor's cache, and neither the standard map nor
//! `hashbrown` exposes the address that a key will probe.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;

use crate::prefetch::prefetch_value;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// The upper half of the key's hash.
    tag: u32,
    /// The index of the entry plus 1, or 0 in a vacant slot.
    entry_number: u32,
}

#[derive(Clone)]
pub(crate) struct StackMap<K, V> {
    entries: Vec<(K, V)>,
    /// Open addressing with linear probing. The length is a power of two, and at most half are used.
    slots: Vec<Slot>,
    hasher: RandomState,
}

impl<K, V> Default for StackMap<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), slots: vec![Slot::default()], hasher: RandomState::default() }
    }
}

impl<K: Hash + Eq, V> StackMap<K, V> {
    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    /// Returns the entries in order of insertion.
    pub fn into_entries(self) -> Vec<(K, V)> {
        self.entries
    }

    pub fn get_value(&self, entry_index: usize) -> &V {
        &self.entries[entry_index].1
    }

    pub fn get_value_mut(&mut self, entry_index: usize) -> &mut V {
        &mut self.entries[entry_index].1
    }

    #[inline]
    pub fn prefetch_key(&self, key: &K) {
        prefetch_value(
            &self.slots[self.hasher.hash_one(key) as usize & (self.slots.len() - 1)].tag,
        );
    }

    /// Returns the index of the entry with `key`.
    #[inline]
    pub fn find_entry(&self, key: &K) -> Option<usize> {
        (self.slots[self.find_slot(key).0].entry_number as usize).checked_sub(1)
    }

    /// Inserts a `key` that is not in the map, and returns the index of its entry.
    #[inline]
    pub fn push_entry(&mut self, key: K, value: V) -> usize {
        let entry_index = self.entries.len();
        if entry_index == self.slots.len() / 2 {
            self.reserve_entries(entry_index.max(16));
        }
        self.entries.push((key, value));
        self.fill_slot(entry_index);
        entry_index
    }

    /// Removes all but the first `entry_count` entries.
    pub fn truncate_entries(&mut self, entry_count: usize) {
        // No probe sequence of an earlier entry passes the slot of the last one.
        for (key, _) in self.entries[entry_count..].iter().rev() {
            let (slot_index, _) = self.find_slot(key);
            self.slots[slot_index] = Slot::default();
        }
        self.entries.truncate(entry_count);
    }

    /// Prepares for `entry_count` further entries.
    pub fn reserve_entries(&mut self, entry_count: usize) {
        self.entries.reserve(entry_count);
        let slot_count = (2 * (self.entries.len() + entry_count)).next_power_of_two();
        if slot_count > self.slots.len() {
            self.slots = vec![Slot::default(); slot_count];
            (0..self.entries.len()).for_each(|entry_index| self.fill_slot(entry_index));
        }
    }

    #[inline]
    fn fill_slot(&mut self, entry_index: usize) {
        let (slot_index, tag) = self.find_slot(&self.entries[entry_index].0);
        let entry_number = u32::try_from(entry_index + 1).expect("the entry count fits u32");
        self.slots[slot_index] = Slot { tag, entry_number };
    }

    /// Returns the index of the slot that has or would get `key`, and the key's tag.
    #[inline]
    fn find_slot(&self, key: &K) -> (usize, u32) {
        let (hash, mask) = (self.hasher.hash_one(key), self.slots.len() - 1);
        let (mut slot_index, tag) = (hash as usize & mask, (hash >> 32) as u32);
        while let slot @ Slot { entry_number: 1.., .. } = self.slots[slot_index]
            && (slot.tag != tag || self.entries[slot.entry_number as usize - 1].0 != *key)
        {
            slot_index = (slot_index + 1) & mask;
        }
        (slot_index, tag)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn matches_a_list_across_growth_and_truncation() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let (mut map, mut expected_entries) = (StackMap::default(), Vec::new());
        for step in 0..20_000 {
            let key = rng.random_range(0..1_000_u64);
            let expected_index = expected_entries.iter().position(|&(other, _)| other == key);
            assert_eq!(map.find_entry(&key), expected_index);
            if expected_index.is_none() {
                assert_eq!(map.push_entry(key, step), expected_entries.len());
                expected_entries.push((key, step));
            }
            if rng.random_ratio(1, 200) {
                expected_entries.truncate(rng.random_range(0..=expected_entries.len()));
                map.truncate_entries(expected_entries.len());
            }
        }
        assert_eq!(map.into_entries(), expected_entries);
    }
}
