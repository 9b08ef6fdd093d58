//! The participants of one DKG.

use dervanta_crypto::dkg::{self, EncryptionKey};
use dervanta_crypto::{Hash, Sampler};
use serde::{Deserialize, Serialize};

use crate::membership::Validator;
use crate::membership::group::create_dkg_parameters;
use crate::types::encoding::hash_value;
use crate::types::{GroupId, ValidatorId};

/// The sampled members and dealers of one group. A dealer is named by its `member_index`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlan {
    pub group_id: GroupId,
    pub dkg_parameters: dkg::DkgParameters,
    pub members: Vec<ValidatorId>,
    pub member_keys: Vec<EncryptionKey>,
    pub dealer_indices: Vec<u16>,
}

impl GroupPlan {
    /// Samples members from `candidates`, which ascend by ID, and dealers from the members.
    /// `context` is unique to the chain and the group, and seeds both samples.
    pub(crate) fn sample(
        group_id: GroupId,
        context: Hash,
        candidates: &[(ValidatorId, &Validator)],
        group_size: u16,
        dealer_count: u16,
    ) -> Self {
        let mut sampler = Sampler::new(hash_value("dervanta/group-sample", &context));
        let mut sample_ascending = |population: usize, count: u16| {
            let mut indices = sampler.sample_distinct(population as u64, count.into());
            indices.sort_unstable();
            indices.into_iter()
        };
        let (members, member_keys): (Vec<_>, Vec<_>) =
            sample_ascending(candidates.len(), group_size)
                .map(|index| candidates[index as usize])
                .map(|(id, validator)| (id, validator.encryption_key))
                .unzip();
        let dealer_indices =
            sample_ascending(members.len(), dealer_count).map(|index| index as u16).collect();
        let dkg_parameters = create_dkg_parameters(context, members.len());
        Self { group_id, dkg_parameters, members, member_keys, dealer_indices }
    }

    /// Returns the ID of the group.
    pub(crate) fn get_group_id(&self) -> GroupId {
        self.group_id
    }

    /// Returns the values that dealings and complaints are bound to.
    pub(crate) fn get_dkg_parameters(&self) -> &dkg::DkgParameters {
        &self.dkg_parameters
    }

    /// Returns the members, indexed by `member_index`.
    pub(crate) fn get_members(&self) -> &[ValidatorId] {
        &self.members
    }

    /// Returns the `member_index` of `validator`, or `None` if it is not a member.
    pub(crate) fn find_member_index(&self, validator: ValidatorId) -> Option<u16> {
        self.members.binary_search(&validator).ok()?.try_into().ok()
    }

    /// Returns the `member_index` of each dealer, in ascending order.
    pub(crate) fn get_dealer_indices(&self) -> &[u16] {
        &self.dealer_indices
    }

    /// Returns whether `member_index` is a dealer.
    pub(crate) fn is_dealer(&self, member_index: u16) -> bool {
        self.dealer_indices.binary_search(&member_index).is_ok()
    }

    /// Returns the number of valid dealings that qualify the group: enough that one is honest.
    pub(crate) fn get_required_dealing_count(&self) -> usize {
        compute_required_count(self.dealer_indices.len())
    }

    /// Returns the number of reports that qualify the group.
    pub(crate) fn get_required_report_count(&self) -> usize {
        compute_required_count(self.members.len())
    }
}

/// Returns 5/8 of `count`, rounded up.
fn compute_required_count(count: usize) -> usize {
    (5 * count).div_ceil(8)
}
