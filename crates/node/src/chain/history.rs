//! Reads of final blocks, beacons and results: from memory if they are recent, else from the disk.

use std::sync::Arc;

use dervanta_api::{Access, ReadResult};
use dervanta_crypto::BlsSignature;
use dervanta_storage::HeightLog;
use dervanta_types::api::*;
use dervanta_types::*;

use super::Chain;
use super::recent::{IndexedResults, RecentBlocks};

impl Chain {
    pub(super) fn load_block_response(
        &self,
        height: Height,
        access: Access,
    ) -> ReadResult<BlockResponse> {
        if height == Height(0) {
            return Ok(BlockResponse {
                height,
                block_id: BlockId(self.genesis.chain_id.0),
                parent_id: BlockId([0; 32]),
                timestamp_ms: self.genesis.header.timestamp_ms,
                transaction_count: 0,
                fee_recipient: None,
                header: None,
            });
        }
        if let Some((response, _)) = self.read_state().recent.get_description(height) {
            return Ok(response.clone());
        }
        let block = self.load_block(height, access)?;
        Ok(self.read_state().describe_block(&block.block))
    }

    pub(super) fn load_beacon_response(
        &self,
        height: Height,
        access: Access,
    ) -> ReadResult<BeaconResponse> {
        {
            let state = self.read_state();
            if let Some((_, response)) = state.recent.get_description(height) {
                return Ok(response.clone());
            }
            if height == state.tip.height.get_next()
                && let Some(beacon) = self.head.lock().get_next_beacon()
            {
                return Ok(state.describe_next_beacon(beacon));
            }
        }
        let beacon = self.load_beacon(height, access)?;
        let previous_height = height.get_previous().filter(|&height| height > Height(0));
        let previous_beacon = previous_height.map(|height| self.load_beacon(height, access));
        let previous_beacon = previous_beacon.transpose()?;
        Ok(self.read_state().describe_past_beacon(height, beacon, previous_beacon.as_ref()))
    }

    /// Applies `read` to the block log, and explains why it found no block at `height`.
    pub(super) fn load_block_record<T>(
        &self,
        height: Height,
        access: Access,
        read: impl FnOnce() -> Option<T>,
    ) -> ReadResult<T> {
        if height == Height(0) {
            let message = "height 0 has no beacon signature and no body; see /v1/genesis";
            return Err(self.create_error(ErrorCode::NotFound, message.into()).into());
        }
        if height > self.get_height() {
            let message = format!("height {height} is not final at this node");
            return Err(self.create_error(ErrorCode::NotFinal, message).into());
        }
        access.require_disk()?;
        read().ok_or_else(|| self.create_absence_error(&self.store.blocks, "block", height).into())
    }

    /// Returns the results of a final `height`, or `None` if they are pruned or damaged.
    pub(super) fn load_results(
        &self,
        recent: &RecentBlocks,
        height: Height,
        access: Access,
    ) -> ReadResult<Option<Arc<IndexedResults>>> {
        if let Some(results) = recent.get_results(height) {
            return Ok(Some(results.clone()));
        }
        access.require_disk()?;
        Ok(self.store.read_results(height).map(|results| Arc::new(results.into())))
    }

    /// Explains why `log` did not yield its record of a final `height`.
    pub(super) fn create_absence_error(
        &self,
        log: &HeightLog,
        record_name: &str,
        height: Height,
    ) -> ApiError {
        let (code, cause) = if log.get_range().is_some_and(|range| range.contains(&height.0)) {
            (ErrorCode::Unavailable, "is damaged at this node; use another node")
        } else {
            (ErrorCode::Pruned, "is not retained by this node; use an archive node")
        };
        self.create_error(code, format!("the {record_name} of height {height} {cause}"))
    }

    fn load_block(&self, height: Height, access: Access) -> ReadResult<FinalBlock> {
        self.load_block_record(height, access, || self.store.read_block(height))
    }

    fn load_beacon(&self, height: Height, access: Access) -> ReadResult<BlsSignature> {
        Ok(self.load_block(height, access)?.block.header.beacon)
    }
}
