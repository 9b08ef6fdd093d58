//! The transactions that correct validators send at each height, until the state shows their effect.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::Ed25519Signature;
use dervanta_crypto::dkg::Dealing;
use dervanta_membership::{Event, GroupEntry, KeySetup, Membership, Phase};
use dervanta_types::*;

use super::arithmetic::{create_complaint, create_dealing, is_bad_dealing, is_bad_share};
use super::{Condition, Population};

/// Heights from the block that makes a dealing or report due to the first that can include it.
const RESPONSE_DELAY: u64 = 2;
const HEARTBEAT_POLL_INTERVAL: u64 = 16;

/// Returns a transaction for the block after `membership`.
pub(super) fn create_transaction(
    membership: &Membership,
    validator: ValidatorId,
    operation: ValidatorOperation,
) -> ValidatorTransaction {
    let signed_height = membership.get_height().get_next();
    let body = ValidatorTransactionBody { validator, signed_height, operation };
    ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) }
}

/// What validators remember besides the state.
#[derive(Default)]
pub(super) struct Members {
    /// One bad dealing of each qualified group that has one, with its `dealer_index`.
    bad_dealings: BTreeMap<GroupId, (u16, Arc<Dealing>)>,
    heartbeat_senders: Vec<ValidatorId>,
}

impl Members {
    pub fn record_event(&mut self, event: &Event) {
        match event {
            Event::Qualified { group, dealings } => {
                let bad_dealing = dealings.iter().find(|(_, dealing)| is_bad_dealing(dealing));
                self.bad_dealings.extend(bad_dealing.map(|dealing| (group.id, dealing.clone())));
            }
            Event::Discarded { group_id, .. } | Event::Retired { group_id, .. } => {
                self.bad_dealings.remove(group_id);
            }
            _ => {}
        }
    }

    pub fn has_bad_dealing(&self, group_id: GroupId) -> bool {
        self.bad_dealings.contains_key(&group_id)
    }

    /// Returns a true late complaint for each member of `entry` that has a bad share.
    pub fn list_late_complaints(
        &self,
        entry: &GroupEntry,
    ) -> Vec<(ValidatorId, ValidatorOperation)> {
        let (group, group_id) = (entry.get_group(), entry.get_group().id);
        let Some((dealer_index, dealing)) = self.bad_dealings.get(&group_id) else {
            return Vec::new();
        };
        let complaint = create_complaint(*dealer_index);
        let operation =
            ValidatorOperation::LateComplaint { group_id, dealing: dealing.clone(), complaint };
        (group.members.iter().zip(&dealing.encrypted_shares))
            .filter(|(_, share)| is_bad_share(share))
            .map(|(&id, _)| (id, operation.clone()))
            .collect()
    }

    pub fn list_correct_transactions(
        &mut self,
        membership: &Membership,
        population: &Population,
        isolates_victims: impl Fn(GroupId) -> bool,
    ) -> Vec<ValidatorTransaction> {
        if membership.get_height().0.is_multiple_of(HEARTBEAT_POLL_INTERVAL) {
            self.heartbeat_senders = membership.iter_validators().map(|(id, _)| id).collect();
        }
        self.heartbeat_senders.retain(|&id| membership.needs_heartbeat(id));
        let mut operations: Vec<_> = (self.heartbeat_senders.iter())
            .map(|&id| (id, ValidatorOperation::Heartbeat { nonce: [0; 16] }))
            .collect();
        for setup in membership.get_key_setups() {
            let are_victims_isolated = isolates_victims(setup.get_group_id());
            operations.extend(list_setup_operations(membership, setup, are_victims_isolated));
        }
        for entry in membership.get_qualified_groups() {
            operations.extend(self.list_late_complaints(entry));
        }
        let is_sent = |(id, operation): &(_, _)| match population.get_condition(*id) {
            Condition::Correct => true,
            Condition::Crashed => false,
            // It needs a heartbeat to join.
            Condition::Faulty => matches!(operation, ValidatorOperation::Heartbeat { .. }),
        };
        (operations.into_iter())
            .filter(is_sent)
            .map(|(id, operation)| create_transaction(membership, id, operation))
            .collect()
    }
}

/// Returns what each member of `setup` sends if it is correct.
fn list_setup_operations(
    membership: &Membership,
    setup: &KeySetup,
    are_victims_isolated: bool,
) -> Vec<(ValidatorId, ValidatorOperation)> {
    let (plan, group_id) = (setup.get_plan(), setup.get_group_id());
    let phase_length = membership.get_parameters().dkg_phase_length;
    let height = membership.get_height().get_next();
    let is_due = |first_height: Height| first_height.0 - 1 + RESPONSE_DELAY <= height.0;
    let dealing = Arc::new(create_dealing(plan.get_dkg_parameters(), &[]));
    let bad_dealings: Vec<_> =
        setup.get_dealings().filter(|(_, dealing)| is_bad_dealing(dealing)).collect();

    let mut operations = Vec::new();
    for (index, &id) in (0..).zip(plan.get_members()) {
        let complaints: Vec<_> = (bad_dealings.iter())
            .filter(|(_, dealing)| is_bad_share(&dealing.encrypted_shares[usize::from(index)]))
            .map(|(dealer_index, _)| create_complaint(*dealer_index))
            .collect();
        let deal_height = setup.find_deal_height(index, phase_length);
        if setup.get_phase() == Phase::Deal
            && deal_height.is_some_and(is_due)
            && !setup.has_dealt(index)
        {
            operations.push((id, ValidatorOperation::Deal { group_id, dealing: dealing.clone() }));
        }
        if setup.has_reported(index) || (are_victims_isolated && !complaints.is_empty()) {
            continue;
        }
        if let Some(&complaint) = complaints.first() {
            operations.push((id, ValidatorOperation::Complaint { group_id, complaint }));
        }
        if setup.get_phase() == Phase::Report && is_due(setup.get_deal_deadline().get_next()) {
            operations.push((id, ValidatorOperation::Report { group_id, complaints }));
        }
    }
    operations
}
