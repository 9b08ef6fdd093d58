//! The mathematics of distributed key generation over a broadcast channel, with no I/O.
//!
//! 1. Each dealer publishes a [`Dealing`], which everybody checks with [`Dealing::verify_public`].
//! 2. Each member checks its share with [`DecodedDealing::verify_share`]. If that fails, or the
//!    dealing does not decode, it publishes a [`Complaint`], which anybody can judge.
//! 3. Everybody sums the remaining dealings into a [`CombinedDealing`], from which a member
//!    recovers its secret share. Members also compute [`sum_polynomials`].
//!
//! Only the constant term of a dealing must lie in G2. Any other commitment may be any point of
//! the curve, and stands for its G2 component. That projection is linear, so it is applied once to
//! each result instead of a subgroup check to each of the inputs.

mod batch;
mod combined;
mod complaint;
mod dealing;
mod decoded;
mod encryption;
mod proof;

use serde::{Deserialize, Serialize};

pub use self::batch::DealingBatch;
pub use self::combined::{CombinedDealing, sum_polynomials};
pub use self::complaint::{Complaint, ComplaintVerdict};
pub use self::dealing::Dealing;
pub use self::decoded::DecodedDealing;
pub use self::encryption::{DecryptionKey, EncryptedShare, EncryptionKey, SharedSecret};
pub use self::proof::Proof;
use crate::Hash;

/// The values on which all participants of one DKG agree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DkgParameters {
    /// Binds every proof and ciphertext to this DKG. It must be unique to the chain and the group.
    pub context: Hash,
    /// Number of members, each of which receives one share.
    pub member_count: u16,
    /// Number of shares that recover a signature.
    pub threshold: u16,
}

/// Reason that a dealing cannot be created, accepted or combined.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum DkgError {
    #[error("threshold {threshold} is outside 1..={member_count}")]
    ThresholdOutOfRange { threshold: u16, member_count: u16 },
    #[error("member_index {member_index} is out of range for member_count {member_count}")]
    MemberIndexOutOfRange { member_index: u16, member_count: usize },
    #[error("commitment_count {commitment_count} differs from threshold {threshold}")]
    CommitmentCountMismatch { commitment_count: usize, threshold: u16 },
    #[error("share_count {share_count} differs from member_count {member_count}")]
    ShareCountMismatch { share_count: usize, member_count: u16 },
    #[error("encryption key {key} is the identity or not a Ristretto point")]
    InvalidEncryptionKey { key: EncryptionKey },
    #[error("commitment at coefficient_index {coefficient_index} is not a valid point")]
    InvalidCommitment { coefficient_index: usize },
    #[error("encrypted share of member_index {member_index} is not a canonical scalar")]
    InvalidEncryptedShare { member_index: u16 },
    #[error("constant_term_proof is invalid for dealer_index {dealer_index}")]
    InvalidConstantTermProof { dealer_index: u16 },
    #[error("ephemeral_key_proof is invalid for dealer_index {dealer_index}")]
    InvalidEphemeralKeyProof { dealer_index: u16 },
    #[error("dealer_index {dealer_index} occurs more than once")]
    DuplicateDealer { dealer_index: u16 },
    #[error("dealing of dealer_index {dealer_index} was decoded with different parameters")]
    ParametersMismatch { dealer_index: u16 },
    #[error("dealing count is 0, expected at least 1")]
    NoDealings,
}

/// Checks that there is at least one dealer and that none repeats.
fn check_dealer_indices(dealer_indices: impl Iterator<Item = u16>) -> Result<(), DkgError> {
    let mut seen_indices = std::collections::BTreeSet::new();
    for dealer_index in dealer_indices {
        if !seen_indices.insert(dealer_index) {
            return Err(DkgError::DuplicateDealer { dealer_index });
        }
    }
    if seen_indices.is_empty() { Err(DkgError::NoDealings) } else { Ok(()) }
}

/// Returns the hash that binds proofs and ciphertexts to one dealer in the DKG of `context`.
fn hash_dealer_context(context: &Hash, dealer_index: u16) -> Hash {
    crate::hash_parts("dervanta/dkg/dealer", &[&context.0, &dealer_index.to_be_bytes()])
}
