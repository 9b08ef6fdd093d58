//! Verifies by hashes the records that this node stored under an earlier release.
//!
//! The node computed their results and history records itself, but from blocks that may be forged.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::{BlockId, BlockResults, FinalBlock, Height, HistoryBlock, HistoryRecord};

use super::BlockArchive;

/// What the verified chain is known to have at one height.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Link {
    pub block_id: Option<BlockId>,
    pub history_root: Option<MerkleRoot>,
}

/// The records of one height.
#[derive(Default)]
pub(crate) struct HeightRecords {
    pub block: Option<FinalBlock>,
    pub results: Option<BlockResults>,
    pub history_record: Option<HistoryRecord>,
}

impl HeightRecords {
    pub fn read_from(archive: &impl BlockArchive, height: Height) -> Self {
        Self {
            block: archive.read_block(height),
            results: archive.read_results(height),
            history_record: archive.read_history_record(height),
        }
    }

    /// Returns whether each record is present, in the order of `BlockLogs::list_logs`.
    pub fn list_presence(&self) -> [bool; 3] {
        [self.block.is_some(), self.results.is_some(), self.history_record.is_some()]
    }

    /// Drops the records that `link` does not verify.
    pub fn retain_linked(&mut self, link: Link) {
        self.history_record.take_if(|record| match link.history_root {
            Some(root) => record.compute_root() != root,
            None => link.block_id.is_none() || get_recorded_id(record) != link.block_id,
        });
        let block_id = link.block_id.or(self.history_record.as_ref().and_then(get_recorded_id));
        let other_block = self.block.take_if(|FinalBlock { block, .. }| {
            Some(block.header.compute_id()) != block_id || !block.is_body_consistent()
        });
        self.results.take_if(|results| match &self.history_record {
            _ if other_block.is_some() => true,
            Some(record) => results.build_receipt_tree().get_root() != record.entry.receipt_root,
            None => self.block.is_none(),
        });
    }

    /// Returns what these records say about their own height.
    pub fn compute_link(&self) -> Link {
        let record = self.history_record.as_ref();
        let block_id = self.block.as_ref().map(|block| block.block.header.compute_id());
        Link {
            block_id: block_id.or(record.and_then(get_recorded_id)),
            history_root: record.map(HistoryRecord::compute_root),
        }
    }

    /// Returns what these records say about the previous height.
    pub fn compute_parent_link(&self) -> Link {
        Link {
            block_id: self.block.as_ref().map(|block| block.block.header.parent_id),
            history_root: self.history_record.as_ref().map(|record| record.frontier.get_root()),
        }
    }
}

/// The history holds no block IDs of protocol version 1.
pub(crate) fn get_recorded_id(record: &HistoryRecord) -> Option<BlockId> {
    let HistoryBlock::Recorded(block) = record.entry.block else { return None };
    Some(block.block_id)
}
