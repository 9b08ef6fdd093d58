//! The JSON form of a draw proof, in format versions 1 and 2.

use dervanta_types::api::BeaconResponse;
use dervanta_types::*;
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer, Serializer};

use super::{ClosedDrawAnchor, DrawAnchor, DrawProof};

/// What a proof of format version 1 states about its draw, besides the tickets and the winners.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Version1Draw {
    creator: AccountId,
    terms: DrawTerms,
}

impl Version1Draw {
    pub(super) fn matches_draw(&self, draw: &Draw) -> bool {
        self.creator == draw.creator && self.terms == draw.terms
    }
}

/// The fields of both versions. Retired groups can forge the signatures of version 1, so they are
/// not read.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DrawProofFile {
    #[serde(deserialize_with = "deserialize_version")]
    version: u32,
    chain_id: ChainId,
    draw_id: DrawId,
    winners: Vec<Winner>,
    genesis: GenesisHeader,
    anchor: Option<DrawAnchor>,
    closed_anchor: Option<Box<ClosedDrawAnchor>>,
    beacon: BeaconResponse,
    #[serde(deserialize_with = "deserialize_pairs")]
    purchases: Vec<Purchase>,
    record: Option<LeafProof<[Version1Draw; 1]>>,
    #[serde(default, rename = "checkpoint")]
    _checkpoint: IgnoredAny,
    #[serde(default, rename = "key_updates")]
    _key_updates: IgnoredAny,
    #[serde(default, rename = "state")]
    _state: IgnoredAny,
}

impl From<DrawProofFile> for DrawProof {
    fn from(file: DrawProofFile) -> Self {
        let DrawProofFile {
            version,
            chain_id,
            draw_id,
            winners,
            genesis,
            anchor,
            closed_anchor,
            beacon,
            purchases,
            ..
        } = file;
        let version1_draw = file.record.map(|LeafProof { leaf: [draw], .. }| draw);
        Self {
            version,
            chain_id,
            draw_id,
            winners,
            genesis,
            anchor,
            closed_anchor,
            version1_draw,
            beacon,
            purchases,
        }
    }
}

fn deserialize_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    match u32::deserialize(deserializer)? {
        version @ 1..=DrawProof::VERSION => Ok(version),
        version => Err(D::Error::custom(format!(
            "draw proof version {version} is not supported; the newest is {}",
            DrawProof::VERSION
        ))),
    }
}

pub(super) fn serialize_pairs<S: Serializer>(
    list: &[Purchase],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(list.iter().map(|purchase| (purchase.buyer, purchase.ticket_count)))
}

fn deserialize_pairs<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Purchase>, D::Error> {
    let pairs = Vec::<(AccountId, u32)>::deserialize(input)?;
    Ok(pairs.into_iter().map(|(buyer, ticket_count)| Purchase { buyer, ticket_count }).collect())
}
