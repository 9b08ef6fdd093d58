//! The IDs that a block retires, of which there can be millions.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::TransactionId;

/// An entry of the replay set: an ID, and the little-endian distance from its block to its expiry.
pub type ReplayEntry = [u8; 36];

/// A list of IDs, with the encoding of a `Vec`. After execution it shares the memory of the parent
/// state's replay set, which a node keeps for proven reads.
#[derive(Debug, Clone, Deserialize)]
#[serde(from = "Vec<TransactionId>")]
pub enum RetiredIds {
    /// The IDs themselves.
    Owned(Vec<TransactionId>),
    /// The IDs of some entries.
    Shared {
        /// The entries.
        runs: Vec<Arc<Vec<ReplayEntry>>>,
        /// For each ID, `entry_index * runs.len() + run_index`.
        locations: Vec<u32>,
    },
}

impl RetiredIds {
    /// Returns the length of the list.
    pub fn count_ids(&self) -> usize {
        match self {
            Self::Owned(ids) => ids.len(),
            Self::Shared { locations, .. } => locations.len(),
        }
    }

    /// Returns the IDs in order.
    pub fn iter_ids(&self) -> impl ExactSizeIterator<Item = TransactionId> {
        (0..self.count_ids()).map(|index| self.get_id(index))
    }

    /// Returns a copy of the IDs at `indices`, or `None` if those exceed the list.
    pub fn read_ids(&self, indices: Range<usize>) -> Option<Vec<TransactionId>> {
        (indices.end <= self.count_ids()).then(|| indices.map(|index| self.get_id(index)).collect())
    }

    fn get_id(&self, index: usize) -> TransactionId {
        match self {
            Self::Owned(ids) => ids[index],
            Self::Shared { runs, locations } => {
                let location = locations[index] as usize;
                let [id @ .., _, _, _, _] = runs[location % runs.len()][location / runs.len()];
                TransactionId(id)
            }
        }
    }
}

impl Default for RetiredIds {
    fn default() -> Self {
        Self::Owned(Vec::new())
    }
}

impl From<Vec<TransactionId>> for RetiredIds {
    fn from(ids: Vec<TransactionId>) -> Self {
        Self::Owned(ids)
    }
}

impl PartialEq for RetiredIds {
    fn eq(&self, other: &Self) -> bool {
        self.iter_ids().eq(other.iter_ids())
    }
}

impl Eq for RetiredIds {}

impl Serialize for RetiredIds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter_ids())
    }
}
