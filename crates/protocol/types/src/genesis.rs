//! The genesis header: everything that a light client needs, and the preimage of the chain ID.

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{BlsPublicKey, BlsSignature, Hash};
use serde::de::Error;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{ChainId, GroupId, Height, Parameters, StateSummary, version1};

/// The version of a new genesis header, which selects its format. The genesis state, and not the
/// header, names the version of the first block.
pub const GENESIS_VERSION: u32 = 2;

/// The version of a header that has [`GenesisHeader::previous_chains`].
pub const RELAUNCH_GENESIS_VERSION: u32 = 3;

/// The end of a chain that a relaunch has replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PreviousChain {
    /// The replaced chain.
    pub chain_id: ChainId,
    /// Its history root after its last final block.
    pub history: MerkleRoot,
    /// Root over the ascending IDs of the transactions that it included and that had not expired.
    pub unexpired_ids: MerkleRoot,
}

impl PreviousChain {
    /// Returns the height of the last final block.
    pub fn get_height(&self) -> Height {
        Height(self.history.leaf_count)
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

/// The commitment to the initial state, in the format of the version with which the chain started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "state is not a summary of protocol version 1 or 2")]
#[expect(clippy::large_enum_variant, reason = "a process holds one genesis")]
pub enum GenesisState {
    /// The chain started with version 2 or later.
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
    /// The format of the header. It is 1 only if the chain started with protocol version 1.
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
    /// The chains that relaunches have replaced, oldest first. Only a header of version 3 has it.
    #[serde(default)]
    pub previous_chains: Vec<PreviousChain>,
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
        let mut fields = serializer.serialize_struct("GenesisHeader", 7)?;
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
        if self.version == RELAUNCH_GENESIS_VERSION {
            fields.serialize_field("previous_chains", &self.previous_chains)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for GenesisHeader {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut header = Self::deserialize(deserializer)?;
        if header.previous_chains.is_empty() == (header.version == RELAUNCH_GENESIS_VERSION) {
            return Err(D::Error::custom("exactly a header of version 3 has previous_chains"));
        }
        match (header.version, header.state) {
            (GENESIS_VERSION | RELAUNCH_GENESIS_VERSION, GenesisState::Version2(_)) => {}
            // The chain ID does not cover the later parameters, so the input must not set them.
            (1, GenesisState::Version1(_)) => {
                header.parameters = (&version1::Parameters::from(&header.parameters)).into();
            }
            (version, _) => {
                let message =
                    format!("version is {version}; expected 1 to 3, matching the format of state");
                return Err(D::Error::custom(message));
            }
        }
        Ok(header)
    }
}
