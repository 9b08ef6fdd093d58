//! The checks and the order of entries, which producers and execution share.
//!
//! The state holds no IDs of validator transactions. Instead each one ceases to be useful once it
//! has executed.

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    AccountId, BondRequest, Capacity, ChainId, Entry, Evidence, Failure, GroupId, Height,
    Operation, REGION_COUNT, Region, ValidatorId, ValidatorOperation, ValidatorPriority,
    ValidatorTransactionBody, is_within_validity_window,
};

use crate::dkg_tally::find_offender;
use crate::parameters::VALIDATOR_ID_LIMIT;
use crate::state::State;
use crate::validator::{is_valid_address, verify_bond_request};
use crate::{
    DealingArithmetic, KeySetup, MAX_REGISTRY_COUNT, MAX_VALIDATOR_COUNT, Offence, Phase,
    Registration,
};

/// The `due_height` of a transaction that nothing waits for.
const NOT_DUE: Height = Height(u64::MAX);

/// Reason that a producer does not include an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The validator transaction is outdated or malformed. Its signer may be correct.
    #[error("the next block would ignore the validator transaction")]
    NoEffect,
    /// A check with curve operations failed, as it does in every state.
    #[error(transparent)]
    Invalid(#[from] Failure),
}

impl State {
    /// An account operation that fails a cheap check passes: it uses no quota, and its sender pays
    /// for the receipt.
    pub(crate) fn verify_entry(
        &self,
        chain_id: &ChainId,
        entry: &Entry,
        arithmetic: &dyn DealingArithmetic,
    ) -> Result<(), Rejection> {
        let body = match entry {
            Entry::Validator(transaction) => &transaction.body,
            Entry::Account(transaction) => {
                let sender = transaction.body.sender;
                return Ok(self.verify_operation(chain_id, sender, &transaction.body.operation)?);
            }
        };
        if !self.is_useful(body) {
            return Err(Rejection::NoEffect);
        }
        match &body.operation {
            ValidatorOperation::SubmitEvidence(evidence) => {
                self.verify_evidence(chain_id, evidence)?;
            }
            ValidatorOperation::LateComplaint { group_id, dealing, complaint } => {
                let member = body.validator;
                let (_, offence) =
                    self.evaluate_late_complaint(arithmetic, member, *group_id, dealing, complaint);
                require(offence == Offence::BadDealing, Failure::InvalidEvidence)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn verify_operation(
        &self,
        chain_id: &ChainId,
        sender: AccountId,
        operation: &Operation,
    ) -> Result<(), Failure> {
        match operation {
            Operation::Bond(request) if self.check_bond_request(sender, request).is_ok() => {
                verify_bond_request(chain_id, sender, request).map(drop)
            }
            Operation::SubmitEvidence(evidence) => match self.check_evidence(evidence) {
                Ok(()) => self.verify_evidence(chain_id, evidence),
                // The offender could be registered before the entry executes.
                Err(failure) => require(evidence.offender < self.registry.get_next_id(), failure),
            },
            Operation::CreateAccount { .. }
            | Operation::Transfer { .. }
            | Operation::MintItem { .. }
            | Operation::TransferItem { .. }
            | Operation::ListItem { .. }
            | Operation::CancelListing { .. }
            | Operation::BuyItem { .. }
            | Operation::CreateDraw(_)
            | Operation::BuyTickets { .. }
            | Operation::CancelDraw { .. }
            | Operation::Bond(_)
            | Operation::Exit { .. }
            | Operation::Withdraw { .. }
            | Operation::WithdrawIncome { .. }
            | Operation::BurnItem { .. }
            | Operation::ChangeKey { .. }
            | Operation::SetRecoveryKey { .. }
            | Operation::RecoverAccount { .. }
            | Operation::CreateCollection(_)
            | Operation::MintEditions { .. }
            | Operation::Market(_)
            | Operation::CreateDrawWithRules { .. }
            | Operation::BuyTicketsWithTotal { .. } => Ok(()),
        }
    }

    /// Performs every check of `request` that needs no curve operation.
    pub(crate) fn check_bond_request(
        &self,
        owner: AccountId,
        request: &BondRequest,
    ) -> Result<(), Failure> {
        let Self { registry, validator_sets: [.., next_set], churn, .. } = self;
        let has_capacity = next_set.len() + churn.join_queue.len() < MAX_VALIDATOR_COUNT as usize
            && registry.iter_validators().len() < MAX_REGISTRY_COUNT as usize
            && registry.get_next_id() < VALIDATOR_ID_LIMIT;
        require(has_capacity, Failure::CapacityExceeded)?;
        let validator = Registration::from_bond_request(request, owner).validator;
        require(registry.key_index.check_unused(&validator).is_ok(), Failure::KeyAlreadyRegistered)
    }

    /// Performs every check of `evidence` for the next block, except that of its signatures.
    pub(crate) fn check_evidence(&self, evidence: &Evidence) -> Result<(), Failure> {
        let lifecycle = self.registry.find_lifecycle(evidence.offender);
        lifecycle.ok_or(Failure::UnknownValidator)?.check_bonded()?;
        let age = self.height.get_next().0.saturating_sub(evidence.height.0);
        require(age <= self.parameters.evidence_period, Failure::EvidenceExpired)
    }

    /// Verifies the signatures of `evidence`, which has passed [`Self::check_evidence`].
    pub(crate) fn verify_evidence(
        &self,
        chain_id: &ChainId,
        evidence: &Evidence,
    ) -> Result<(), Failure> {
        let offender = self.registry.get_record(evidence.offender);
        let is_valid = evidence.verify_signatures(
            chain_id,
            &offender.identity_key,
            &offender.vote_key,
            self.get_vote_scheme(evidence.height),
        );
        require(is_valid, Failure::InvalidEvidence)
    }

    /// Returns the validator that a useful late complaint of `member` convicts.
    pub(crate) fn evaluate_late_complaint(
        &self,
        arithmetic: &dyn DealingArithmetic,
        member: ValidatorId,
        group_id: GroupId,
        dealing: &Dealing,
        complaint: &Complaint,
    ) -> (ValidatorId, Offence) {
        let group = self.groups.find_entry(group_id).expect("the complaint is useful").get_group();
        let member_index = group.find_member_index(member).expect("the complaint is useful");
        let (parameters, key) =
            (group.get_dkg_parameters(), &self.registry.get_record(member).encryption_key);
        let verdict =
            arithmetic.evaluate_complaint(complaint, &parameters, dealing, member_index, key);
        find_offender(&group.members, member_index, complaint, verdict)
    }

    pub(crate) fn get_priority(
        &self,
        body: &ValidatorTransactionBody,
        seed: &Hash,
    ) -> ValidatorPriority {
        let rank_inputs = (seed, body.validator, body.operation.get_group_id());
        ValidatorPriority {
            kind: body.operation.get_kind(),
            due_height: self.find_due_height(body).unwrap_or(NOT_DUE),
            sender_rank: hash_value("dervanta/sender-rank", &rank_inputs),
        }
    }

    fn find_due_height(&self, body: &ValidatorTransactionBody) -> Option<Height> {
        match body.operation {
            // Senders are served in round-robin order.
            ValidatorOperation::Heartbeat { .. } => {
                Some(self.registry.find_lifecycle(body.validator)?.heartbeat_execution_height)
            }
            ValidatorOperation::Deal { group_id, .. } => {
                Some(self.find_key_setup(group_id)?.deal_deadline)
            }
            ValidatorOperation::Report { group_id, .. }
            | ValidatorOperation::Complaint { group_id, .. } => {
                Some(self.find_key_setup(group_id)?.report_deadline)
            }
            ValidatorOperation::LateComplaint { group_id, .. } => {
                let index = self.groups.find_qualified_index(group_id)?;
                Some(self.groups.qualified[index].status.activation_height)
            }
            ValidatorOperation::SetAddress { .. }
            | ValidatorOperation::SetRegion(_)
            | ValidatorOperation::StartRegion
            | ValidatorOperation::SetCapacity(_)
            | ValidatorOperation::CertifyParticipation(_)
            | ValidatorOperation::SignalReadiness { .. }
            | ValidatorOperation::SubmitEvidence(_) => None,
        }
    }

    /// Performs every check of `body` for the next block that needs no curve operation.
    pub(crate) fn is_useful(&self, body: &ValidatorTransactionBody) -> bool {
        let (sender, height) = (body.validator, self.height.get_next());
        let Some(lifecycle) = self.registry.find_lifecycle(sender) else { return false };
        if !is_within_validity_window(body.get_expiry(), height) || !lifecycle.has_duties(height) {
            return false;
        }
        // A slashed validator has no bond left to forfeit for a bad dealing or a false complaint.
        if lifecycle.is_slashed() && body.operation.is_key_setup() {
            return false;
        }
        // The condition on `signed_height` stops a replay from restoring an old value.
        let is_change_permitted = |last_change_height: Option<Height>| {
            last_change_height.is_none_or(|last_height| {
                body.signed_height > last_height
                    && height.0.saturating_sub(last_height.0) >= self.parameters.epoch_length
            })
        };
        match &body.operation {
            // A replay must not take the sender's slot at a producer. A restart fence is signed
            // again at each height, so it does not stay behind the heartbeat of an earlier run.
            ValidatorOperation::Heartbeat { .. } => {
                Some(body.signed_height) > lifecycle.last_heartbeat
            }
            ValidatorOperation::SetAddress { address } => {
                is_change_permitted(lifecycle.address_change_height)
                    && is_valid_address(address)
                    && *address != self.registry.get_record(sender).address
            }
            ValidatorOperation::SignalReadiness { version } => {
                self.upgrade.accepts_signal(sender, *version)
            }
            ValidatorOperation::CertifyParticipation(certificate) => {
                let sample = self.extension.participation.sample.as_ref();
                sample.is_some_and(|sample| sample.accepts_certificate(sender, certificate))
            }
            ValidatorOperation::StartRegion => {
                self.has_extension()
                    && is_change_permitted(lifecycle.region_change_height)
                    && lifecycle.region == Region::UNDECLARED
            }
            ValidatorOperation::SetCapacity(capacity) => {
                let record = self.get_declaration_record(sender);
                self.has_extension()
                    && is_change_permitted(record.capacity_change_height)
                    && *capacity <= Capacity::FULL
                    && *capacity != record.capacity
            }
            ValidatorOperation::SetRegion(region) => {
                is_change_permitted(lifecycle.region_change_height)
                    && usize::from(region.0) < REGION_COUNT
                    && *region != lifecycle.region
            }
            ValidatorOperation::SubmitEvidence(evidence) => {
                !lifecycle.is_slashed()
                    && !lifecycle.has_sent_invalid_evidence
                    && self.check_evidence(evidence).is_ok()
            }
            ValidatorOperation::Deal { group_id, .. } => {
                self.find_member(*group_id, sender).is_some_and(|(setup, index)| {
                    setup.phase == Phase::Deal
                        && setup.plan.is_dealer(index)
                        && !setup.has_dealt(index)
                })
            }
            ValidatorOperation::Complaint { group_id, complaint } => {
                self.find_member(*group_id, sender).is_some_and(|(setup, index)| {
                    !setup.has_reported(index) && setup.tally.accepts_complaint(index, complaint)
                })
            }
            ValidatorOperation::Report { group_id, complaints } => {
                self.find_member(*group_id, sender).is_some_and(|(setup, index)| {
                    let mut dealer_indices = complaints.iter().map(|entry| entry.dealer_index);
                    setup.phase == Phase::Report
                        && !setup.has_reported(index)
                        && dealer_indices.clone().is_sorted_by(|left, right| left < right)
                        && dealer_indices.all(|dealer_index| setup.has_dealt(dealer_index))
                })
            }
            ValidatorOperation::LateComplaint { group_id, dealing, complaint } => {
                self.is_late_complaint_useful(sender, *group_id, dealing, complaint)
            }
        }
    }

    /// Returns the DKG of `group_id`, and the `member_index` of `validator`.
    fn find_member(&self, group_id: GroupId, validator: ValidatorId) -> Option<(&KeySetup, u16)> {
        let setup = self.find_key_setup(group_id)?;
        Some((setup, setup.plan.find_member_index(validator)?))
    }

    /// Either verdict on a useful late complaint takes a bond or discards a group.
    fn is_late_complaint_useful(
        &self,
        sender: ValidatorId,
        group_id: GroupId,
        dealing: &Dealing,
        complaint: &Complaint,
    ) -> bool {
        let Some(entry) = self.groups.find_entry(group_id) else { return false };
        let (group, dealer_index) = (entry.get_group(), complaint.dealer_index);
        let Some(dealing_hash) = group.find_dealing_hash(dealer_index) else { return false };
        let dealer = self.registry.get_lifecycle(group.members[usize::from(dealer_index)]);
        group.find_member_index(sender).is_some_and(|index| !entry.has_reported(index))
            && (!dealer.is_slashed() || self.groups.find_qualified_index(group_id).is_some())
            && dealing.compute_hash() == dealing_hash
    }
}

pub(crate) fn require(condition: bool, failure: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(failure) }
}
