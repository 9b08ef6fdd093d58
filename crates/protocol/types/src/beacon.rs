//! A beacon with the inputs of its verification, which the API serves and a draw's record can hold.

use dervanta_crypto::{BlsPublicKey, BlsSignature, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::serde_bytes;
use crate::{GroupId, Height};

/// `GET /v1/beacons/{height}`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BeaconResponse {
    /// Height of the beacon.
    pub height: Height,
    /// The beacon.
    pub signature: BlsSignature,
    /// The previous beacon, or the chain ID at height 1.
    #[serde(with = "serde_bytes")]
    #[schema(value_type = String, pattern = "^([0-9a-f]{64}|[0-9a-f]{96})$")]
    pub previous_signature: Vec<u8>,
    /// SHA-256 of `signature`.
    pub randomness: Hash,
    /// The signing group, which the previous beacon selected.
    pub group_id: GroupId,
    /// Key of the signing group.
    pub group_public_key: BlsPublicKey,
}
