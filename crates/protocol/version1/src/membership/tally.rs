//! The public outcome of a DKG.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{CombinedDealing, Complaint, ComplaintVerdict, Dealing};
use serde::{Deserialize, Serialize};

use super::GroupPlan;
use crate::membership::Group;
use crate::membership::hashed::Hashed;
use crate::types::encoding::hash_value;
use crate::types::{Bitmap, ValidatorId};

/// The dealings, reports and unjudged complaints of one DKG. Every method takes its [`GroupPlan`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// By `dealer_index`: the dealings that passed the public check and are not excluded.
    dealings: BTreeMap<u16, Hashed<Dealing>>,
    /// The `member_index` of each dealer that has dealt, even if its dealing is excluded.
    dealers: Bitmap,
    reporters: Bitmap,
    /// In order of arrival, with the `member_index` of the reporter.
    complaint_queue: VecDeque<(u16, Hashed<[Complaint]>)>,
}

impl Tally {
    pub(crate) fn iter_dealings(&self) -> impl Iterator<Item = (u16, &Arc<Dealing>)> {
        self.dealings.iter().map(|(index, dealing)| (*index, &**dealing))
    }

    pub(crate) fn has_dealt(&self, dealer_index: u16) -> bool {
        self.dealers.contains(dealer_index.into())
    }

    pub(crate) fn get_reporters(&self) -> &Bitmap {
        &self.reporters
    }

    pub(crate) fn has_unjudged_complaints(&self) -> bool {
        let mut complaints = self.complaint_queue.iter().flat_map(|(_, list)| list.iter());
        complaints.any(|complaint| self.dealings.contains_key(&complaint.dealer_index))
    }

    /// Adds a dealing that passed the public check.
    pub(crate) fn add_dealing(&mut self, dealer_index: u16, dealing: Arc<Dealing>) {
        self.dealers.insert(dealer_index.into());
        self.dealings.insert(dealer_index, Hashed::new(dealing));
    }

    /// Counts the first report of a member, and queues at most one complaint for each dealer.
    pub(crate) fn add_report(
        &mut self,
        plan: &GroupPlan,
        member_index: u16,
        complaints: &[Complaint],
    ) {
        let index = usize::from(member_index);
        if index < plan.members.len() && self.reporters.insert(index) && !complaints.is_empty() {
            let complaints = &complaints[..complaints.len().min(plan.get_dealer_indices().len())];
            self.complaint_queue.push_back((member_index, Hashed::new(complaints)));
        }
    }

    /// Judges the oldest complaint against a dealing that is still included, and returns the
    /// offender, or `None` if there is no such complaint.
    ///
    /// A verdict excludes a dealing or drops the rest of a report, so a DKG needs at most one for
    /// each dealer and one for each member.
    pub(crate) fn judge_next_complaint(&mut self, plan: &GroupPlan) -> Option<ValidatorId> {
        loop {
            let (member_index, complaints) = self.complaint_queue.front()?;
            let open_complaint = (complaints.iter()).find_map(|complaint| {
                Some((complaint, self.dealings.get(&complaint.dealer_index)?))
            });
            let Some((complaint, dealing)) = open_complaint else {
                self.complaint_queue.pop_front();
                continue;
            };
            let member_key = &plan.member_keys[usize::from(*member_index)];
            let verdict = complaint.judge(&plan.dkg_parameters, dealing, *member_index, member_key);
            let offender = find_offender(&plan.members, *member_index, complaint, verdict);
            match verdict {
                ComplaintVerdict::BadDealing => drop(self.dealings.remove(&complaint.dealer_index)),
                ComplaintVerdict::FalseComplaint => drop(self.complaint_queue.pop_front()),
            }
            return Some(offender);
        }
    }

    pub(crate) fn has_enough_dealings(&self, plan: &GroupPlan) -> bool {
        self.dealings.len() >= plan.get_required_dealing_count()
    }

    /// Sums the dealings that remain after every complaint is judged.
    pub(crate) fn qualify_group(&self, plan: &GroupPlan) -> Option<Group> {
        if self.reporters.count_positions() < plan.get_required_report_count() {
            return None;
        }
        let dealings = self.iter_dealings().map(|(index, dealing)| (index, &**dealing));
        let combined_dealing = CombinedDealing::combine(&plan.dkg_parameters, dealings).ok()?;
        Some(Group {
            id: plan.group_id,
            members: plan.members.clone(),
            public_key: combined_dealing.group_key,
            polynomial_hash: None,
            dealing_hashes: self.dealings.values().map(Hashed::get_hash).collect(),
            dkg_context: plan.dkg_parameters.context,
            combined_dealing,
        })
    }

    pub(crate) fn compute_hash(&self) -> Hash {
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
) -> ValidatorId {
    let offender_index = match verdict {
        ComplaintVerdict::BadDealing => complaint.dealer_index,
        ComplaintVerdict::FalseComplaint => member_index,
    };
    members[usize::from(offender_index)]
}
