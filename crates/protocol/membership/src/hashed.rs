//! An immutable, shared value with its cached hash.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_types::encoding::hash_value;
use dervanta_types::{Region, ValidatorId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Group;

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
    value: Arc<T>,
}

impl<T: Digest + ?Sized> Hashed<T> {
    pub fn new(value: impl Into<Arc<T>>) -> Self {
        let value = value.into();
        Self { hash: value.compute_digest(), value }
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }
}

impl<T: ?Sized> Clone for Hashed<T> {
    fn clone(&self) -> Self {
        Self { hash: self.hash, value: Arc::clone(&self.value) }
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
