//! The genesis header: everything that a light client needs, and the preimage of the chain ID.

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::{BlsPublicKey, BlsSignature, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{Amount, ChainId, GroupId, StateSummary};

/// Version of the protocol rules and of the genesis format.
pub const PROTOCOL_VERSION: u32 = 1;

/// Protocol constants of one chain. Lengths, lifetimes and delays without a unit are in heights.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Minimum time between the timestamps of consecutive blocks.
    pub round_interval_ms: u64,
    /// Time within which a broadcast normally reaches every node. All timeouts are multiples of it.
    pub network_delay_ms: u64,
    /// Maximum total size of a block's batches.
    pub max_block_bytes: u32,
    /// Fee of each transaction.
    pub transaction_fee: Amount,
    /// Number of members of a group, if there are that many validators.
    pub group_size: u16,
    /// Number of active groups that the chain maintains.
    pub group_count: u32,
    /// The validator set changes only at multiples of this height.
    pub epoch_length: u64,
    /// Time for which a group stays active.
    pub group_lifetime: u64,
    /// Time between a group's qualification and its activation.
    pub activation_delay: u64,
    /// Length of the deal phase and of the report phase.
    pub dkg_phase_length: u64,
    /// Maximum total size of the dealings, reports and late complaints that one block executes.
    pub max_key_setup_bytes: u32,
    /// Coins that each validator bonds.
    pub bond: Amount,
    /// Time for which an offence can be proved, and a bond stays locked after its last duty.
    pub evidence_period: u64,
    /// Time without a certificate signature or a heartbeat after which a validator is ejected.
    pub ejection_timeout: u64,
    /// Coins that an ejected validator forfeits, up to its bond.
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

impl Default for Parameters {
    fn default() -> Self {
        Self {
            round_interval_ms: 5000,
            network_delay_ms: 500,
            max_block_bytes: 4 * 1024 * 1024,
            transaction_fee: Amount(1),
            group_size: 400,
            group_count: 200,
            epoch_length: 60,
            group_lifetime: 8640,
            activation_delay: 720,
            dkg_phase_length: 30,
            max_key_setup_bytes: 300_000,
            bond: Amount(1_000_000_000),
            evidence_period: 120_960,
            ejection_timeout: 720,
            ejection_penalty: Amount(10_000_000),
        }
    }
}

/// The public key of an active group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupKey {
    /// The group.
    pub group_id: GroupId,
    /// Its threshold public key.
    pub public_key: BlsPublicKey,
}

impl GroupKey {
    /// Returns whether `signature` is the group's on `message`.
    pub fn verify_signature(&self, message: &Hash, signature: &BlsSignature) -> bool {
        VerifyingKey::decode(&self.public_key).is_ok_and(|key| key.verify(&message.0, signature))
    }
}

/// Returns the `group_keys_hash` of a genesis with `group_keys`, which ascend by ID.
pub fn hash_group_keys(group_keys: &[GroupKey]) -> Hash {
    hash_value("dervanta/group-keys", group_keys)
}

/// The root of trust of a chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GenesisHeader {
    /// Equals [`PROTOCOL_VERSION`].
    pub version: u32,
    /// Protocol constants.
    pub parameters: Parameters,
    /// Timestamp of height 0.
    pub timestamp_ms: u64,
    /// Number of dealers in each genesis group's ceremony.
    pub genesis_dealer_count: u16,
    /// Keys of the genesis groups, ascending by ID.
    pub group_keys: Vec<GroupKey>,
    /// Commitment to the initial state.
    pub state: StateSummary,
}

impl GenesisHeader {
    /// Returns the chain ID.
    pub fn compute_chain_id(&self) -> ChainId {
        ChainId(hash_value("dervanta/genesis", self).0)
    }
}
