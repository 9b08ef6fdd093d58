//! The state after the newest final block, with the node's index of recent blocks.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_crypto::BlsSignature;
use dervanta_ledger::TraceEvent;
use dervanta_membership::Event;
use dervanta_state::{BlockOutput, Rules, State, Tip};
use dervanta_types::api::{ApiError, BeaconResponse, BlockResponse, ErrorCode};
use dervanta_types::*;

use super::certified_states::CertifiedStates;
use super::recent::{IndexedResults, RecentBlocks};

/// What executing a final block produced besides the new state.
#[derive(Debug, Clone)]
pub struct AppliedBlock {
    /// Receipts, retired IDs and settled draws.
    pub results: Arc<BlockResults>,
    /// The changes of validators and groups, in order.
    pub events: Vec<Event>,
    /// The records that the block appended to the history.
    pub history_records: Vec<Arc<HistoryRecord>>,
    /// The effects, if they were recorded and the index has not taken them.
    pub(super) trace: Option<Vec<TraceEvent>>,
}

/// The replicated [`State`], to which it dereferences, and the local data about its newest blocks.
#[derive(Clone)]
pub struct ChainState {
    pub(super) replicated: State,
    /// Shared, so that a long search does not keep an old ledger in memory.
    pub(super) recent: Arc<RecentBlocks>,
    /// The newest states whose certificates executed headers carried.
    pub(super) certified_ancestors: CertifiedStates,
}

impl From<State> for ChainState {
    fn from(replicated: State) -> Self {
        Self { replicated, recent: Arc::default(), certified_ancestors: CertifiedStates::default() }
    }
}

impl Deref for ChainState {
    type Target = State;

    fn deref(&self) -> &State {
        &self.replicated
    }
}

impl ChainState {
    /// Executes a block that has passed [`State::check_header`].
    pub(super) fn execute_block(&mut self, rules: &Rules, block: &Block) -> AppliedBlock {
        let block_response = self.describe_block(block);
        let beacon_response = self.describe_next_beacon(block.header.beacon);
        let parent_signature = block.header.parent_state_signature;
        if let Some(parent) = parent_signature.and_then(|value| self.attach_signature(value)) {
            self.certified_ancestors.insert_state(parent, &self.replicated.membership);
        }
        let BlockOutput { executed_block, events, history_records } =
            self.replicated.execute_block_with(rules, block);

        let indexed_results = IndexedResults::from(executed_block);
        let results = indexed_results.results.clone();
        let recent = Arc::make_mut(&mut self.recent);
        recent.insert_description(block_response, beacon_response);
        recent.insert_results(indexed_results);
        AppliedBlock { results, events, history_records, trace: None }
    }

    /// Performs [`Self::execute_block`], and records the trace if `has_trace` is set and the block's
    /// protocol version has one.
    pub(super) fn trace_block(
        &mut self,
        rules: &Rules,
        block: &Block,
        has_trace: bool,
    ) -> AppliedBlock {
        let has_trace =
            has_trace && ProtocolVersion::from_number(block.header.version).has_traces();
        if has_trace {
            self.replicated.ledger.start_trace();
        }
        let applied_block = self.execute_block(rules, block);
        AppliedBlock {
            trace: has_trace.then(|| self.replicated.ledger.take_trace()),
            ..applied_block
        }
    }

    /// Creates an error that holds in this state, although the node may have a newer one by now.
    pub(super) fn create_error(&self, code: ErrorCode, message: String) -> ApiError {
        ApiError::new(code, message, self.tip.height)
    }

    pub(super) fn describe_block(&self, block: &Block) -> BlockResponse {
        let header = &*block.header;
        BlockResponse {
            height: header.height,
            block_id: header.compute_id(),
            parent_id: header.parent_id,
            timestamp_ms: header.timestamp_ms,
            transaction_count: block.count_transactions() as u32,
            fee_recipient: self.get_fee_recipient(header),
            header: Some(header.clone()),
        }
    }

    /// Returns whether `beacon` is the valid one of the height after the tip.
    pub fn is_next_beacon(&self, beacon: &BlsSignature) -> bool {
        let Tip { height, beacon: previous_beacon, group, .. } = &self.tip;
        let message =
            compute_beacon_message(&self.chain_id, height.get_next(), previous_beacon.as_ref());
        group.get_key().verify_signature(&message, beacon)
    }

    /// Describes `beacon`, which is that of the height after the tip.
    pub fn describe_next_beacon(&self, beacon: BlsSignature) -> BeaconResponse {
        let Tip { height, beacon: previous_beacon, group, .. } = &self.tip;
        self.describe_beacon(height.get_next(), beacon, previous_beacon.as_ref(), group.get_key())
    }

    pub(super) fn describe_beacon(
        &self,
        height: Height,
        signature: BlsSignature,
        previous_beacon: Option<&BlsSignature>,
        group: GroupKey,
    ) -> BeaconResponse {
        BeaconResponse {
            height,
            signature,
            previous_signature: get_beacon_bytes(&self.chain_id, previous_beacon).to_vec(),
            randomness: compute_randomness(&self.chain_id, Some(&signature)),
            group_id: group.group_id,
            group_public_key: group.public_key,
        }
    }
}
