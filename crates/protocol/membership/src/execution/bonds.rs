//! The operations that accounts send: bond, exit, withdrawals and evidence.
//!
//! The order of the checks determines the receipt and is part of the protocol. The pairings come
//! last, so that a transaction that fails a cheap check uses no quota.

use dervanta_types::{
    AccountId, Amount, BondRequest, Evidence, Failure, ValidatorId, ValidatorRegistry,
};

use super::BlockExecution;
use crate::admission::require;
use crate::state::State;
use crate::status::Lifecycle;
use crate::validator::verify_bond_request;
use crate::{Offence, ValidatorStage};

impl ValidatorRegistry for BlockExecution<'_> {
    fn get_bond(&self) -> Amount {
        self.state.parameters.bond
    }

    fn bond_validator(
        &mut self,
        owner: AccountId,
        request: &BondRequest,
    ) -> Result<ValidatorId, Failure> {
        self.state.check_bond_request(owner, request)?;
        let has_quota = self.quotas.bonds.try_acquire(&(owner, request));
        require(has_quota, Failure::VerificationLimitExceeded)?;
        let validator = verify_bond_request(&self.chain_id, owner, request)?;

        let State { parameters, registry, churn, .. } = &mut *self.state;
        let id = registry.add_validator(validator, parameters.bond);
        churn.join_queue.push_back(id);
        Ok(id)
    }

    fn request_exit(&mut self, sender: AccountId, validator: ValidatorId) -> Result<(), Failure> {
        let stage = self.state.get_owned_lifecycle(sender, validator)?.stage;
        let can_exit = matches!(stage, ValidatorStage::Pending | ValidatorStage::Active);
        require(can_exit, Failure::AlreadyLeaving)?;

        let time = self.get_duty_time();
        let State { registry, churn, .. } = &mut *self.state;
        let lifecycle = registry.edit_lifecycle(validator);
        if lifecycle.join_height.is_some() {
            lifecycle.stage = ValidatorStage::Exiting;
            churn.exit_queue.push(validator);
            self.is_recount_due = true;
        } else {
            lifecycle.stage = ValidatorStage::Exited;
            (lifecycle.exit_height, lifecycle.last_duty_time) = (Some(self.height), time);
            churn.join_queue.retain(|&id| id != validator);
        }
        Ok(())
    }

    fn withdraw_bond(
        &mut self,
        sender: AccountId,
        validator: ValidatorId,
    ) -> Result<Amount, Failure> {
        let lifecycle = self.state.get_owned_lifecycle(sender, validator)?;
        lifecycle.check_bonded()?;
        require(
            lifecycle.is_unlocked(&self.state.bond_lock, self.get_time()),
            Failure::BondLocked,
        )?;

        let lifecycle = self.state.registry.edit_lifecycle(validator);
        lifecycle.stage = ValidatorStage::Withdrawn;
        Ok(std::mem::take(&mut lifecycle.bond))
    }

    fn withdraw_income(
        &mut self,
        sender: AccountId,
        validator: ValidatorId,
    ) -> Result<Amount, Failure> {
        self.state.get_owned_lifecycle(sender, validator)?;
        Ok(self.take_income(validator))
    }

    fn submit_evidence(&mut self, evidence: &Evidence) -> Result<(), Failure> {
        self.state.check_evidence(evidence)?;
        let has_quota = self.quotas.account_evidence.try_acquire(evidence);
        require(has_quota, Failure::VerificationLimitExceeded)?;
        self.state.verify_evidence(&self.chain_id, evidence)?;
        self.slash_validator(evidence.offender, Offence::Equivocation);
        Ok(())
    }

    fn split_reward(&mut self, reward: Amount) -> Amount {
        self.add_to_pool(reward)
    }
}

impl State {
    fn get_owned_lifecycle(
        &self,
        sender: AccountId,
        id: ValidatorId,
    ) -> Result<&Lifecycle, Failure> {
        let validator = self.registry.find_record(id).ok_or(Failure::UnknownValidator)?;
        require(validator.owner == sender, Failure::NotValidatorOwner)?;
        Ok(self.registry.get_lifecycle(id))
    }
}
