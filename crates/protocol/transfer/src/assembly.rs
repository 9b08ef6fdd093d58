//! Collects the batches of one block whose header is final.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use dervanta_types::*;

use crate::message::{BlockOutline, split_into_parts};

pub(crate) struct Assembly {
    outline: BlockOutline,
    references: Vec<BatchReference>,
    missing_parts: BTreeMap<u16, Range<usize>>,
    batches: Vec<Option<Arc<Batch>>>,
    lane_batches: Vec<Option<Arc<LaneBatch>>>,
}

impl Assembly {
    /// Starts with the batches that `find_batch` holds. Returns `None` unless the header commits to
    /// the lane headers.
    pub fn new(
        outline: BlockOutline,
        find_batch: impl Fn(&LaneBatchHeader) -> Option<Arc<LaneBatch>>,
    ) -> Option<Self> {
        if !has_committed_lane_headers(&outline) {
            return None;
        }
        let references = outline.list_references();
        let batches = vec![None; outline.header.batches.len()];
        let lane_batches =
            Vec::from_iter(outline.lane_headers.iter().map(|(header, _)| find_batch(header)));
        let is_held = |index: usize| {
            index.checked_sub(batches.len()).is_some_and(|index| lane_batches[index].is_some())
        };
        let parts = (0..).zip(split_into_parts(&references));
        let missing_parts = parts.filter(|(_, indices)| !indices.clone().all(is_held)).collect();
        Some(Self { outline, references, missing_parts, batches, lane_batches })
    }

    pub fn get_body_bytes(&self) -> u64 {
        self.outline.header.sum_body_bytes()
    }

    pub fn iter_missing_parts(&self) -> impl Iterator<Item = u16> {
        self.missing_parts.keys().copied()
    }

    pub fn is_complete(&self) -> bool {
        self.missing_parts.is_empty()
    }

    /// Stores a missing part. Returns `false` if `bytes` are not that part.
    pub fn add_part(&mut self, part_index: u16, mut bytes: &[u8]) -> bool {
        let Some(indices) = self.missing_parts.get(&part_index).cloned() else { return true };
        let payloads = self.references[indices.clone()].iter().map(|reference| {
            let payload =
                Batch::from_bytes(bytes.split_off(..reference.size_bytes as usize)?).ok()?;
            payload.is_named_by(reference).then_some(payload)
        });
        let Some(payloads) = payloads.collect::<Option<Vec<_>>>().filter(|_| bytes.is_empty())
        else {
            return false;
        };
        for (index, payload) in indices.zip(payloads) {
            match index.checked_sub(self.batches.len()) {
                None => self.batches[index] = Some(Arc::new(payload)),
                Some(index) => {
                    let (header, signature) = self.outline.lane_headers[index];
                    let batch = LaneBatch { header, signature, payload };
                    self.lane_batches[index].get_or_insert(Arc::new(batch));
                }
            }
        }
        self.missing_parts.remove(&part_index);
        true
    }

    /// Returns the block if it is complete.
    pub fn into_block(self) -> Option<FinalBlock> {
        let block = Block {
            header: self.outline.header,
            batches: Option::from_iter(self.batches)?,
            lane_batches: Option::from_iter(self.lane_batches)?,
        };
        Some(FinalBlock { block, certificate: self.outline.certificate })
    }
}

fn has_committed_lane_headers(outline: &BlockOutline) -> bool {
    let mut batches = (outline.lane_headers.iter()).map(|&(header, signature)| LaneBatch {
        header,
        signature,
        payload: Batch::default(),
    });
    let has_segments = outline.header.lanes.iter().all(|segment| {
        let chain = batches.by_ref().take(segment.batch_count as usize).map(Arc::new);
        LaneSegment::from_batches(&Vec::from_iter(chain)) == Some(*segment)
    });
    has_segments && batches.next().is_none()
}
