//! The participants of one DKG, and its deal step.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::dkg::{Dealing, DecodedDealing, EncryptionKey};
use dervanta_crypto::{Hash, Sampler, dkg};
use dervanta_types::encoding::hash_value;
use dervanta_types::{GroupId, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::error::CeremonyError;
use crate::group::create_dkg_parameters;
use crate::hashed::Digest;
use crate::registry::Registry;
use crate::{Identity, Validator};

/// The sampled members and dealers of one group. A dealer is named by its `member_index`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlan {
    pub(super) group_id: GroupId,
    pub(super) dkg_parameters: dkg::DkgParameters,
    pub(super) members: Vec<ValidatorId>,
    pub(super) member_keys: Vec<EncryptionKey>,
    dealer_indices: Vec<u16>,
}

/// A sampled dealer's dealing that passed every check that needs no secret.
#[derive(Debug, Clone)]
pub struct AcceptedDealing {
    pub(super) dealing: Arc<Dealing>,
    pub(super) decoded_dealing: DecodedDealing,
}

impl GroupPlan {
    /// Samples members from `candidates`, and dealers from the members. `context` is unique to the
    /// chain and the group, and seeds both samples.
    ///
    /// An omitted validator is `None`. It keeps its index in the shuffle, so omitting one replaces
    /// at most that member, instead of yielding an independent sample.
    pub(crate) fn sample(
        group_id: GroupId,
        context: Hash,
        candidates: &[Option<(ValidatorId, &Validator)>],
        group_size: u16,
        dealer_count: u16,
    ) -> Self {
        let mut sampler = Sampler::new(hash_value("dervanta/group-sample", &context));
        let omitted_count = candidates.iter().filter(|candidate| candidate.is_none()).count();
        let sample_count = usize::from(group_size) + omitted_count;
        let indices = sampler.sample_distinct(candidates.len() as u64, sample_count);
        let keys_by_member: BTreeMap<_, _> = (indices.into_iter())
            .filter_map(|index| candidates[index as usize])
            .take(group_size.into())
            .map(|(id, validator)| (id, validator.encryption_key))
            .collect();
        let (members, member_keys): (Vec<_>, Vec<_>) = keys_by_member.into_iter().unzip();
        let indices = sampler.sample_distinct(members.len() as u64, dealer_count.into());
        let mut dealer_indices: Vec<_> = indices.into_iter().map(|index| index as u16).collect();
        dealer_indices.sort_unstable();
        let dkg_parameters = create_dkg_parameters(context, members.len());
        Self { group_id, dkg_parameters, members, member_keys, dealer_indices }
    }

    /// Returns the ID of the group.
    pub fn get_group_id(&self) -> GroupId {
        self.group_id
    }

    /// Returns the values that dealings and complaints are bound to.
    pub fn get_dkg_parameters(&self) -> &dkg::DkgParameters {
        &self.dkg_parameters
    }

    /// Returns the members, indexed by `member_index`.
    pub fn get_members(&self) -> &[ValidatorId] {
        &self.members
    }

    /// Returns the `member_index` of `validator`, or `None` if it is not a member.
    pub fn find_member_index(&self, validator: ValidatorId) -> Option<u16> {
        self.members.binary_search(&validator).ok()?.try_into().ok()
    }

    /// Returns the `member_index` of each dealer, in ascending order.
    pub fn get_dealer_indices(&self) -> &[u16] {
        &self.dealer_indices
    }

    /// Returns whether `member_index` is a dealer.
    pub fn is_dealer(&self, member_index: u16) -> bool {
        self.dealer_indices.binary_search(&member_index).is_ok()
    }

    /// Returns the number of valid dealings that qualify the group: enough that one is honest.
    pub fn get_required_dealing_count(&self) -> usize {
        compute_required_count(self.dealer_indices.len())
    }

    /// Returns the number of reports that qualify the group.
    pub fn get_required_report_count(&self) -> usize {
        compute_required_count(self.members.len())
    }

    /// Creates the dealing of `dealer_index`. A repeated call returns the same dealing.
    pub fn create_dealing(
        &self,
        dealer_index: u16,
        identity: &Identity,
    ) -> Result<Dealing, CeremonyError> {
        self.check_dealer(dealer_index)?;
        self.check_member(dealer_index, identity)?;
        let seed = &identity.dealing_seed;
        Ok(Dealing::create(&self.dkg_parameters, dealer_index, &self.member_keys, seed)?)
    }

    /// Checks the dealing that `dealer_index` published. An error excludes it from the DKG.
    pub fn accept_dealing(
        &self,
        dealer_index: u16,
        dealing: Dealing,
    ) -> Result<AcceptedDealing, CeremonyError> {
        self.check_dealer(dealer_index)?;
        let decoded_dealing = DecodedDealing::decode(&self.dkg_parameters, dealer_index, &dealing)?;
        Ok(AcceptedDealing { dealing: Arc::new(dealing), decoded_dealing })
    }

    fn check_dealer(&self, member_index: u16) -> Result<(), CeremonyError> {
        let error = CeremonyError::NotDealer { group_id: self.group_id, member_index };
        if self.is_dealer(member_index) { Ok(()) } else { Err(error) }
    }

    /// Returns whether the lists agree in length and name only registered validators.
    pub(crate) fn is_consistent(&self, registry: &Registry) -> bool {
        let member_count = self.members.len();
        registry.is_valid_member_list(&self.members)
            && self.member_keys.len() == member_count
            && self.dealer_indices.iter().all(|&index| usize::from(index) < member_count)
            && self.dkg_parameters
                == create_dkg_parameters(self.dkg_parameters.context, member_count)
    }

    pub(super) fn check_member(
        &self,
        member_index: u16,
        identity: &Identity,
    ) -> Result<(), CeremonyError> {
        let key = identity.decryption_key.get_encryption_key();
        if self.member_keys.get(usize::from(member_index)) != Some(&key) {
            return Err(CeremonyError::NotMember { group_id: self.group_id, member_index });
        }
        Ok(())
    }
}

/// Returns 5/8 of `count`, rounded up.
fn compute_required_count(count: usize) -> usize {
    (5 * count).div_ceil(8)
}

impl Digest for GroupPlan {}
