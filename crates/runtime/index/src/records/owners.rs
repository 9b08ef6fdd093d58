//! The items of each account, at about 5 bytes for each item.
//!
//! The sorted pairs of an owner and an item are split into chunks, which hold differences as varints.

use std::collections::BTreeMap;

use dervanta_types::AccountId;
use dervanta_types::encoding::{decode, encode};

/// A longer chunk is split in half. A change decodes and encodes one chunk.
const MAX_CHUNK_LENGTH: usize = 192;
/// The first build sorts the items of accounts that differ only in this many low bits together.
const BUCKET_BITS: u32 = 12;
/// The first build packs those bits and an ID into 64. No chain can mint 2^52 items.
const ID_BITS: u32 = u64::BITS - BUCKET_BITS;

/// An owner and an item's ID.
pub(super) type OwnerKey = (AccountId, u64);

/// Chunks by their first key. None is empty.
#[derive(Default)]
pub(super) struct OwnerIndex(BTreeMap<OwnerKey, Box<[u8]>>);

impl FromIterator<OwnerKey> for OwnerIndex {
    fn from_iter<I: IntoIterator<Item = OwnerKey>>(keys: I) -> Self {
        let mut buckets = Vec::<Vec<u64>>::new();
        keys.into_iter().for_each(|(AccountId(owner), id)| {
            let bucket_index = (owner >> BUCKET_BITS) as usize;
            if bucket_index >= buckets.len() {
                buckets.resize_with(bucket_index + 1, Vec::new);
            }
            buckets[bucket_index].push(u64::from(owner) << ID_BITS | id);
        });
        let mut chunks = Vec::new();
        for (mut bucket, bucket_index) in buckets.into_iter().zip(0_u32..) {
            bucket.sort_unstable();
            let unpack_key = |&key: &u64| {
                let owner = AccountId(bucket_index << BUCKET_BITS | (key >> ID_BITS) as u32);
                (owner, key % (1 << ID_BITS))
            };
            chunks.extend(
                (bucket.chunks(MAX_CHUNK_LENGTH / 2))
                    .map(|keys| encode_chunk(&Vec::from_iter(keys.iter().map(unpack_key)))),
            );
        }
        Self(chunks.into_iter().collect())
    }
}

impl OwnerIndex {
    /// Returns the items from `start` of `owner`, ascending.
    pub fn iter_items(&self, owner: AccountId, start: u64) -> impl Iterator<Item = u64> {
        let first_key = self.find_chunk((owner, start)).unwrap_or((owner, start));
        (self.0.range(first_key..=(owner, u64::MAX)))
            .flat_map(|(&first_key, bytes)| decode_chunk(first_key, bytes))
            .filter_map(move |(account, id)| (account == owner && id >= start).then_some(id))
    }

    /// Adds `key` or removes it.
    pub fn set_presence(&mut self, key: OwnerKey, is_present: bool) {
        let first_key = self.find_chunk(key).or_else(|| self.0.keys().next().copied());
        let mut keys = self.take_chunk(first_key);
        match (keys.binary_search(&key), is_present) {
            (Err(index), true) => keys.insert(index, key),
            (Ok(index), false) => _ = keys.remove(index),
            _ => {}
        }
        if keys.len() < MAX_CHUNK_LENGTH / 4 {
            keys.extend(self.take_chunk(self.0.range(key..).next().map(|(&key, _)| key)));
        }
        let split_index = if keys.len() > MAX_CHUNK_LENGTH { keys.len() / 2 } else { 0 };
        let halves = <[_; 2]>::from(keys.split_at(split_index));
        self.0.extend(halves.into_iter().filter(|keys| !keys.is_empty()).map(encode_chunk));
    }

    /// Returns the first key of the last chunk that starts at or before `key`.
    fn find_chunk(&self, key: OwnerKey) -> Option<OwnerKey> {
        self.0.range(..=key).next_back().map(|(&key, _)| key)
    }

    fn take_chunk(&mut self, first_key: Option<OwnerKey>) -> Vec<OwnerKey> {
        let chunk = first_key.and_then(|key| self.0.remove_entry(&key));
        chunk.map_or_else(Vec::new, |(key, bytes)| decode_chunk(key, &bytes))
    }
}

/// An ID is relative to the previous one only if both have the same owner.
fn encode_chunk(keys: &[OwnerKey]) -> (OwnerKey, Box<[u8]>) {
    let differences = keys.iter().zip(&keys[1..]).map(|(previous, &(owner, id))| {
        (owner.0 - previous.0.0, if owner == previous.0 { id - previous.1 } else { id })
    });
    (keys[0], encode(&Vec::from_iter(differences)).as_slice().into())
}

fn decode_chunk(mut key: OwnerKey, bytes: &[u8]) -> Vec<OwnerKey> {
    let differences: Vec<(u32, u64)> = decode(bytes).expect("encode_chunk wrote the bytes");
    let keys = [(0, 0)].into_iter().chain(differences).map(|(owner_difference, id)| {
        key = (
            AccountId(key.0.0 + owner_difference),
            if owner_difference == 0 { key.1 + id } else { id },
        );
        key
    });
    keys.collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn equals_a_set_while_it_grows_and_shrinks() {
        let owners = [0, 1, 4095, 4096, 20_000_000].map(AccountId);
        let sample_key = |rng: &mut ChaCha8Rng| {
            (owners[rng.random_range(0..owners.len())], rng.random_range(0..400_u64).pow(5))
        };
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let mut expected = BTreeSet::from_iter((0..500).map(|_| sample_key(&mut rng)));
        let mut index = OwnerIndex::from_iter(expected.iter().rev().copied());
        for insertion_probability in [1.0, 0.5, 0.0, 0.0, 0.0, 0.9] {
            for _ in 0..5_000 {
                let (key, is_present) =
                    (sample_key(&mut rng), rng.random_bool(insertion_probability));
                _ = if is_present { expected.insert(key) } else { expected.remove(&key) };
                index.set_presence(key, is_present);
                let (owner, start) = sample_key(&mut rng);
                let ids = expected.range((owner, start)..=(owner, u64::MAX)).map(|key| key.1);
                assert!(index.iter_items(owner, start).eq(ids));
            }
            assert!(index.0.len() <= owners.len() + expected.len() / (MAX_CHUNK_LENGTH / 4));
        }
    }
}
