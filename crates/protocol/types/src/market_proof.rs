//! Proofs of the presence and absence of the market's records.
//!
//! Each function takes the extension roots of a state summary that the caller has verified.

use dervanta_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::*;

/// Number of holdings in a full leaf. Any other leaf of the market has at most one record.
pub const HOLDINGS_PER_LEAF: usize = 4;

/// A proof that does not decide its query.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the proof shows neither the requested record nor its absence under the certified root")]
pub struct InvalidRecordProof;

/// A record whose index is that of its leaf, in a tree of the summary's extension.
pub trait MarketRecord: Serialize + Sized {
    /// The tree.
    const ROOT_KIND: RootKind;

    /// Returns the record at `index`, or `None` if it has left the state or was never created. An
    /// index beyond the tree needs no `proof`.
    fn verify_record<'a>(
        roots: &[ExtensionRoot],
        index: u64,
        proof: Option<&'a RecordProof<Self>>,
    ) -> Result<Option<&'a Self>, InvalidRecordProof> {
        let root = Self::ROOT_KIND.find_root(roots);
        match proof {
            None if index >= root.leaf_count => Ok(None),
            Some(proof) if proof.path.leaf_index == index && proof.is_under_root(&root) => {
                Ok(proof.leaf.first())
            }
            _ => Err(InvalidRecordProof),
        }
    }
}

/// Its index is [`AssetId::get_record_index`].
impl MarketRecord for Asset {
    const ROOT_KIND: RootKind = RootKind::ASSETS;
}

impl MarketRecord for PrizeTable {
    const ROOT_KIND: RootKind = RootKind::TABLES;
}

impl MarketRecord for PendingPlay {
    const ROOT_KIND: RootKind = RootKind::PENDING_PLAYS;
}

impl MarketRecord for SettledPlay {
    const ROOT_KIND: RootKind = RootKind::SETTLED_PLAYS;
}

impl MarketRecord for Offer {
    const ROOT_KIND: RootKind = RootKind::OFFERS;
}

impl MarketRecord for Grant {
    const ROOT_KIND: RootKind = RootKind::GRANTS;
}

/// Its index is the account's ID. An absent record equals the default.
impl MarketRecord for AccountGrants {
    const ROOT_KIND: RootKind = RootKind::ACCOUNT_GRANTS;
}

/// Returns the balance of the holding with `key`, or `None` if the state has no such holding. A state
/// without any holding needs no `proof`.
pub fn verify_holding(
    roots: &[ExtensionRoot],
    key: HoldingKey,
    proof: Option<&RecordProof<Holding>>,
) -> Result<Option<Amount>, InvalidRecordProof> {
    let root = RootKind::HOLDINGS.find_root(roots);
    if root.leaf_count == 0 {
        return Ok(None);
    }
    let proof = proof.filter(|proof| proof.is_under_root(&root)).ok_or(InvalidRecordProof)?;
    let holding = proof.leaf.iter().find(|holding| holding.key == key || holding.excludes_key(key));
    holding.map(|holding| (holding.key == key).then_some(holding.balance)).ok_or(InvalidRecordProof)
}

/// The inputs of a purchase of plays, in the state after its block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlayProof {
    /// The purchase.
    pub play: RecordProof<PendingPlay>,
    /// Its table.
    pub table: RecordProof<PrizeTable>,
}

impl PlayProof {
    /// Returns the outcome indices of the purchase whose receipt has `play_index`. `roots` must be
    /// those of the receipt's height, and `randomness` that of the next height.
    pub fn verify_outcomes(
        &self,
        roots: &[ExtensionRoot],
        play_index: u32,
        randomness: &Hash,
    ) -> Result<Vec<u8>, InvalidRecordProof> {
        let play = PendingPlay::verify_record(roots, play_index.into(), Some(&self.play))?;
        let play = play.ok_or(InvalidRecordProof)?;
        let table = PrizeTable::verify_record(roots, play.table.0, Some(&self.table))?;
        let sampler = table.and_then(|table| PlaySampler::new(randomness, play.table, table));
        Ok(sampler.ok_or(InvalidRecordProof)?.iter_outcomes(play).collect())
    }
}
