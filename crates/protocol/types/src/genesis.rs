//! The genesis header: everything that a light client needs, and the preimage of the chain ID.

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::{BlsPublicKey, BlsSignature, Hash};
use serde::de::Error;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{Amount, ChainId, GroupId, StateSummary, version1};

/// The protocol version with which a new chain starts.
pub const PROTOCOL_VERSION: u32 = 2;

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
    /// Fee of a purchase, trade or transfer while blocks are not congested.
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
    /// Maximum total size of the dealings that one block executes.
    pub max_key_setup_bytes: u32,
    /// Coins that each validator bonds.
    pub bond: Amount,
    /// Time for which an offence can be proved, and a bond stays locked after its last duty.
    pub evidence_period: u64,
    /// Time without a certificate signature or a heartbeat after which a validator is ejected.
    pub ejection_timeout: u64,
    /// Coins that an ejected validator forfeits, up to its bond.
    pub ejection_penalty: Amount,
    /// Price of a byte of new state, while the state is far below `max_state_bytes`.
    #[serde(default = "get_default_state_byte_price")]
    pub state_byte_price: Amount,
    /// Size of the live state at which no account, item or draw can be created.
    #[serde(default = "get_default_max_state_bytes")]
    pub max_state_bytes: u64,
    /// Total size of the most recently finished draws that stay in the state.
    #[serde(default = "get_default_recent_draw_bytes")]
    pub recent_draw_bytes: u32,
    /// Time between a quorum of readiness signals and the first block of the next protocol version.
    #[serde(default = "Parameters::get_default_notice_period")]
    pub upgrade_notice_period: u64,
}

impl Parameters {
    /// Returns three days of 5-second rounds.
    pub(crate) fn get_default_notice_period() -> u64 {
        51_840
    }

    /// Returns 4 MiB for each second of `round_interval_ms`, at least 4 MiB and at most 20 MiB.
    pub fn compute_default_block_bytes(round_interval_ms: u64) -> u32 {
        ((4 << 20) * round_interval_ms.clamp(1000, 5000) / 1000) as u32
    }

    /// Returns the number of active groups that no retirement goes below.
    pub fn get_minimum_group_count(&self) -> usize {
        self.group_count.div_ceil(2) as usize
    }

    /// Returns 0.005% of `bond`. With the default bond, that is two days of a validator's income
    /// among 10,000 at 3,000 transactions a second.
    pub fn compute_default_ejection_penalty(bond: Amount) -> Amount {
        Amount(bond.0.div_ceil(20_000))
    }

    /// Returns `max_key_setup_bytes`, limited to the size of a block.
    pub fn get_key_setup_budget(&self) -> u32 {
        self.max_key_setup_bytes.min(self.max_block_bytes)
    }
}

impl Default for Parameters {
    fn default() -> Self {
        let bond = Amount(1_000_000_000);
        Self {
            round_interval_ms: 5000,
            network_delay_ms: 500,
            max_block_bytes: Self::compute_default_block_bytes(5000),
            transaction_fee: Amount(1),
            group_size: 400,
            group_count: 200,
            epoch_length: 60,
            group_lifetime: 8640,
            activation_delay: 720,
            dkg_phase_length: 30,
            max_key_setup_bytes: 300_000,
            bond,
            evidence_period: 120_960,
            ejection_timeout: 720,
            ejection_penalty: Self::compute_default_ejection_penalty(bond),
            upgrade_notice_period: Self::get_default_notice_period(),
            state_byte_price: get_default_state_byte_price(),
            max_state_bytes: get_default_max_state_bytes(),
            recent_draw_bytes: get_default_recent_draw_bytes(),
        }
    }
}

fn get_default_state_byte_price() -> Amount {
    Amount(1)
}

fn get_default_max_state_bytes() -> u64 {
    16 << 30
}

fn get_default_recent_draw_bytes() -> u32 {
    8 << 20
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

/// The commitment to the initial state, in the format of the version with which the chain started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "state is not a summary of protocol version 1 or 2")]
pub enum GenesisState {
    /// The chain started with version 2.
    Version2(StateSummary),
    /// The chain started with version 1.
    Version1(version1::StateSummary),
}

impl GenesisState {
    /// Returns the state root of height 0.
    pub fn compute_root(&self) -> Hash {
        match self {
            Self::Version2(summary) => summary.compute_root(),
            Self::Version1(summary) => summary.compute_root(),
        }
    }

    /// Returns the summary, unless the chain started with version 1.
    pub fn get_summary(&self) -> Option<StateSummary> {
        match self {
            Self::Version2(summary) => Some(*summary),
            Self::Version1(_) => None,
        }
    }

    /// Returns the commitment to the initial validators and groups.
    pub fn get_membership_hash(&self) -> Hash {
        match self {
            Self::Version2(summary) => summary.membership_hash,
            Self::Version1(summary) => summary.membership_hash,
        }
    }
}

/// The root of trust of a chain.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct GenesisHeader {
    /// The protocol version of height 0.
    pub version: u32,
    /// The initial parameters. A header of version 1 omits the later fields.
    pub parameters: Parameters,
    /// Timestamp of height 0.
    pub timestamp_ms: u64,
    /// Number of dealers in each genesis group's ceremony.
    pub genesis_dealer_count: u16,
    /// Keys of the genesis groups, ascending by ID.
    pub group_keys: Vec<GroupKey>,
    /// Commitment to the initial state.
    pub state: GenesisState,
}

impl GenesisHeader {
    /// Returns the chain ID.
    pub fn compute_chain_id(&self) -> ChainId {
        ChainId(hash_value("dervanta/genesis", self).0)
    }
}

/// A header of version 1 keeps its original encoding, and thereby its chain ID.
impl Serialize for GenesisHeader {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("GenesisHeader", 6)?;
        fields.serialize_field("version", &self.version)?;
        match self.version {
            1 => fields
                .serialize_field("parameters", &version1::Parameters::from(&self.parameters))?,
            _ => fields.serialize_field("parameters", &self.parameters)?,
        }
        fields.serialize_field("timestamp_ms", &self.timestamp_ms)?;
        fields.serialize_field("genesis_dealer_count", &self.genesis_dealer_count)?;
        fields.serialize_field("group_keys", &self.group_keys)?;
        fields.serialize_field("state", &self.state)?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for GenesisHeader {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut header = Self::deserialize(deserializer)?;
        match (header.version, header.state) {
            (2, GenesisState::Version2(_)) => {}
            // The chain ID does not cover the later parameters, so the input must not set them.
            (1, GenesisState::Version1(_)) => {
                header.parameters = (&version1::Parameters::from(&header.parameters)).into();
            }
            (version, _) => {
                let message =
                    format!("version is {version}; expected 1 or 2, matching the format of state");
                return Err(D::Error::custom(message));
            }
        }
        Ok(header)
    }
}
