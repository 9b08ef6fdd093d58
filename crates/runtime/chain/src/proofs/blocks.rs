//! Reads of final blocks, beacons and history entries: from memory if they are recent, else from the disk.

use dervanta_api::{Access, HistorySource, ReadResult, TicketProofQuery};
use dervanta_crypto::BlsSignature;
use dervanta_types::api::*;
use dervanta_types::*;

use super::ProofService;
use crate::HistoryReader;
use crate::head::check_finality;
use crate::store::encode_block;

impl HistorySource for ProofService {
    fn read_history_entry(
        &self,
        height: Height,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<LeafProof<HistoryEntry>>> {
        self.prove_history(height, root_height, access)
    }

    fn read_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>> {
        self.prove_finished_draw(id, root_height, access)
    }

    fn read_ticket_proof(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        query: TicketProofQuery,
    ) -> ReadResult<HistoryResponse<TicketProof>> {
        self.prove_account_tickets(id, root_height, query)
    }

    fn read_beacon(&self, height: Height, access: Access) -> ReadResult<BeaconResponse> {
        self.load_beacon_response(height, access)
    }

    fn read_block(&self, height: Height, access: Access) -> ReadResult<BlockResponse> {
        check_finality(height, self.head.get_visible_height())?;
        self.load_block_response(height, access)
    }

    fn read_block_body(&self, height: Height, access: Access) -> ReadResult<Vec<u8>> {
        check_finality(height, self.head.get_visible_height())?;
        let record =
            self.stored.load_block_record(height, access, || self.stored.read_final_block(height));
        let record = record.and_then(|record| self.require_certificate(height, record));
        self.stored.complete_read(record, access, |published| {
            Some(encode_block(&published.read_final_block(height)?))
        })
    }

    fn read_draw_events(
        &self,
        height: Height,
        offset: usize,
        max_entry_count: usize,
        access: Access,
    ) -> ReadResult<DrawEventPage> {
        self.load_draw_events(height, offset, max_entry_count, access)
    }
}

impl ProofService {
    /// Refuses the encoded block `record` of `height` if it has a placeholder certificate.
    fn require_certificate(&self, height: Height, record: Vec<u8>) -> ReadResult<Vec<u8>> {
        let is_placeholder = |FinalBlock { block, certificate }| {
            certificate == Certificate::create_placeholder(&block.header)
        };
        // A stored child has replaced the placeholder, so most reads decode nothing.
        if self.stored.store.logs.blocks.is_intact(height.get_next().0)
            || !encoding::decode_versioned(&record).is_ok_and(is_placeholder)
        {
            return Ok(record);
        }
        let message = format!(
            "this node lacks the commit certificate of block {height}, which the next block holds; \
             use another node"
        );
        Err(self.head.create_error(ErrorCode::Unavailable, message).into())
    }

    pub(crate) fn load_block_response(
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
        if let Some((response, _)) = self.head.read_state().recent.get_description(height) {
            return Ok(response.clone());
        }
        let block = self.load_block(height, access)?;
        let mut response = self.head.read_state().describe_block(&block);
        if response.fee_recipient.is_none() {
            response.fee_recipient = Some(self.find_fee_recipient(&block.header, access)?);
        }
        Ok(response)
    }

    pub(crate) fn load_beacon_response(
        &self,
        height: Height,
        access: Access,
    ) -> ReadResult<BeaconResponse> {
        {
            let state = self.head.read_state();
            if let Some((_, response)) = state.recent.get_description(height) {
                return Ok(response.clone());
            }
            if height == state.tip.height.get_next()
                && let Some(beacon) = self.head.get_beacon_after(state.tip.height)
            {
                return Ok(state.describe_next_beacon(beacon));
            }
        }
        let reader = self.stored.open_history(access);
        let (beacon, _) = self.load_beacon(&reader, height, access)?;
        let parent_height = height.get_previous().unwrap_or_default();
        let parent =
            (parent_height > Height(0)).then(|| self.load_beacon(&reader, parent_height, access));
        let (previous_beacon, recorded_group) = parent.transpose()?.unzip();
        let group = match recorded_group.flatten() {
            Some(group) => group,
            None => {
                let parent = (parent_height, previous_beacon.as_ref());
                self.unrecorded_groups.select_group(&self.head, &reader, parent, access)?
            }
        };
        Ok(self.head.read_state().describe_beacon(height, beacon, previous_beacon.as_ref(), group))
    }

    /// Proves the entry of `height` under the root of `root_height`, or else of the newest certified
    /// state.
    pub(crate) fn prove_history(
        &self,
        height: Height,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<LeafProof<HistoryEntry>>> {
        if root_height.is_none() {
            check_finality(height, self.head.get_visible_height())?;
        }
        let state = self
            .head
            .get_newest_certified_state()
            .filter(|state| root_height.is_none() && state.get_height() >= height);
        let reader = self.stored.open_history(access);
        reader.load_record(height)?;
        let root_height =
            root_height.or(state.map(|state| state.get_height())).ok_or_else(|| {
                let message = format!("no state certificate from height {height} has arrived");
                self.head.create_error(ErrorCode::Unavailable, message)
            })?;
        let (root, proof) =
            (reader.load_root(root_height)?, reader.prove_entry(height, root_height)?);
        Ok(HistoryResponse { height: self.head.get_visible_height(), state, root, proof })
    }

    /// Returns the header of `height`, which genesis lacks. It needs no fee recipient.
    pub(super) fn load_header(&self, height: Height, access: Access) -> ReadResult<Option<Header>> {
        if let Some((response, _)) = self.head.read_state().recent.get_description(height) {
            return Ok(response.header.clone());
        }
        let block = (height > Height(0)).then(|| self.load_block(height, access)).transpose()?;
        Ok(block.map(|block| Header::clone(&block.header)))
    }

    fn load_block(&self, height: Height, access: Access) -> ReadResult<Block> {
        let block = self.stored.load_block_record(height, access, || {
            Some(self.stored.load_final_block(height)?.block)
        });
        self.stored.complete_read(block, access, |published| published.read_block(height))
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
        Ok((self.load_block(height, access)?.header.beacon, None))
    }
}
