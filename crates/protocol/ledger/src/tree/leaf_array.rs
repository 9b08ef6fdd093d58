//! The storage of the leaves under one node of a tree.

use std::ops::Range;

use super::FANOUT;
use crate::prefetch::prefetch_value;

/// [`FANOUT`] leaves, all of which are empty by default.
pub(crate) trait LeafArray: Clone + Default {
    /// A leaf as it is read.
    type Leaf: ?Sized;
    /// A leaf as it is written. The default is the empty leaf.
    type Value: Default;

    fn get_leaf(&self, index: usize) -> &Self::Leaf;

    fn set_leaf(&mut self, index: usize, value: Self::Value);

    /// Frees the capacity that only later writes would use.
    fn shrink_capacity(&mut self) {}

    /// Prefetches what [`Self::get_leaf`] reads to locate a leaf.
    fn prefetch_offsets(&self) {}

    /// Prefetches the memory outside the array that a clone copies.
    fn prefetch_buffer(&self) {}
}

impl<T: Clone + Default> LeafArray for [T; FANOUT] {
    type Leaf = T;
    type Value = T;

    fn get_leaf(&self, index: usize) -> &T {
        &self[index]
    }

    fn set_leaf(&mut self, index: usize, value: T) {
        self[index] = value;
    }
}

/// Leaves of variable length in one allocation, so that a copy updates no reference count.
#[derive(Default)]
pub(crate) struct ByteStrings {
    /// Leaf `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    offsets: [u32; FANOUT + 1],
    bytes: Vec<u8>,
}

impl ByteStrings {
    /// Capacities are multiples of this, so most changes and reuses need no allocation.
    const CAPACITY_STEP: usize = 256;

    /// Replaces the bytes at `range` of the leaf at `index` with `value`.
    pub fn replace_range(&mut self, index: usize, range: Range<usize>, value: &[u8]) {
        let start = self.offsets[index] as usize + range.start;
        let (suffix, new_end) = (start + range.len()..self.bytes.len(), start + value.len());
        let size_bytes = new_end + suffix.len();
        if size_bytes > self.bytes.len() {
            self.fit_capacity(size_bytes);
            self.bytes.resize(size_bytes, 0);
        }
        self.bytes.copy_within(suffix, new_end);
        self.bytes[start..new_end].copy_from_slice(value);
        self.bytes.truncate(size_bytes);
        let growth_bytes = (value.len() as u32).wrapping_sub(range.len() as u32);
        for offset in &mut self.offsets[index + 1..] {
            *offset = offset.wrapping_add(growth_bytes);
        }
    }

    /// Ensures a capacity of `size_bytes`, and not much more.
    fn fit_capacity(&mut self, size_bytes: usize) {
        let capacity = size_bytes.next_multiple_of(Self::CAPACITY_STEP);
        if !(size_bytes..=capacity + Self::CAPACITY_STEP).contains(&self.bytes.capacity()) {
            let previous_bytes = std::mem::replace(&mut self.bytes, Vec::with_capacity(capacity));
            self.bytes.extend_from_slice(&previous_bytes);
        }
    }
}

impl Clone for ByteStrings {
    fn clone(&self) -> Self {
        let mut copy = Self::default();
        copy.clone_from(self);
        copy
    }

    fn clone_from(&mut self, source: &Self) {
        self.offsets = source.offsets;
        self.bytes.clear();
        self.fit_capacity(source.bytes.len());
        self.bytes.extend_from_slice(&source.bytes);
    }
}

impl LeafArray for ByteStrings {
    type Leaf = [u8];
    type Value = Vec<u8>;

    fn get_leaf(&self, index: usize) -> &[u8] {
        &self.bytes[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }

    fn set_leaf(&mut self, index: usize, value: Vec<u8>) {
        self.replace_range(index, 0..self.get_leaf(index).len(), &value);
    }

    fn shrink_capacity(&mut self) {
        // `shrink_to_fit` may keep the allocation, or leave a gap that no other node fits.
        self.bytes = self.bytes.clone();
    }

    fn prefetch_offsets(&self) {
        prefetch_value(self);
    }

    fn prefetch_buffer(&self) {
        prefetch_value(self.bytes.as_slice());
    }
}
