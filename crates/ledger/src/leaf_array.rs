//! The storage of the leaves under one node of a tree.

use crate::tree::FANOUT;

/// [`FANOUT`] leaves, all of which are empty by default.
pub(crate) trait LeafArray: Clone + Default {
    /// A leaf as it is read.
    type Leaf: ?Sized;
    /// A leaf as it is written. The default is the empty leaf.
    type Value: Default;

    fn get_leaf(&self, index: usize) -> &Self::Leaf;

    fn set_leaf(&mut self, index: usize, value: Self::Value);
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
#[derive(Clone, Default)]
pub(crate) struct ByteStrings {
    /// Leaf `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    offsets: [u32; FANOUT + 1],
    bytes: Vec<u8>,
}

impl LeafArray for ByteStrings {
    type Leaf = [u8];
    type Value = Vec<u8>;

    fn get_leaf(&self, index: usize) -> &[u8] {
        &self.bytes[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }

    fn set_leaf(&mut self, index: usize, value: Vec<u8>) {
        let (start, end) = (self.offsets[index], self.offsets[index + 1]);
        self.bytes = [&self.bytes[..start as usize], &value, &self.bytes[end as usize..]].concat();
        for offset in &mut self.offsets[index + 1..] {
            *offset = *offset - end + start + value.len() as u32;
        }
    }
}
