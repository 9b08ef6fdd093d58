//! The accumulator of everything that was ever final.

use std::collections::VecDeque;
use std::sync::Arc;

use dervanta_crypto::BlsSignature;
use dervanta_crypto::merkle::{MerkleFrontier, MerkleRoot};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{Versioned, deserialize_bounded_list};
use crate::{BlockId, GroupId, GroupKey, Height, LeafProof, hash_leaf_value};

/// Number of newest entries that the state holds.
pub const HISTORY_WINDOW_LENGTH: usize = 32;

/// The identity of a final block, and the group that its beacon selects.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockRecord {
    /// ID of the block.
    pub block_id: BlockId,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// Beacon of the height.
    pub beacon: BlsSignature,
    /// The group of the height, which signs its state and the next beacon.
    pub group: GroupKey,
    /// Number of groups among which the beacon selected `group`.
    pub active_group_count: u32,
}

/// How a [`HistoryEntry`] commits to its block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryBlock {
    /// Directly.
    Recorded(BlockRecord),
    /// By the parent IDs from the recorded block of this height, the last of protocol version 1.
    /// That version's state held no block IDs.
    AncestorOf(Height),
}

/// The leaf of the history tree. Height `h` has index `h - 1`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    /// The block and its beacon.
    pub block: HistoryBlock,
    /// Root over [`BlockResults::receipts`](crate::BlockResults::receipts).
    pub receipt_root: MerkleRoot,
    /// Root over [`BlockResults::retired_ids`](crate::BlockResults::retired_ids).
    pub retired_root: MerkleRoot,
    /// Root over the [`DrawRecord`](crate::DrawRecord)s of the draws that finished in the block.
    pub draw_root: MerkleRoot,
    /// Keys of the groups that the block activated, ascending by ID.
    pub activated_keys: Vec<GroupKey>,
    /// The groups that the block retired, ascending.
    pub retired_groups: Vec<GroupId>,
}

/// An entry with the frontier of all earlier ones: the record of the history log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRecord {
    /// The frontier before `entry`.
    pub frontier: MerkleFrontier,
    /// The entry.
    pub entry: HistoryEntry,
}

impl Versioned for HistoryRecord {
    const FORMAT_VERSION: u8 = 2;
}

impl HistoryRecord {
    /// Returns the height of the entry.
    pub fn get_height(&self) -> Height {
        Height(self.frontier.get_leaf_count()).get_next()
    }

    /// Returns the history root of the state at [`Self::get_height`].
    pub fn compute_root(&self) -> MerkleRoot {
        let mut frontier = self.frontier.clone();
        frontier.append_leaf(hash_leaf_value(&self.entry));
        frontier.get_root()
    }
}

/// Proves the entry of `height` under the history root of `root_height`.
///
/// It loads a logarithmic number of records, all between those two heights.
pub fn prove_history_entry(
    height: Height,
    root_height: Height,
    load_record: impl Fn(Height) -> Option<Arc<HistoryRecord>>,
) -> Option<LeafProof<HistoryEntry>> {
    let path = MerkleFrontier::prove_leaf(height.get_previous()?.0, root_height.0, |index| {
        let record = load_record(Height(index).get_next())?;
        Some((record.frontier.clone(), hash_leaf_value(&record.entry)))
    })?;
    Some(LeafProof { leaf: load_record(height)?.entry.clone(), path })
}

/// The part of the history tree that the state holds. Its size does not depend on the height.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedHistory", into = "EncodedHistory")]
pub struct History {
    frontier: MerkleFrontier,
    /// The newest [`HISTORY_WINDOW_LENGTH`] records, ascending.
    records: Arc<VecDeque<Arc<HistoryRecord>>>,
}

impl History {
    /// Returns the root over the entries of all heights.
    pub fn get_root(&self) -> MerkleRoot {
        self.frontier.get_root()
    }

    /// Appends the `entry` of the next height, and returns its record.
    pub fn append_entry(&mut self, entry: HistoryEntry) -> Arc<HistoryRecord> {
        let record = Arc::new(HistoryRecord { frontier: self.frontier.clone(), entry });
        self.frontier.append_leaf(hash_leaf_value(&record.entry));
        let records = Arc::make_mut(&mut self.records);
        if records.len() == HISTORY_WINDOW_LENGTH {
            records.pop_front();
        }
        records.push_back(record.clone());
        record
    }

    /// Returns the record of `height`, if it is in the window.
    pub fn get_record(&self, height: Height) -> Option<&Arc<HistoryRecord>> {
        let index = height.0.checked_sub(self.records.front()?.get_height().0)?;
        self.records.get(usize::try_from(index).ok()?)
    }

    /// Returns the records of the window, ascending.
    pub fn iter_records(&self) -> impl Iterator<Item = &Arc<HistoryRecord>> {
        self.records.iter()
    }
}

/// Holds nothing that the root does not authenticate, so decoding recomputes the other frontiers.
#[derive(Serialize, Deserialize)]
struct EncodedHistory {
    first_frontier: MerkleFrontier,
    #[serde(deserialize_with = "deserialize_bounded_list::<HISTORY_WINDOW_LENGTH, _, _>")]
    entries: Vec<HistoryEntry>,
}

impl From<History> for EncodedHistory {
    fn from(History { frontier, records }: History) -> Self {
        Self {
            first_frontier: records.front().map_or(frontier, |record| record.frontier.clone()),
            entries: records.iter().map(|record| record.entry.clone()).collect(),
        }
    }
}

impl TryFrom<EncodedHistory> for History {
    type Error = &'static str;

    fn try_from(encoded: EncodedHistory) -> Result<Self, Self::Error> {
        let EncodedHistory { first_frontier, entries } = encoded;
        if first_frontier.get_leaf_count() > 0 && entries.len() < HISTORY_WINDOW_LENGTH {
            return Err("the history has fewer entries than HISTORY_WINDOW_LENGTH");
        }
        let mut history = Self { frontier: first_frontier, records: Arc::default() };
        for entry in entries {
            history.append_entry(entry);
        }
        Ok(history)
    }
}
