//! The public outcome of a DKG, which genesis and the chain compute with the same code.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{Complaint, ComplaintVerdict, Dealing};
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{Bitmap, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::encoded_size::{EncodedSize, count_list_bytes};
use crate::error::CeremonyError;
use crate::group_plan::GroupPlan;
use crate::hashed::Hashed;
use crate::{DealingArithmetic, Group, Offence};

/// The dealings, reports and pending complaints of one DKG. Every method takes its [`GroupPlan`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DkgTally {
    /// By `dealer_index`: the dealings that passed the public check and are not excluded.
    dealings: BTreeMap<u16, Hashed<Dealing>>,
    /// The `member_index` of each dealer that has dealt, even if its dealing is excluded.
    dealers: Bitmap,
    reporters: Bitmap,
    /// In order of arrival, with the `member_index` of the sender.
    complaint_queue: VecDeque<(u16, Hashed<[Complaint]>)>,
}

impl DkgTally {
    pub fn iter_dealings(&self) -> impl Iterator<Item = (u16, &Arc<Dealing>)> {
        self.dealings.iter().map(|(index, dealing)| (*index, &**dealing))
    }

    pub fn has_dealt(&self, dealer_index: u16) -> bool {
        self.dealers.contains(dealer_index.into())
    }

    pub fn get_reporters(&self) -> &Bitmap {
        &self.reporters
    }

    pub fn has_pending_complaints(&self) -> bool {
        let mut complaints = self.complaint_queue.iter().flat_map(|(_, list)| list.iter());
        complaints.any(|complaint| self.dealings.contains_key(&complaint.dealer_index))
    }

    /// Adds a dealing that passed the public check.
    pub fn add_dealing(&mut self, dealer_index: u16, dealing: Arc<Dealing>) {
        self.dealers.insert(dealer_index.into());
        self.dealings.insert(dealer_index, Hashed::new(dealing));
    }

    /// Counts the first report of a member, and queues at most one complaint for each dealer.
    pub fn add_report(&mut self, plan: &GroupPlan, member_index: u16, complaints: &[Complaint]) {
        let index = usize::from(member_index);
        if index < plan.members.len() && self.reporters.insert(index) && !complaints.is_empty() {
            let complaints = &complaints[..complaints.len().min(plan.get_dealer_indices().len())];
            self.complaint_queue.push_back((member_index, Hashed::new(complaints)));
        }
    }

    /// Returns whether the dealing that `complaint` accuses is included, and `member_index` has no
    /// complaint that awaits its verdict.
    pub fn accepts_complaint(&self, member_index: u16, complaint: &Complaint) -> bool {
        self.dealings.contains_key(&complaint.dealer_index)
            && self.complaint_queue.iter().all(|(index, _)| *index != member_index)
    }

    /// Queues a complaint that is not part of a report.
    pub fn add_complaint(&mut self, member_index: u16, complaint: Complaint) {
        self.complaint_queue.push_back((member_index, Hashed::new([complaint])));
    }

    /// Judges the oldest complaint against a dealing that is still included, and returns the
    /// offender, or `None` if there is no such complaint.
    ///
    /// A verdict excludes a dealing or drops the rest of a report, so a DKG needs at most one for
    /// each dealer and two for each member.
    pub fn evaluate_next_complaint(
        &mut self,
        plan: &GroupPlan,
        arithmetic: &dyn DealingArithmetic,
    ) -> Option<(ValidatorId, Offence)> {
        loop {
            let (member_index, complaints) = self.complaint_queue.front()?;
            let open_complaint = (complaints.iter()).find_map(|complaint| {
                Some((complaint, self.dealings.get(&complaint.dealer_index)?))
            });
            let Some((complaint, dealing)) = open_complaint else {
                self.complaint_queue.pop_front();
                continue;
            };
            let (parameters, key) =
                (&plan.dkg_parameters, &plan.member_keys[usize::from(*member_index)]);
            let verdict =
                arithmetic.evaluate_complaint(complaint, parameters, dealing, *member_index, key);
            let conviction = find_offender(&plan.members, *member_index, complaint, verdict);
            match verdict {
                ComplaintVerdict::BadDealing => drop(self.dealings.remove(&complaint.dealer_index)),
                ComplaintVerdict::FalseComplaint => drop(self.complaint_queue.pop_front()),
            }
            return Some(conviction);
        }
    }

    pub fn check_dealing_count(&self, plan: &GroupPlan) -> Result<(), CeremonyError> {
        let (group_id, dealing_count) = (plan.group_id, self.dealings.len());
        let required_count = plan.get_required_dealing_count();
        let error = CeremonyError::InsufficientDealings { group_id, dealing_count, required_count };
        if dealing_count < required_count { Err(error) } else { Ok(()) }
    }

    fn check_report_count(&self, plan: &GroupPlan) -> Result<(), CeremonyError> {
        let (group_id, report_count) = (plan.group_id, self.reporters.count_positions());
        let required_count = plan.get_required_report_count();
        let error = CeremonyError::InsufficientReports { group_id, report_count, required_count };
        if report_count < required_count { Err(error) } else { Ok(()) }
    }

    /// Sums the dealings that remain after every complaint is judged.
    pub fn qualify_group(
        &self,
        plan: &GroupPlan,
        arithmetic: &dyn DealingArithmetic,
    ) -> Result<Group, CeremonyError> {
        self.check_dealing_count(plan)?;
        self.check_report_count(plan)?;
        let dealings: Vec<_> =
            self.iter_dealings().map(|(index, dealing)| (index, &**dealing)).collect();
        let combined_dealing = arithmetic.combine_dealings(&plan.dkg_parameters, &dealings)?;
        Ok(Group {
            id: plan.group_id,
            members: plan.members.clone(),
            public_key: combined_dealing.group_key,
            polynomial_hash: None,
            dealing_hashes: self.dealings.values().map(Hashed::get_hash).collect(),
            dkg_context: plan.dkg_parameters.context,
            combined_dealing,
        })
    }

    /// Returns whether every index names a member of `plan`.
    pub fn is_consistent(&self, plan: &GroupPlan) -> bool {
        let member_count = plan.members.len();
        let complainants = self.complaint_queue.iter().map(|(index, _)| index);
        self.dealings.keys().chain(complainants).all(|&index| usize::from(index) < member_count)
            && self.dealers.is_bounded_by(member_count)
            && self.reporters.is_bounded_by(member_count)
    }

    pub fn compute_hash(&self) -> Hash {
        let Self { dealings, dealers, reporters, complaint_queue } = self;
        let dealings: Vec<_> =
            dealings.iter().map(|(index, dealing)| (index, dealing.get_hash())).collect();
        let complaints: Vec<_> =
            complaint_queue.iter().map(|(index, list)| (index, list.get_hash())).collect();
        hash_value("dervanta/dkg-tally", &(dealings, dealers, reporters, complaints))
    }
}

/// Returns the one of `members` that `verdict` on the `complaint` of `member_index` convicts.
pub(crate) fn find_offender(
    members: &[ValidatorId],
    member_index: u16,
    complaint: &Complaint,
    verdict: ComplaintVerdict,
) -> (ValidatorId, Offence) {
    let (offender_index, offence) = match verdict {
        ComplaintVerdict::BadDealing => (complaint.dealer_index, Offence::BadDealing),
        ComplaintVerdict::FalseComplaint => (member_index, Offence::FalseComplaint),
    };
    (members[usize::from(offender_index)], offence)
}

impl EncodedSize for DkgTally {
    fn count_encoded_bytes(&self) -> usize {
        let Self { dealings, dealers, reporters, complaint_queue } = self;
        count_list_bytes(
            dealings
                .iter()
                .map(|(index, dealing)| get_encoded_size(index) + dealing.count_encoded_bytes()),
        ) + get_encoded_size(&(dealers, reporters))
            + count_list_bytes(complaint_queue.iter().map(EncodedSize::count_encoded_bytes))
    }
}
