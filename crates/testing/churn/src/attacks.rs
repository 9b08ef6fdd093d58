//! The transactions of faulty validators, which act together.

use std::sync::Arc;

use clap::ValueEnum;
use dervanta_crypto::Ed25519Signature;
use dervanta_membership::{
    KeySetup, MAX_DEALER_COUNT, MAX_LATE_VERDICTS_PER_BLOCK, Membership, Phase,
};
use dervanta_types::*;

use super::arithmetic::{create_complaint, create_dealing};
use super::members::{Members, create_transaction};
use super::{Condition, Population};

/// [`Attack::BadShares`] targets one in this many DKGs.
const TARGET_INTERVAL: u32 = 16;
/// A target's correct members with a valid share are this many below the threshold.
const MISSING_SHARE_COUNT: usize = 6;
/// Number of heights after an activation at which an accomplice sends its complaint.
const COMPLAINT_HEIGHT_COUNT: u64 = 4;

/// A strategy of the faulty validators. Whatever the strategy, faulty producers censor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Attack {
    /// In every 16th DKG, all faulty dealers deal bad shares to so many correct members that the
    /// rest cannot sign. In every 32nd, the victims' complaints and reports are also lost until
    /// the group qualifies. False late complaints then compete with theirs.
    BadShares,
    /// Reports hold 128 complaints against a member that is no dealer.
    PaddedReports,
    /// In every group, a dealer deals a bad share to an accomplice, which complains after the
    /// activation.
    LateComplaints,
    /// Each validator sends 2 heartbeats and 2 pieces of invalid evidence for each block.
    Flood,
}

type Operations = Vec<(ValidatorId, ValidatorOperation)>;

pub(super) struct Adversary<'a> {
    pub attacks: &'a [Attack],
    pub membership: &'a Membership,
    pub population: &'a Population,
}

impl Adversary<'_> {
    pub fn isolates_victims(&self, group_id: GroupId) -> bool {
        self.is_target(group_id) && group_id.0.is_multiple_of(2 * TARGET_INTERVAL)
    }

    pub fn list_transactions(&self, members: &Members) -> Vec<ValidatorTransaction> {
        let membership = self.membership;
        let mut operations = Vec::new();
        membership
            .get_key_setups()
            .for_each(|setup| self.add_setup_operations(setup, &mut operations));
        let mut pending_ids =
            membership.get_qualified_groups().iter().map(|entry| entry.get_group().id);
        if pending_ids.any(|id| self.isolates_victims(id) && members.has_bad_dealing(id)) {
            self.add_false_late_complaints(&mut operations);
        }
        for entry in membership.get_active_entries() {
            let age = membership.get_height().0 - entry.get_status().activation_height.0;
            if age < COMPLAINT_HEIGHT_COUNT {
                let complaints = members.list_late_complaints(entry).into_iter();
                operations.extend(complaints.filter(|(id, _)| self.is_faulty(*id)));
            }
        }
        if self.attacks.contains(&Attack::Flood) {
            self.add_flood(&mut operations);
        }
        (operations.into_iter())
            .map(|(id, operation)| create_transaction(membership, id, operation))
            .collect()
    }

    fn is_faulty(&self, id: ValidatorId) -> bool {
        self.population.get_condition(id) == Condition::Faulty
    }

    fn is_target(&self, group_id: GroupId) -> bool {
        self.attacks.contains(&Attack::BadShares) && group_id.0.is_multiple_of(TARGET_INTERVAL)
    }

    /// Faulty dealers deal at once, and do not report, so that they may send late complaints.
    fn add_setup_operations(&self, setup: &KeySetup, operations: &mut Operations) {
        let (plan, group_id) = (setup.get_plan(), setup.get_group_id());
        let (members, parameters) = (plan.get_members(), plan.get_dkg_parameters());
        let (faulty_indices, correct_indices): (Vec<u16>, Vec<u16>) = (0..parameters.member_count)
            .partition(|&index| self.is_faulty(members[usize::from(index)]));
        let dealer_indices: Vec<_> =
            faulty_indices.iter().copied().filter(|&index| plan.is_dealer(index)).collect();
        let list_victims = |dealer_index| {
            if self.is_target(group_id) {
                let valid_count =
                    usize::from(parameters.threshold).saturating_sub(MISSING_SHARE_COUNT);
                return correct_indices.get(valid_count..);
            }
            let is_colluding =
                self.attacks.contains(&Attack::LateComplaints) && dealer_index == dealer_indices[0];
            dealer_indices.get(1..2).filter(|_| is_colluding)
        };
        // A target needs the faulty members' reports to qualify.
        let is_padded = self.attacks.contains(&Attack::PaddedReports) && !self.is_target(group_id);
        for &index in &faulty_indices {
            let operation = match setup.get_phase() {
                Phase::Deal if plan.is_dealer(index) && !setup.has_dealt(index) => {
                    let victim_indices = list_victims(index).unwrap_or_default();
                    let dealing = Arc::new(create_dealing(parameters, victim_indices));
                    ValidatorOperation::Deal { group_id, dealing }
                }
                Phase::Report if is_padded => {
                    let complaints = vec![create_complaint(u16::MAX); MAX_DEALER_COUNT.into()];
                    ValidatorOperation::Report { group_id, complaints }
                }
                Phase::Report if !plan.is_dealer(index) && !setup.has_reported(index) => {
                    ValidatorOperation::Report { group_id, complaints: Vec::new() }
                }
                _ => continue,
            };
            operations.push((members[usize::from(index)], operation));
        }
    }

    /// Exceeds the quota of late verdicts with complaints about the group nearest to activation.
    fn add_false_late_complaints(&self, operations: &mut Operations) {
        let entry = &self.membership.get_qualified_groups()[0];
        let group = entry.get_group();
        let dealers = (group.combined_dealing.ephemeral_keys.iter())
            .map(|&(index, _)| (index, group.members[usize::from(index)]));
        let (senders, correct_dealers): (Vec<_>, Vec<_>) =
            dealers.partition(|(_, id)| self.is_faulty(*id));
        let Some(&(dealer_index, _)) = correct_dealers.first() else { return };
        let operation = ValidatorOperation::LateComplaint {
            group_id: group.id,
            dealing: Arc::new(create_dealing(&group.get_dkg_parameters(), &[])),
            complaint: create_complaint(dealer_index),
        };
        let senders = senders.into_iter().take(MAX_LATE_VERDICTS_PER_BLOCK as usize + 1);
        operations.extend(senders.map(|(_, id)| (id, operation.clone())));
    }

    fn add_flood(&self, operations: &mut Operations) {
        let height = self.membership.get_height().get_next();
        let validator_set = self.membership.get_validator_set(height);
        let Some(&offender) = validator_set.iter().find(|&&id| !self.is_faulty(id)) else { return };
        for &id in validator_set.iter().filter(|&&id| self.is_faulty(id)) {
            for index in 0..2 {
                let proposals =
                    [1, 2].map(|byte| (BlockId([byte; 32]), Ed25519Signature([index; 64])));
                let conflict = Conflict::Proposals(proposals);
                let evidence = Box::new(Evidence { offender, height, view: View(0), conflict });
                operations.push((id, ValidatorOperation::Heartbeat { nonce: [index; 16] }));
                operations.push((id, ValidatorOperation::SubmitEvidence(evidence)));
            }
        }
    }
}
