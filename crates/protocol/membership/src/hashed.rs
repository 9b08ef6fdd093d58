//! An immutable, shared value with its cached hash and encoded size.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{Region, ValidatorId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Group;
use crate::encoded_size::EncodedSize;

/// A value that [`Hashed`] can hold.
pub(crate) trait Digest: Serialize {
    fn compute_digest(&self) -> Hash {
        hash_value("dervanta/membership-part", self)
    }
}

impl Digest for [ValidatorId] {}
impl Digest for [Region] {}
impl Digest for [Complaint] {}
impl Digest for Group {}

impl Digest for Dealing {
    fn compute_digest(&self) -> Hash {
        self.compute_hash()
    }
}

/// A large part of the membership state, which is hashed once instead of in every block.
///
/// The hash is never serialized. Decoding recomputes it, so a snapshot cannot pair a forged value
/// with the genuine hash.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Hashed<T: ?Sized> {
    hash: Hash,
    size_bytes: usize,
    value: Arc<T>,
}

impl<T: Digest + ?Sized> Hashed<T> {
    pub fn new(value: impl Into<Arc<T>>) -> Self {
        let value = value.into();
        Self { hash: value.compute_digest(), size_bytes: get_encoded_size(&*value), value }
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }
}

impl<T: ?Sized> EncodedSize for Hashed<T> {
    fn count_encoded_bytes(&self) -> usize {
        self.size_bytes
    }
}

impl<T: ?Sized> Clone for Hashed<T> {
    fn clone(&self) -> Self {
        Self { hash: self.hash, size_bytes: self.size_bytes, value: Arc::clone(&self.value) }
    }
}

impl<T: ?Sized> Deref for Hashed<T> {
    type Target = Arc<T>;

    fn deref(&self) -> &Arc<T> {
        &self.value
    }
}

impl<T: Serialize + ?Sized> Serialize for Hashed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.value.serialize(serializer)
    }
}

impl<'de, T: Digest + ?Sized> Deserialize<'de> for Hashed<T>
where
    Arc<T>: Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Arc::<T>::deserialize(deserializer).map(Self::new)
    }
}
