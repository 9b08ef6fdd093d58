//! Proof that a validator signed two messages that no correct validator signs both of.

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::{
    BlsPublicKey, BlsSignature, Ed25519PublicKey, Ed25519Signature, Hash, ed25519,
};
use serde::{Deserialize, Serialize};

use crate::types::encoding::hash_value;
use crate::types::{BlockId, ChainId, Height, ValidatorId, View, Vote, VoteKind};

/// Ed25519 namespace of proposals. The signed payload is [`compute_proposal_payload`].
pub(crate) const PROPOSAL_NAMESPACE: &[u8] = b"dervanta/proposal";

/// Returns what a validator signs to propose `block_id`.
pub(crate) fn compute_proposal_payload(
    chain_id: &ChainId,
    height: Height,
    view: View,
    block_id: &BlockId,
) -> Hash {
    hash_value("dervanta/proposal", &(chain_id, height, view, block_id))
}

/// The two signed messages.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conflict {
    /// Proposals of different blocks.
    Proposals([(BlockId, Ed25519Signature); 2]),
    /// Prepare votes for different blocks, or a commit and a skip vote.
    Votes([(VoteKind, BlsSignature); 2]),
}

/// A slashable offence in one view. Threshold shares are no evidence, since a threshold of members
/// can forge those of the rest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The signer of both messages.
    pub offender: ValidatorId,
    /// Height of both messages.
    pub height: Height,
    /// View of both messages.
    pub view: View,
    /// The messages.
    pub conflict: Conflict,
}

impl Evidence {
    /// Returns whether the messages conflict and the offender's registered keys signed both.
    pub(crate) fn verify_signatures(
        &self,
        chain_id: &ChainId,
        identity_key: &Ed25519PublicKey,
        vote_key: &BlsPublicKey,
    ) -> bool {
        let Self { height, view, .. } = *self;
        match &self.conflict {
            Conflict::Proposals(proposals @ [first, second]) => {
                first.0 != second.0
                    && proposals.iter().all(|(block_id, signature)| {
                        let payload = compute_proposal_payload(chain_id, height, view, block_id);
                        ed25519::verify_signature(
                            identity_key,
                            PROPOSAL_NAMESPACE,
                            &payload.0,
                            signature,
                        )
                    })
            }
            Conflict::Votes(votes @ [first, second]) => {
                are_conflicting(first.0, second.0)
                    && VerifyingKey::decode_trusted(vote_key).is_ok_and(|key| {
                        votes.iter().all(|&(kind, signature)| {
                            key.verify(
                                &Vote { height, view, kind }.compute_message(chain_id).0,
                                &signature,
                            )
                        })
                    })
            }
        }
    }
}

fn are_conflicting(first: VoteKind, second: VoteKind) -> bool {
    match (first, second) {
        (VoteKind::Prepare(first), VoteKind::Prepare(second)) => first != second,
        (VoteKind::Commit(_), VoteKind::Skip) | (VoteKind::Skip, VoteKind::Commit(_)) => true,
        _ => false,
    }
}
