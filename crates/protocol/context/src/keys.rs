//! The real keys behind the consensus crate's key traits.

use std::sync::Arc;

use dervanta_consensus::{GroupKeys, GroupSignature, ValidatorKeys, ValidatorSigner, VoteSum};
use dervanta_crypto::bls::{self, KeySet, VerifyingKey, VoteScheme};
use dervanta_crypto::threshold::{find_invalid_shares, recover_signature};
use dervanta_crypto::{BlsSignature, Ed25519PublicKey, Ed25519Signature, Hash, ed25519};
use dervanta_membership::{Group, Identity};
use rayon::prelude::*;

use crate::member_keys::MemberKeys;

const KEYS_ARE_VALID: &str = "keys are validated before they enter the state";

/// Signs with a node's identity.
pub struct IdentitySigner(pub Arc<Identity>);

impl ValidatorSigner for IdentitySigner {
    fn sign_vote(&self, parent_version: u32, message: &Hash) -> BlsSignature {
        self.0.vote_key.sign_vote(VoteScheme::from_parent_version(parent_version), &message.0)
    }

    fn sign_identity(&self, namespace: &[u8], payload: &[u8]) -> Ed25519Signature {
        self.0.signing_key.sign(namespace, payload)
    }
}

/// The decoded keys of a validator set.
pub(crate) struct BlsValidatorKeys {
    identity_keys: Vec<Ed25519PublicKey>,
    vote_keys: Arc<KeySet>,
    vote_scheme: VoteScheme,
}

impl BlsValidatorKeys {
    /// Both lists are in position order.
    pub fn new(
        identity_keys: Vec<Ed25519PublicKey>,
        vote_keys: Arc<KeySet>,
        vote_scheme: VoteScheme,
    ) -> Self {
        Self { identity_keys, vote_keys, vote_scheme }
    }
}

impl ValidatorKeys for BlsValidatorKeys {
    fn verify_identity(
        &self,
        position: usize,
        namespace: &[u8],
        payload: &[u8],
        signature: &Ed25519Signature,
    ) -> bool {
        ed25519::verify_signature(&self.identity_keys[position], namespace, payload, signature)
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        bls::aggregate_signatures(signatures)
    }

    fn verify_votes(&self, positions: &[usize], message: &Hash, signature: &BlsSignature) -> bool {
        self.vote_keys.verify_aggregate(self.vote_scheme, positions, &message.0, signature)
    }

    fn verify_each_sum(&self, sums: &[VoteSum], message: &Hash) -> bool {
        self.vote_keys.verify_aggregates(self.vote_scheme, sums, &message.0)
    }

    fn verify_votes_with(
        &self,
        positions: &[usize],
        message: &Hash,
        signature: &BlsSignature,
        other: &GroupSignature<'_>,
    ) -> bool {
        let votes =
            self.vote_keys.decode_aggregate(self.vote_scheme, positions, &message.0, signature);
        let other = other
            .keys
            .get_verifying_key()
            .and_then(|key| key.decode_claim(&other.message.0, &other.signature));
        votes.zip(other).is_some_and(|(votes, other)| votes.verify_with(&other))
    }
}

/// The keys of a group.
pub struct BlsGroupKeys {
    group_key: VerifyingKey,
    threshold: usize,
    member_keys: Option<Arc<MemberKeys>>,
}

impl BlsGroupKeys {
    /// `member_keys` is present if the local validator is a member of `group`.
    pub fn new(group: &Group, member_keys: Option<Arc<MemberKeys>>) -> Self {
        Self {
            group_key: VerifyingKey::decode_trusted(&group.public_key).expect(KEYS_ARE_VALID),
            threshold: group.get_threshold(),
            member_keys,
        }
    }
}

impl GroupKeys for BlsGroupKeys {
    fn get_verifying_key(&self) -> Option<VerifyingKey> {
        Some(self.group_key)
    }

    fn sign_share(&self, message: &Hash) -> Option<BlsSignature> {
        self.member_keys.as_ref()?.sign_share(message)
    }

    fn recover_signature(&self, shares: &[(u16, BlsSignature)]) -> Option<BlsSignature> {
        recover_signature(shares, self.threshold).ok()
    }

    fn verify_signature(&self, message: &Hash, signature: &BlsSignature) -> bool {
        self.group_key.verify(&message.0, signature)
    }

    fn request_share_keys(&self) {
        if let Some(keys) = &self.member_keys {
            keys.request_share_keys();
        }
    }

    fn find_invalid_shares(
        &self,
        message: &Hash,
        shares: &[(u16, BlsSignature)],
    ) -> Option<Vec<u16>> {
        let share_keys = self.member_keys.as_ref()?.load_share_keys()?;
        let chunks = shares.par_chunks(shares.len().div_ceil(rayon::current_num_threads()).max(1));
        Some(
            chunks
                .flat_map_iter(|chunk| find_invalid_shares(share_keys, &message.0, chunk))
                .collect(),
        )
    }
}
