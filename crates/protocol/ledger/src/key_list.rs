//! The initial key of each account, in copy-on-write chunks.

use std::sync::Arc;

use dervanta_crypto::Ed25519PublicKey;

/// A multiple of the length of a leaf. With its reference counts, a chunk takes just under 64 KiB.
const KEYS_PER_CHUNK: usize = 2040;
/// Chunks are shared in groups, because a clone touches the reference count of each element.
const CHUNKS_PER_GROUP: usize = 32;

type Chunk = Arc<[Ed25519PublicKey]>;

#[derive(Clone, Default)]
pub(crate) struct KeyList {
    groups: Vec<Arc<[Chunk; CHUNKS_PER_GROUP]>>,
}

/// Returns the index of the group, that of the chunk in the group, and that of the key in the chunk.
#[inline]
fn locate_key(index: usize) -> [usize; 3] {
    let chunk_index = index / KEYS_PER_CHUNK;
    [chunk_index / CHUNKS_PER_GROUP, chunk_index % CHUNKS_PER_GROUP, index % KEYS_PER_CHUNK]
}

impl KeyList {
    /// Provides at least `key_count` keys. The new chunks share their memory until a write.
    pub fn reserve_keys(&mut self, key_count: usize) {
        let group_count = key_count.div_ceil(KEYS_PER_CHUNK * CHUNKS_PER_GROUP);
        if self.groups.len() < group_count {
            let chunk = Chunk::from(vec![Ed25519PublicKey([0; 32]); KEYS_PER_CHUNK]);
            self.groups.resize(group_count, Arc::new(std::array::repeat(chunk)));
        }
    }

    /// Returns the keys from the reserved `index` to the end of its chunk.
    #[inline]
    pub fn get_keys(&self, index: usize) -> &[Ed25519PublicKey] {
        let [group_index, chunk_index, offset] = locate_key(index);
        &self.groups[group_index][chunk_index][offset..]
    }

    /// Reserves the key at `index`, and returns [`Self::get_keys`] for modification.
    pub fn edit_keys(&mut self, index: usize) -> &mut [Ed25519PublicKey] {
        self.reserve_keys(index + 1);
        let [group_index, chunk_index, offset] = locate_key(index);
        &mut Arc::make_mut(&mut Arc::make_mut(&mut self.groups[group_index])[chunk_index])[offset..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_changes_one_key_of_one_clone() {
        const GROUP_LENGTH: usize = KEYS_PER_CHUNK * CHUNKS_PER_GROUP;
        let indices = [0, KEYS_PER_CHUNK - 1, KEYS_PER_CHUNK, GROUP_LENGTH - 1, GROUP_LENGTH];
        let mut original = KeyList::default();
        original.reserve_keys(3 * GROUP_LENGTH);
        for changed_index in indices {
            let mut copy = original.clone();
            copy.edit_keys(changed_index)[0].0[0] = 1;
            for index in indices {
                assert_eq!(copy.get_keys(index)[0].0[0], u8::from(index == changed_index));
                assert_eq!(original.get_keys(index)[0].0[0], 0);
            }
        }
    }
}
