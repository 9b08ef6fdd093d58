//! The state after the newest final block, and its transition.

use std::fmt::Debug;
use std::sync::Arc;

use dervanta_crypto::BlsSignature;
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_ledger::{BlockContext, Ledger};
use dervanta_membership::{self as membership, Event, Group, Membership, sum_penalties};
use dervanta_types::api::{BeaconResponse, BlockResponse};
use dervanta_types::*;

use super::ChainError;
use super::recent::{IndexedResults, RecentBlocks};
use crate::genesis::Genesis;

/// The newest final block.
#[derive(Debug, Clone)]
pub struct Tip {
    /// Height of the block.
    pub height: Height,
    /// ID of the block; the bytes of the chain ID at height 0.
    pub block_id: BlockId,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// Beacon of the height; `None` at height 0.
    pub beacon: Option<BlsSignature>,
    /// A commit certificate of the block. It is `None` at height 0, and after a restart from a
    /// snapshot whose block is lost, until [`repair_block`](super::ChainWriter::repair_block).
    pub certificate: Option<Certificate>,
    /// Root of the block's receipts.
    pub receipt_root: MerkleRoot,
    /// The group that the randomness of the height selects.
    pub group: Arc<Group>,
}

/// What executing a final block produced besides the new state.
#[derive(Debug, Clone)]
pub struct AppliedBlock {
    /// Receipts, retired IDs and settled draws.
    pub results: Arc<BlockResults>,
    /// The changes of validators and groups, in order.
    pub events: Vec<Event>,
}

/// The state after the tip.
pub struct ChainState {
    /// Accounts, items and draws.
    pub ledger: Ledger,
    /// Validators and groups.
    pub membership: Membership,
    /// The preimage of the state root.
    pub summary: StateSummary,
    /// The newest final block.
    pub tip: Tip,
    pub(super) chain_id: ChainId,
    /// Copied on write, so that a search can continue without the state lock.
    pub(super) recent: Arc<RecentBlocks>,
}

impl ChainState {
    pub(super) fn load_genesis(genesis: &Genesis) -> Result<Self, ChainError> {
        let (ledger, membership) = genesis.load_state()?;
        Ok(Self::new(genesis, None, ledger, membership))
    }

    /// Assembles the state after the block of `header`, which is `None` for genesis.
    pub(super) fn new(
        genesis: &Genesis,
        header: Option<&Header>,
        ledger: Ledger,
        membership: Membership,
    ) -> Self {
        let chain_id = genesis.chain_id;
        let height = header.map_or(Height(0), |header| header.height);
        let beacon = header.map(|header| header.beacon);
        let tip = Tip {
            height,
            block_id: header.map_or(BlockId(chain_id.0), Header::compute_id),
            timestamp_ms: header.map_or(genesis.header.timestamp_ms, |header| header.timestamp_ms),
            beacon,
            certificate: None,
            receipt_root: (ledger.prove_history(height))
                .map_or(MerkleTree::default().get_root(), |entry| entry.leaf.receipt_root),
            group: (membership.get_tip_group())
                .unwrap_or_else(|| membership.select_group(&compute_randomness(&chain_id, None)))
                .clone(),
        };
        let summary = compute_summary(&ledger, &membership);
        Self { ledger, membership, summary, tip, chain_id, recent: Arc::default() }
    }

    /// Returns the statement that the tip's group signs for this state.
    pub fn get_statement(&self) -> StateStatement {
        let Tip { height, block_id, timestamp_ms, .. } = self.tip;
        StateStatement { height, block_id, timestamp_ms, state_root: self.summary.compute_root() }
    }

    /// Returns the summary of this state, with the `signature` of the tip's group on it.
    pub fn attach_signature(&self, signature: BlsSignature) -> CertifiedState {
        let (statement, group_id) = (self.get_statement(), self.tip.group.id);
        let certificate = StateCertificate { statement, group_id, signature };
        CertifiedState { certificate, summary: self.summary }
    }

    /// Returns the active keys of this state as a root of trust.
    pub fn create_checkpoint(&self) -> Checkpoint {
        Checkpoint {
            version: PROTOCOL_VERSION,
            chain_id: self.chain_id,
            height: self.tip.height,
            timestamp_ms: self.tip.timestamp_ms,
            change_height: self.membership.get_key_log().get_change_height(),
            group_keys_hash: self.summary.group_keys_hash,
            group_keys: self.membership.get_group_keys(),
        }
    }

    /// Checks that the block of `header` extends this state.
    pub(super) fn check_header(&self, header: &Header) -> Result<(), ChainError> {
        let Header { height, proposer, .. } = *header;
        let state_root = self.summary.compute_root();
        check_field(height, "height", height.0, self.tip.height.get_next().0)?;
        check_field(height, "parent_id", header.parent_id, self.tip.block_id)?;
        check_field(height, "parent_state_root", header.parent_state_root, state_root)?;
        check_field(
            height,
            "parent_receipt_root",
            header.parent_receipt_root,
            self.tip.receipt_root,
        )?;
        match self.get_fee_recipient(header) {
            Some(_) => Ok(()),
            None => Err(ChainError::UnknownProposer { height, proposer }),
        }
    }

    /// Executes a block that has passed [`Self::check_header`].
    pub(super) fn execute_block(
        &mut self,
        FinalBlock { block, certificate }: &FinalBlock,
        parameters: &Parameters,
    ) -> AppliedBlock {
        let Header { height, timestamp_ms, beacon, .. } = *block.header;
        let block_response = self.describe_block(block);
        let beacon_response = self.describe_next_beacon(beacon);
        let context = BlockContext {
            chain_id: self.chain_id,
            height,
            timestamp_ms,
            parent_timestamp_ms: self.tip.timestamp_ms,
            randomness: beacon_response.randomness,
            fee_recipient: block_response.fee_recipient.expect("the proposer is registered"),
            transaction_fee: parameters.transaction_fee,
        };
        if let Some(signature) = block.header.parent_state_signature {
            self.membership.log_certified_state(self.attach_signature(signature));
        }
        // The selection is among the groups that were active before this block.
        let group = self.membership.select_group(&context.randomness).clone();
        let membership_context =
            membership::BlockContext::from_header(self.chain_id, &block.header);
        let mut execution = self.membership.begin_block(&membership_context);
        let executed_block =
            self.ledger.execute_block(&context, block.iter_transactions(), &mut execution);
        let events = execution.finish_block(block.iter_validator_transactions());
        self.ledger.forfeit_bonds(sum_penalties(&events));
        self.tip = Tip {
            height,
            block_id: block_response.block_id,
            timestamp_ms,
            beacon: Some(beacon),
            certificate: Some(certificate.clone()),
            receipt_root: executed_block.receipt_tree.get_root(),
            group,
        };
        self.summary = compute_summary(&self.ledger, &self.membership);

        let indexed_results = IndexedResults::from(executed_block);
        let results = indexed_results.results.clone();
        let recent = Arc::make_mut(&mut self.recent);
        recent.insert_description(block_response, beacon_response);
        recent.insert_results(indexed_results);
        AppliedBlock { results, events }
    }

    pub(super) fn describe_block(&self, block: &Block) -> BlockResponse {
        let header = &*block.header;
        BlockResponse {
            height: header.height,
            block_id: header.compute_id(),
            parent_id: header.parent_id,
            timestamp_ms: header.timestamp_ms,
            transaction_count: block.iter_transactions().count() as u32,
            fee_recipient: self.get_fee_recipient(header),
            header: Some(header.clone()),
        }
    }

    /// Describes `beacon`, which is that of the height after the tip.
    pub(super) fn describe_next_beacon(&self, beacon: BlsSignature) -> BeaconResponse {
        let Tip { height, beacon: previous_beacon, group, .. } = &self.tip;
        self.describe_beacon(height.get_next(), beacon, previous_beacon.as_ref(), group.get_key())
    }

    /// Describes `beacon`, which is that of a final `height`.
    pub(super) fn describe_past_beacon(
        &self,
        height: Height,
        beacon: BlsSignature,
        previous_beacon: Option<&BlsSignature>,
    ) -> BeaconResponse {
        let parent_height = height.get_previous().unwrap_or_default();
        let randomness = compute_randomness(&self.chain_id, previous_beacon);
        let group = (self.membership.select_past_group(parent_height, &randomness))
            .expect("a final height has an active group");
        self.describe_beacon(height, beacon, previous_beacon, group)
    }

    fn describe_beacon(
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

    fn get_fee_recipient(&self, header: &Header) -> Option<AccountId> {
        Some(self.membership.get_validators().get(header.proposer.to_index())?.owner)
    }
}

fn compute_summary(ledger: &Ledger, membership: &Membership) -> StateSummary {
    StateSummary {
        ledger: ledger.get_summary(),
        group_keys_hash: membership.get_key_log().get_group_keys_hash(),
        membership_hash: membership.compute_hash(),
    }
}

/// Fails unless `field` of the block at `height` has the `expected` value.
pub(super) fn check_field<T: PartialEq + Debug>(
    height: Height,
    field: &'static str,
    actual: T,
    expected: T,
) -> Result<(), ChainError> {
    if actual == expected {
        return Ok(());
    }
    let (actual, expected) = (format!("{actual:?}"), format!("{expected:?}"));
    Err(ChainError::HeaderMismatch { height, field, actual, expected })
}
