//! Proof that a validator signed two messages that no correct validator signs both of.

use dervanta_crypto::bls::{VerifyingKey, VoteScheme};
use dervanta_crypto::{
    BlsPublicKey, BlsSignature, Ed25519PublicKey, Ed25519Signature, Hash, ed25519,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{
    BlockId, ChainId, Height, LANE_BATCH_NAMESPACE, LaneBatchHeader, ValidatorId, View, Vote,
    VoteKind,
};

/// Ed25519 namespace of proposals. The signed payload is [`compute_proposal_payload`].
pub const PROPOSAL_NAMESPACE: &[u8] = b"dervanta/proposal";

/// Returns what a validator signs to propose `block_id`.
pub fn compute_proposal_payload(
    chain_id: &ChainId,
    height: Height,
    view: View,
    block_id: &BlockId,
) -> Hash {
    hash_value("dervanta/proposal", &(chain_id, height, view, block_id))
}

impl VoteKind {
    /// Returns whether no correct validator casts both votes in one view.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Prepare(first), Self::Prepare(second)) => first != second,
            (Self::Commit(_), Self::Skip) | (Self::Skip, Self::Commit(_)) => true,
            _ => false,
        }
    }
}

/// The two signed messages.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Conflict {
    /// Proposals of different blocks.
    Proposals([(BlockId, Ed25519Signature); 2]),
    /// Prepare votes for different blocks, or a commit and a skip vote.
    Votes([(VoteKind, BlsSignature); 2]),
    /// Different batches with one term and sequence number. The evidence has the term's
    /// `start_height` and view 0.
    Batches(Box<[(LaneBatchHeader, Ed25519Signature); 2]>),
}

/// A slashable offence in one view. Threshold shares are no evidence, since a threshold of members
/// can forge those of the rest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    pub fn verify_signatures(
        &self,
        chain_id: &ChainId,
        identity_key: &Ed25519PublicKey,
        vote_key: &BlsPublicKey,
        vote_scheme: VoteScheme,
    ) -> bool {
        let Self { height, view, .. } = *self;
        let is_signed = |namespace, payload: Hash, signature| {
            ed25519::verify_signature(identity_key, namespace, &payload.0, signature)
        };
        match &self.conflict {
            Conflict::Proposals(proposals @ [first, second]) => {
                first.0 != second.0
                    && proposals.iter().all(|(block_id, signature)| {
                        let payload = compute_proposal_payload(chain_id, height, view, block_id);
                        is_signed(PROPOSAL_NAMESPACE, payload, signature)
                    })
            }
            Conflict::Batches(batches) => {
                let [(first, _), (second, _)] = &**batches;
                first != second
                    && (first.term, first.sequence) == (second.term, second.sequence)
                    && (height, view) == (first.term.start_height, View(0))
                    && batches.iter().all(|(header, signature)| {
                        let payload = header.compute_id().compute_payload(chain_id);
                        is_signed(LANE_BATCH_NAMESPACE, payload, signature)
                    })
            }
            Conflict::Votes(votes @ [first, second]) => {
                first.0.conflicts_with(&second.0)
                    && VerifyingKey::decode_trusted(vote_key).is_ok_and(|key| {
                        votes.iter().all(|&(kind, signature)| {
                            key.verify_vote(
                                vote_scheme,
                                &Vote { height, view, kind }.compute_message(chain_id).0,
                                &signature,
                            )
                        })
                    })
            }
        }
    }
}
