//! The coins of bonds and of validators' income. The [`ValidatorRegistry`] decides whose they are.
//!
//! No write set covers the registry or the totals, so nothing fails after a call of the registry.

use dervanta_types::{
    AccountId, Amount, BalanceCause, BondRequest, Failure, ValidatorId, ValidatorRegistry,
};

use crate::Ledger;
use crate::balances::Counterparty;

impl Ledger {
    /// Records the `penalties` that validators incurred in the last executed block.
    ///
    /// # Panics
    ///
    /// Panics if `penalties` exceeds the bonded coins.
    pub fn forfeit_bonds(&mut self, penalties: Amount) {
        self.debit_bonds(penalties);
        self.bonds.forfeited.0 += penalties.0;
    }

    /// Returns a copy of the ledger that also holds the coins of the validators' income, for a
    /// relaunch: the `payments` to their owners, and the `burned` remainder.
    pub fn settle_income(
        &self,
        payments: impl IntoIterator<Item = (AccountId, Amount)>,
        burned: Amount,
    ) -> Self {
        let mut ledger = self.clone();
        payments.into_iter().for_each(|(owner, amount)| ledger.pay_income(owner, amount));
        ledger.burned.0 += burned.0;
        ledger.commit_changes();
        ledger
    }

    pub(crate) fn pay_income(&mut self, owner: AccountId, amount: Amount) {
        if amount > Amount(0) {
            self.credit_coins(owner, amount, BalanceCause::ValidatorIncome, Counterparty::Protocol);
        }
    }

    pub(crate) fn bond_validator(
        &mut self,
        owner: AccountId,
        request: &BondRequest,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<ValidatorId, Failure> {
        let bond = registry.get_bond();
        self.debit_coins(owner, bond, BalanceCause::Bond, Counterparty::Protocol)?;
        let validator = registry.bond_validator(owner, request)?;
        self.bonds.bonded.0 += bond.0;
        Ok(validator)
    }

    pub(crate) fn withdraw_bond(
        &mut self,
        owner: AccountId,
        validator: ValidatorId,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<(), Failure> {
        self.refund_bond(owner, registry.withdraw_bond(owner, validator)?);
        let income = registry.withdraw_income(owner, validator);
        self.pay_income(owner, income.expect("the bond's owner can withdraw the income"));
        Ok(())
    }

    pub(crate) fn refund_bond(&mut self, owner: AccountId, amount: Amount) {
        self.debit_bonds(amount);
        self.credit_coins(owner, amount, BalanceCause::Bond, Counterparty::Protocol);
    }

    fn debit_bonds(&mut self, amount: Amount) {
        let remainder = self.bonds.bonded.0.checked_sub(amount.0);
        self.bonds.bonded =
            Amount(remainder.expect("the registry's bonds sum to the bonded coins"));
    }
}
