//! Identifies the bytes of an entry, which its ID does not, because that excludes the signatures.
//!
//! A node verifies only the signatures of its shard, so a verified batch can hold a corrupted copy.

use std::hash::{DefaultHasher, Hasher};

use dervanta_crypto::Hash;
use dervanta_types::TransactionId;
use dervanta_types::encoding::hash_value;

/// The first half of a transaction's ID, combined with a keyed hash of its signatures. Finding
/// another transaction with it takes 2^128 hashes, and other signatures match with probability 2^-64.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Fingerprint([u8; 16]);

/// A hasher that has absorbed a secret. No fingerprint leaves the node, so no peer can search for a
/// collision.
pub(super) struct FingerprintKey(DefaultHasher);

impl FingerprintKey {
    pub fn new(seed: &Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(&hash_value("dervanta/fingerprint-key", seed).0);
        Self(hasher)
    }

    pub fn compute_fingerprint<'a>(
        &self,
        id: &TransactionId,
        signatures: impl IntoIterator<Item = &'a [u8; 64]>,
    ) -> Fingerprint {
        let mut hasher = self.0.clone();
        signatures.into_iter().for_each(|signature| hasher.write(signature));
        let id_prefix = u128::from_le_bytes(*id.0.first_chunk().expect("an ID has 32 bytes"));
        Fingerprint((id_prefix ^ u128::from(hasher.finish())).to_le_bytes())
    }
}
