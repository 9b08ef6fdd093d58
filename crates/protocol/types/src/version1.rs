//! The formats of protocol version 1 that clients still meet: its genesis and its blocks. They
//! never change. The crate `dervanta-version1` has the rest.

use std::sync::Arc;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{BlsSignature, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{deserialize_bounded_list, hash_value};
use crate::{
    Amount, Batch, BatchReference, BlockId, Certificate, Entry, Height, MAX_BATCH_COUNT,
    ValidatorId,
};

/// The fields of [`crate::Parameters`] that version 1 has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the current type documents each field")]
pub struct Parameters {
    pub round_interval_ms: u64,
    pub network_delay_ms: u64,
    pub max_block_bytes: u32,
    pub transaction_fee: Amount,
    pub group_size: u16,
    pub group_count: u32,
    pub epoch_length: u64,
    pub group_lifetime: u64,
    pub activation_delay: u64,
    pub dkg_phase_length: u64,
    pub max_key_setup_bytes: u32,
    pub bond: Amount,
    pub evidence_period: u64,
    pub ejection_timeout: u64,
    pub ejection_penalty: Amount,
}

impl Parameters {
    /// Returns the number of active groups that no retirement goes below.
    pub fn get_minimum_group_count(&self) -> usize {
        self.group_count.div_ceil(2) as usize
    }

    /// Returns `max_key_setup_bytes`, limited to the size of a block.
    pub fn get_key_setup_budget(&self) -> u32 {
        self.max_key_setup_bytes.min(self.max_block_bytes)
    }
}

/// The first block of version 2 puts the values of the new fields into the state, so they are
/// protocol rules.
impl From<&Parameters> for crate::Parameters {
    fn from(parameters: &Parameters) -> Self {
        Self {
            round_interval_ms: parameters.round_interval_ms,
            network_delay_ms: parameters.network_delay_ms,
            max_block_bytes: parameters.max_block_bytes,
            transaction_fee: parameters.transaction_fee,
            group_size: parameters.group_size,
            group_count: parameters.group_count,
            epoch_length: parameters.epoch_length,
            group_lifetime: parameters.group_lifetime,
            activation_delay: parameters.activation_delay,
            dkg_phase_length: parameters.dkg_phase_length,
            max_key_setup_bytes: parameters.max_key_setup_bytes,
            bond: parameters.bond,
            evidence_period: parameters.evidence_period,
            ejection_timeout: parameters.ejection_timeout,
            ejection_penalty: parameters.ejection_penalty,
            upgrade_notice_period: Self::get_default_notice_period(),
            state_byte_price: Amount(1),
            max_state_bytes: 16 << 30,
            recent_draw_bytes: 8 << 20,
            extension: Default::default(),
        }
    }
}

impl From<&crate::Parameters> for Parameters {
    fn from(parameters: &crate::Parameters) -> Self {
        Self {
            round_interval_ms: parameters.round_interval_ms,
            network_delay_ms: parameters.network_delay_ms,
            max_block_bytes: parameters.max_block_bytes,
            transaction_fee: parameters.transaction_fee,
            group_size: parameters.group_size,
            group_count: parameters.group_count,
            epoch_length: parameters.epoch_length,
            group_lifetime: parameters.group_lifetime,
            activation_delay: parameters.activation_delay,
            dkg_phase_length: parameters.dkg_phase_length,
            max_key_setup_bytes: parameters.max_key_setup_bytes,
            bond: parameters.bond,
            evidence_period: parameters.evidence_period,
            ejection_timeout: parameters.ejection_timeout,
            ejection_penalty: parameters.ejection_penalty,
        }
    }
}

/// The coins that have left accounts as bonds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Version1BondTotals)]
pub struct BondTotals {
    /// Sum of the bonds that are neither withdrawn nor forfeited.
    pub bonded: Amount,
    /// Sum of all penalties. Nobody can spend these coins.
    pub forfeited: Amount,
}

/// Commitment to the whole ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Version1LedgerSummary)]
pub struct LedgerSummary {
    /// Number of accounts.
    pub account_count: u32,
    /// Number of items.
    pub item_count: u32,
    /// Number of draws.
    pub draw_count: u32,
    /// Root of the account table.
    pub accounts: MerkleRoot,
    /// Root of the item table.
    pub items: MerkleRoot,
    /// Root of the draw table.
    pub draws: MerkleRoot,
    /// Root over one entry for each block.
    pub history: MerkleRoot,
    /// Commitment to the IDs of included, unexpired transactions.
    pub replay_set_hash: Hash,
    /// The coins that are bonded or forfeited.
    pub bonds: BondTotals,
}

/// The preimage of the state root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Version1StateSummary)]
pub struct StateSummary {
    /// Commitment to the ledger.
    pub ledger: LedgerSummary,
    /// Commitment to the active group keys of every height; see [`KeyChange`](crate::KeyChange).
    pub group_keys_hash: Hash,
    /// Commitment to validators and groups.
    pub membership_hash: Hash,
}

impl StateSummary {
    /// Returns the state root.
    pub fn compute_root(&self) -> Hash {
        hash_value("dervanta/state-root", self)
    }
}

/// The stored form of a header.
#[derive(Debug, Deserialize)]
pub struct Header {
    height: Height,
    parent_id: BlockId,
    timestamp_ms: u64,
    proposer: ValidatorId,
    beacon: BlsSignature,
    parent_certificate: Option<Certificate>,
    parent_state_root: Hash,
    parent_state_signature: Option<BlsSignature>,
    parent_receipt_root: MerkleRoot,
    batches: Vec<BatchReference>,
}

impl From<Header> for crate::Header {
    fn from(header: Header) -> Self {
        Self {
            version: 1,
            height: header.height,
            parent_id: header.parent_id,
            timestamp_ms: header.timestamp_ms,
            proposer: header.proposer,
            beacon: header.beacon,
            parent_certificate: header.parent_certificate,
            parent_state_root: header.parent_state_root,
            parent_state_signature: header.parent_state_signature,
            parent_receipt_root: header.parent_receipt_root,
            batches: header.batches,
            lanes: Vec::new(),
        }
    }
}

/// The stored form of a block.
#[derive(Debug, Deserialize)]
pub struct Block {
    header: Box<Header>,
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_BATCH_COUNT, _, _>")]
    batches: Vec<Vec<Entry>>,
}

impl From<Block> for crate::Block {
    fn from(Block { header, batches }: Block) -> Self {
        let batches = batches.iter().map(|entries| Batch::from_entries(entries).into()).collect();
        Self { header: Arc::new((*header).into()), batches, lane_batches: Vec::new() }
    }
}
