//! Proof that the chain is ahead, which keeps a validator with an old disk from falling back on it.
//!
//! Any peer can supply one, because the node verifies it with the keys in its own state.

use dervanta_types::{Height, StateCertificate, ValidatorId, VoteKind};

use super::Replica;
use crate::{HeightProof, Message, SafetyRecord};

/// Sustained requests or proofs that a peer may send in one network delay.
const PROOF_RATE: u32 = 2;

impl Replica {
    /// Stores that a block of `height` is final, if that can prevent a fallback.
    pub(super) fn record_proven_height(&mut self, height: Height) {
        if self.may_fall_back() && height > self.round.height.max(self.safety.get_proven_height()) {
            self.persist_record(SafetyRecord::HeightProven(height));
        }
    }

    /// Asks `peer`, which claims to have `claimed_height` in progress, to prove that.
    pub(super) fn request_height_proof(&mut self, peer: ValidatorId, claimed_height: Height) {
        if self.lacks_height_proof()
            && claimed_height > self.round.height.get_next()
            && self.env.charge_request(peer, PROOF_RATE)
        {
            self.env.send_responses(peer, [Message::HeightProofRequest]);
        }
    }

    pub(super) fn handle_proof_request(&mut self, peer: ValidatorId) {
        if self.env.charge_request(peer, PROOF_RATE) {
            let proof = HeightProof {
                commit_certificate: self.round.context.parent.certificate.clone(),
                state_certificate: self.get_state_certificate(),
            };
            self.env.send_responses(peer, [Message::HeightProof(proof.into())]);
        }
    }

    /// Bans nobody, because a correct peer's certificates can have signers that this node lacks.
    pub(super) fn handle_height_proof(&mut self, peer: ValidatorId, proof: &HeightProof) {
        if !self.lacks_height_proof() || !self.env.charge_proof_check(peer, PROOF_RATE) {
            return;
        }
        let (context, chain_id) = (&self.round.context, &self.env.chain_id);
        let verify_state = || {
            let StateCertificate { statement, group_id, signature } =
                proof.state_certificate.as_ref()?;
            let group = context.active_groups.iter().find(|group| group.id == *group_id)?;
            let message = statement.compute_message(chain_id);
            group.keys.verify_signature(&message, signature).then_some(statement.height)
        };
        let verify_commit = || {
            let certificate = proof.commit_certificate.as_ref()?;
            (matches!(certificate.vote.kind, VoteKind::Commit(_))
                && context.validators.verify_certificate(chain_id, certificate))
            .then_some(certificate.vote.height)
        };
        if let Some(height) = verify_state().or_else(verify_commit) {
            self.record_proven_height(height);
        }
    }

    /// Returns the certificate of the state after the parent block.
    pub(super) fn get_state_certificate(&self) -> Option<StateCertificate> {
        Some(StateCertificate {
            statement: self.round.context.parent.statement,
            group_id: self.round.parent_roles.group.id,
            signature: self.round.state_signature?,
        })
    }

    fn may_fall_back(&self) -> bool {
        self.is_member() && !self.fence.is_final()
    }

    fn lacks_height_proof(&self) -> bool {
        self.may_fall_back() && self.safety.get_proven_height() <= self.round.height
    }
}
