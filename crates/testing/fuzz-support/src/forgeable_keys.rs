//! A signature scheme that a fuzzer can forge, so that mutations reach the code behind the checks.
//!
//! A signature is valid if its first byte is even, and a sum is valid if all its terms are.

use dervanta_consensus::{GroupKeys, Signer, ValidatorKeys};
use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
use dervanta_lanes::LaneKeys;
use dervanta_types::{PROTOCOL_VERSION, ValidatorId};

pub(super) struct ForgeableKeys;

fn is_valid(signature: &[u8]) -> bool {
    signature[0].is_multiple_of(2)
}

fn add_signatures(signatures: impl Iterator<Item = BlsSignature>) -> Option<BlsSignature> {
    signatures.min_by_key(|signature| is_valid(&signature.0))
}

impl Signer for ForgeableKeys {
    /// The signature depends on `message`, so that each height has its own beacon.
    fn sign_vote(&self, _: u32, message: &Hash) -> BlsSignature {
        let mut signature = BlsSignature([0; 48]);
        signature.0[16..].copy_from_slice(&message.0);
        signature
    }

    fn sign_identity(&self, _: &[u8], _: &[u8]) -> Ed25519Signature {
        Ed25519Signature([0; 64])
    }
}

impl ValidatorKeys for ForgeableKeys {
    fn verify_identity(&self, _: usize, _: &[u8], _: &[u8], signature: &Ed25519Signature) -> bool {
        is_valid(&signature.0)
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        add_signatures(signatures.iter().copied())
    }

    fn verify_votes(&self, _: &[usize], _: &Hash, signature: &BlsSignature) -> bool {
        is_valid(&signature.0)
    }
}

impl GroupKeys for ForgeableKeys {
    fn sign_share(&self, message: &Hash) -> Option<BlsSignature> {
        Some(self.sign_vote(PROTOCOL_VERSION, message))
    }

    fn recover_signature(&self, shares: &[(u16, BlsSignature)]) -> Option<BlsSignature> {
        add_signatures(shares.iter().map(|&(_, share)| share))
    }

    fn verify_signature(&self, _: &Hash, signature: &BlsSignature) -> bool {
        is_valid(&signature.0)
    }

    fn find_invalid_shares(&self, _: &Hash, shares: &[(u16, BlsSignature)]) -> Option<Vec<u16>> {
        Some(
            shares
                .iter()
                .filter(|(_, share)| !is_valid(&share.0))
                .map(|&(member, _)| member)
                .collect(),
        )
    }
}

impl LaneKeys for ForgeableKeys {
    fn sign_payload(&self, namespace: &[u8], payload: &Hash) -> Ed25519Signature {
        self.sign_identity(namespace, &payload.0)
    }

    fn verify_payload(
        &self,
        _: ValidatorId,
        _: &[u8],
        _: &Hash,
        signature: &Ed25519Signature,
    ) -> bool {
        is_valid(&signature.0)
    }
}
