//! The size of the encoded state, which its commitment includes, without a pass over that state.

use dervanta_types::encoding::get_encoded_size;
use serde::Serialize;

/// A part of the state whose large fields cache the sizes of their encodings.
pub(crate) trait EncodedSize {
    /// Returns [`get_encoded_size`] of the value.
    fn count_encoded_bytes(&self) -> usize;
}

impl<T: EncodedSize> EncodedSize for [T] {
    fn count_encoded_bytes(&self) -> usize {
        count_list_bytes(self.iter().map(T::count_encoded_bytes))
    }
}

impl<T: EncodedSize> EncodedSize for Option<T> {
    fn count_encoded_bytes(&self) -> usize {
        1 + self.as_ref().map_or(0, T::count_encoded_bytes)
    }
}

/// A small key with a large value.
impl<K: Serialize, V: EncodedSize> EncodedSize for (K, V) {
    fn count_encoded_bytes(&self) -> usize {
        get_encoded_size(&self.0) + self.1.count_encoded_bytes()
    }
}

/// Returns the encoded size of a list or map whose elements have `element_sizes`.
pub(crate) fn count_list_bytes(element_sizes: impl ExactSizeIterator<Item = usize>) -> usize {
    get_encoded_size(&element_sizes.len()) + element_sizes.sum::<usize>()
}
