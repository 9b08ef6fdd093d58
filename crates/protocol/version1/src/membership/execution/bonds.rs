//! The operations that accounts send: bond, exit, withdraw and evidence.
//!
//! The order of the checks determines the receipt and is part of the protocol. The pairings come
//! last, so that a transaction that fails a cheap check uses no quota.

use crate::types::{
    AccountId, Amount, BondRequest, Evidence, Failure, ValidatorId, ValidatorRegistry,
};

use super::BlockExecution;
use crate::membership::state::Membership;
use crate::membership::status::Tenure;
use crate::membership::validator::{Validator, verify_bond_request};
use crate::membership::{MAX_REGISTRY_COUNT, MAX_VALIDATOR_COUNT, ValidatorStage};

impl ValidatorRegistry for BlockExecution<'_> {
    fn get_bond(&self) -> Amount {
        self.state.parameters.bond
    }

    fn bond_validator(
        &mut self,
        owner: AccountId,
        request: &BondRequest,
    ) -> Result<ValidatorId, Failure> {
        let Membership { parameters, registry, validator_sets: [.., next_set], churn, .. } =
            &mut *self.state;
        let has_capacity = next_set.len() + churn.join_queue.len() < MAX_VALIDATOR_COUNT as usize
            && registry.validators.len() < MAX_REGISTRY_COUNT as usize;
        require(has_capacity, Failure::CapacityExceeded)?;
        let validator = Validator::from_bond_request(request, owner);
        let is_unused = !registry.key_index.has_any_key(&validator);
        require(is_unused, Failure::KeyAlreadyRegistered)?;
        require(self.bond_quota.try_acquire(), Failure::VerificationLimitExceeded)?;
        let is_valid = verify_bond_request(request, &self.chain_id, owner);
        require(is_valid, Failure::InvalidBondRequest)?;

        let id = registry.add_validator(validator, parameters.bond);
        churn.join_queue.push_back(id);
        Ok(id)
    }

    fn request_exit(&mut self, sender: AccountId, validator: ValidatorId) -> Result<(), Failure> {
        let stage = self.state.get_owned_tenure(sender, validator)?.stage;
        let can_exit = matches!(stage, ValidatorStage::Pending | ValidatorStage::Active);
        require(can_exit, Failure::AlreadyLeaving)?;

        let Membership { registry, churn, .. } = &mut *self.state;
        let tenure = registry.edit_tenure(validator);
        if tenure.join_height.is_some() {
            tenure.stage = ValidatorStage::Exiting;
            churn.exit_queue.push(validator);
            self.is_recount_due = true;
        } else {
            tenure.stage = ValidatorStage::Exited;
            tenure.exit_height = Some(self.height);
            churn.join_queue.retain(|&id| id != validator);
        }
        Ok(())
    }

    fn withdraw_bond(
        &mut self,
        sender: AccountId,
        validator: ValidatorId,
    ) -> Result<Amount, Failure> {
        let tenure = self.state.get_owned_tenure(sender, validator)?;
        check_bonded(tenure)?;
        let unlock_height = tenure.get_unlock_height(self.state.parameters.evidence_period);
        require(unlock_height.is_some_and(|height| height <= self.height), Failure::BondLocked)?;

        let tenure = self.state.registry.edit_tenure(validator);
        tenure.stage = ValidatorStage::Withdrawn;
        Ok(std::mem::take(&mut tenure.bond))
    }

    fn submit_evidence(&mut self, evidence: &Evidence) -> Result<(), Failure> {
        self.state.check_evidence(evidence)?;
        require(self.evidence_quota.try_acquire(), Failure::VerificationLimitExceeded)?;
        let offender = &self.state.registry.validators[evidence.offender.to_index()];
        let is_valid =
            evidence.verify_signatures(&self.chain_id, &offender.identity_key, &offender.vote_key);
        require(is_valid, Failure::InvalidEvidence)?;
        self.slash_validator(evidence.offender);
        Ok(())
    }
}

impl Membership {
    fn get_owned_tenure(&self, sender: AccountId, id: ValidatorId) -> Result<&Tenure, Failure> {
        let validator =
            self.registry.validators.get(id.to_index()).ok_or(Failure::UnknownValidator)?;
        require(validator.owner == sender, Failure::NotValidatorOwner)?;
        Ok(self.registry.get_tenure(id))
    }

    /// Performs every check of `evidence` for the next block, except that of its signatures.
    pub(super) fn check_evidence(&self, evidence: &Evidence) -> Result<(), Failure> {
        let tenure = self.registry.tenures.get(evidence.offender.to_index());
        check_bonded(tenure.ok_or(Failure::UnknownValidator)?)?;
        let age = self.height.get_next().0.saturating_sub(evidence.height.0);
        require(age <= self.parameters.evidence_period, Failure::EvidenceExpired)
    }
}

fn check_bonded(tenure: &Tenure) -> Result<(), Failure> {
    match tenure.stage {
        ValidatorStage::Slashed => Err(Failure::AlreadySlashed),
        ValidatorStage::Withdrawn => Err(Failure::AlreadyWithdrawn),
        _ => Ok(()),
    }
}

fn require(condition: bool, failure: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(failure) }
}
