//! The replicated record of one threshold group.

use dervanta_crypto::dkg::{self, CombinedDealing};
use dervanta_crypto::{BlsPublicKey, Hash};
use serde::{Deserialize, Serialize};

use crate::types::{GroupId, GroupKey, ValidatorId, compute_threshold};

/// The result of one DKG. It never changes.
///
/// It holds all that a member with an empty disk needs to recover its share. It omits the
/// public polynomial, because non-members never use it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Index of the group, in order of creation.
    pub id: GroupId,
    /// The members in ascending order. A member's index in this list is its `member_index`.
    pub members: Vec<ValidatorId>,
    /// Verifies the group's threshold signatures.
    pub public_key: BlsPublicKey,
    /// Hash of the sum of the qualified dealings' commitments, in a genesis group.
    /// On the chain only members compute that sum, from the dealings that `dealing_hashes` names.
    pub polynomial_hash: Option<Hash>,
    /// Hashes of the qualified dealings, in the order of `combined_dealing.ephemeral_keys`.
    pub dealing_hashes: Vec<Hash>,
    /// The context that the DKG's proofs and ciphertexts are bound to.
    pub dkg_context: Hash,
    /// The ephemeral keys of the qualified dealings, and each member's summed ciphertext.
    pub combined_dealing: CombinedDealing,
}

impl Group {
    /// Returns the ID and the public key.
    pub(crate) fn get_key(&self) -> GroupKey {
        GroupKey { group_id: self.id, public_key: self.public_key }
    }

    /// Returns the values that the group's dealings and complaints are bound to.
    pub(crate) fn get_dkg_parameters(&self) -> dkg::DkgParameters {
        create_dkg_parameters(self.dkg_context, self.members.len())
    }

    /// Returns the hash of the dealing of `dealer_index`, if that dealing qualified.
    pub(crate) fn find_dealing_hash(&self, dealer_index: u16) -> Option<Hash> {
        let dealers = &self.combined_dealing.ephemeral_keys;
        Some(self.dealing_hashes[dealers.iter().position(|entry| entry.0 == dealer_index)?])
    }

    /// Returns the `member_index` of `validator`, or `None` if it is not a member.
    pub(crate) fn find_member_index(&self, validator: ValidatorId) -> Option<u16> {
        self.members.binary_search(&validator).ok()?.try_into().ok()
    }
}

pub(crate) fn create_dkg_parameters(context: Hash, member_count: usize) -> dkg::DkgParameters {
    let threshold = compute_threshold(member_count) as u16;
    dkg::DkgParameters { context, member_count: member_count as u16, threshold }
}
