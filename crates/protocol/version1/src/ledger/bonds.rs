//! The coins of bonds. The [`ValidatorRegistry`] decides whose they are.

use crate::types::{
    AccountId, Amount, BondRequest, Created, Failure, ValidatorId, ValidatorRegistry,
};

use crate::ledger::Ledger;

impl Ledger {
    /// Records the `penalties` that validators incurred in the last executed block.
    ///
    /// # Panics
    ///
    /// Panics if `penalties` exceeds the bonded coins.
    pub(crate) fn forfeit_bonds(&mut self, penalties: Amount) {
        self.debit_bonds(penalties);
        self.bonds.forfeited.0 += penalties.0;
    }

    pub(crate) fn bond_validator(
        &mut self,
        owner: AccountId,
        request: &BondRequest,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<Created, Failure> {
        let bond = registry.get_bond();
        if self.accounts.get_balance(owner)? < bond {
            return Err(Failure::InsufficientBalance);
        }
        let validator = registry.bond_validator(owner, request)?;
        self.accounts.debit_coins(owner, bond).expect("the balance covers the bond");
        self.bonds.bonded.0 += bond.0;
        Ok(Created::Validator(validator))
    }

    pub(crate) fn withdraw_bond(
        &mut self,
        owner: AccountId,
        validator: ValidatorId,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<Created, Failure> {
        let bond = registry.withdraw_bond(owner, validator)?;
        self.debit_bonds(bond);
        self.accounts.credit_coins(owner, bond);
        Ok(Created::Nothing)
    }

    fn debit_bonds(&mut self, amount: Amount) {
        let remainder = self.bonds.bonded.0.checked_sub(amount.0);
        self.bonds.bonded =
            Amount(remainder.expect("the registry's bonds sum to the bonded coins"));
    }
}
