//! Links snapshots to a trust anchor, so that their ranges need not wait for the previous ones.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_history_store::RecordKind;
use dervanta_sync::{HistoryLeaf, prove_record};
use dervanta_types::{BlockId, FinalBlock, Height, HistoryBlock, HistoryRecord};
use rayon::prelude::*;

use crate::error::{HistoryError, Result, check_condition};
use crate::records::read_record;
use crate::states::load_snapshot;
use crate::{HistoryVerifier, TrustAnchor};

pub(crate) const UNTRUSTED_HISTORY: &str = "the history up to it differs from the trusted one";
/// Number of headers that are read concurrently.
const HEADER_BATCH_LENGTH: u64 = 64;

/// A history root that an anchor authenticates.
pub(crate) struct TrustedHistory {
    root: MerkleRoot,
    /// The ID of the block after the last height under `root`.
    next_block_id: Option<BlockId>,
}

impl HistoryVerifier<'_> {
    /// Returns what the highest anchor proves of the snapshots at which `ranges` start, if any.
    pub(crate) fn find_trusted_history(
        &self,
        ranges: &[(Height, Height)],
    ) -> Result<Option<TrustedHistory>> {
        let find_start = |anchor: &TrustAnchor| {
            let height = anchor.get_height();
            let range = ranges.iter().find(|(start, end)| *start < height && height <= *end)?;
            (range.0 > Height(0)).then_some(range.0)
        };
        let anchors = self.anchors.iter().filter_map(|anchor| Some((anchor, find_start(anchor)?)));
        let Some((anchor, start_height)) = anchors.max_by_key(|(anchor, _)| anchor.get_height())
        else {
            return Ok(None);
        };
        let height = anchor.get_height();
        let read_root = || self.require_history_record(height).map(|record| record.compute_root());
        let (root, is_trusted, next_block_id) = match anchor {
            TrustAnchor::Checkpoint(checkpoint) => {
                let root = read_root()?;
                (root, checkpoint.has_history_root(&self.store.get_chain_id(), &root), None)
            }
            TrustAnchor::Relaunch(chain) => (chain.history, read_root()? == chain.history, None),
            TrustAnchor::Block(_, block_id) => {
                let next_id =
                    self.follow_parent_ids((height, *block_id), start_height.get_next())?;
                let (state, described_id) = load_snapshot(self.store, start_height)?;
                (state.history.get_root(), described_id == next_id, Some(next_id))
            }
        };
        check_condition(is_trusted, height, UNTRUSTED_HISTORY)?;
        Ok(Some(TrustedHistory { root, next_block_id }))
    }

    /// Fails unless `history` shows that the block after the snapshot of `height` has `block_id`.
    pub(crate) fn prove_snapshot(
        &self,
        history: Option<&TrustedHistory>,
        height: Height,
        block_id: BlockId,
    ) -> Result<()> {
        let proven_id = match history {
            Some(TrustedHistory { root, .. }) if height.0 < root.leaf_count => {
                self.prove_block_id(root, height.get_next())?
            }
            Some(history) if height.0 == history.root.leaf_count => history.next_block_id,
            _ => None,
        };
        let cause = "the history records do not link its snapshot to the trusted height";
        check_condition(proven_id == Some(block_id), height, cause)
    }

    fn prove_block_id(&self, root: &MerkleRoot, height: Height) -> Result<Option<BlockId>> {
        let (record, mut read_error) = (self.require_history_record(height)?, None);
        let load_leaf = |height| {
            let record =
                self.require_history_record(height).map_err(|error| read_error = Some(error));
            record.ok().map(|record| HistoryLeaf::from(&record))
        };
        let proof = prove_record(&record, Height(root.leaf_count), load_leaf);
        read_error.map_or(Ok(()), Err)?;
        Ok(match proof.filter(|proof| proof.is_under_root(root)).map(|proof| proof.leaf.block) {
            Some(HistoryBlock::Recorded(block)) => Some(block.block_id),
            _ => None,
        })
    }

    /// Returns the ID of the ancestor at `min_height` of a trusted block.
    fn follow_parent_ids(
        &self,
        (Height(mut height), mut block_id): (Height, BlockId),
        Height(min_height): Height,
    ) -> Result<BlockId> {
        while height > min_height {
            let heights =
                height.saturating_sub(HEADER_BATCH_LENGTH).max(min_height) + 1..height + 1;
            let read_header = |height| {
                let block: Option<FinalBlock> =
                    read_record(self.store, Height(height), RecordKind::Block)?;
                (block.map(|block| block.block.header)).ok_or_else(|| {
                    HistoryError::report_absence(Height(height), "the store lacks its block")
                })
            };
            let headers = heights.into_par_iter().map(read_header).collect::<Result<Vec<_>>>()?;
            for header in headers.into_iter().rev() {
                let is_trusted = header.compute_id() == block_id;
                check_condition(is_trusted, Height(height), UNTRUSTED_HISTORY)?;
                (height, block_id) = (height - 1, header.parent_id);
            }
        }
        Ok(block_id)
    }

    fn require_history_record(&self, height: Height) -> Result<HistoryRecord> {
        read_record(self.store, height, RecordKind::HistoryRecord)?
            .filter(|record: &HistoryRecord| record.get_height() == height)
            .ok_or_else(|| {
                HistoryError::report_absence(height, "the store lacks its history record")
            })
    }
}
