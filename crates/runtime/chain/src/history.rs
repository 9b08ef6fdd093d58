//! Reads of final blocks, beacons and results: from memory if they are recent, else from the disk.

use std::sync::Arc;

use dervanta_api::{Access, ReadResult};
use dervanta_crypto::BlsSignature;
use dervanta_storage::HeightLog;
use dervanta_types::api::*;
use dervanta_types::*;

use super::history_proofs::check_finality;
use super::recent::{IndexedResults, RecentBlocks};
use super::{Chain, HistoryReader};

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
        let block = self.load_block(height, access)?.block;
        let mut response = self.read_state().describe_block(&block);
        if response.fee_recipient.is_none() {
            response.fee_recipient = Some(self.find_fee_recipient(&block.header, access)?);
        }
        Ok(response)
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
                && let Some(beacon) = self.head.lock().get_beacon_after(state.tip.height)
            {
                return Ok(state.describe_next_beacon(beacon));
            }
        }
        let reader = self.open_history(access);
        let (beacon, _) = self.load_beacon(&reader, height, access)?;
        let parent_height = height.get_previous().unwrap_or_default();
        let parent =
            (parent_height > Height(0)).then(|| self.load_beacon(&reader, parent_height, access));
        let (previous_beacon, recorded_group) = parent.transpose()?.unzip();
        let group = match recorded_group.flatten() {
            Some(group) => group,
            None => {
                // The parent's beacon selects among the groups that were active before its block.
                let height = parent_height.get_previous().unwrap_or_default();
                let keys = self.list_version1_keys(&reader, height, access)?;
                let randomness =
                    compute_randomness(&self.genesis.chain_id, previous_beacon.as_ref());
                keys[select_group_index(&randomness, keys.len())]
            }
        };
        Ok(self.read_state().describe_beacon(height, beacon, previous_beacon.as_ref(), group))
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
        check_finality(height, self.get_height())?;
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
        if let Some(results) =
            recent.get_results(height).cloned().or_else(|| recent.get_loaded_results(height))
        {
            if results.has_stored_ids() {
                access.require_disk()?;
            }
            return Ok(Some(results));
        }
        access.require_disk()?;
        let results = self.store.read_indexed_results(height).map(Arc::new);
        Ok(results.inspect(|results| recent.retain_loaded_results(results)))
    }

    /// Returns whether the record of a final `height` is older than all that the node retains.
    pub(super) fn is_pruned(&self, log: &HeightLog, height: Height) -> bool {
        height < self.get_oldest_height()
            && !log.get_range().is_some_and(|range| range.contains(&height.0))
    }

    /// Explains why `log` did not yield its record of a final `height`.
    pub(super) fn create_absence_error(
        &self,
        log: &HeightLog,
        record_name: &str,
        height: Height,
    ) -> ApiError {
        if self.is_pruned(log, height) {
            return self.create_pruned_error(record_name, height);
        }
        let cause = self.store.unlinked.filter_height(height).map_or("unverified", |_| "damaged");
        let message = format!(
            "the {record_name} of height {height} is {cause} at this node; use another node"
        );
        self.create_error(ErrorCode::Unavailable, message)
    }

    pub(super) fn create_pruned_error(&self, record_name: &str, height: Height) -> ApiError {
        let cause = "is not retained by this node; use an archive node";
        self.create_error(
            ErrorCode::Pruned,
            format!("the {record_name} of height {height} {cause}"),
        )
    }

    fn load_block(&self, height: Height, access: Access) -> ReadResult<FinalBlock> {
        self.load_block_record(height, access, || self.store.read_block(height))
    }

    /// Returns the beacon of `height`, and the group that it selects if the history records that.
    fn load_beacon(
        &self,
        reader: &HistoryReader,
        height: Height,
        access: Access,
    ) -> ReadResult<(BlsSignature, Option<GroupKey>)> {
        if !reader.awaits_migration()
            && let HistoryBlock::Recorded(block) = reader.load_record(height)?.entry.block
        {
            return Ok((block.beacon, Some(block.group)));
        }
        Ok((self.load_block(height, access)?.block.header.beacon, None))
    }
}
