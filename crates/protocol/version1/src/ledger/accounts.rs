//! Balance arithmetic on the account table.

use crate::types::{Account, AccountId, Amount, Failure};

use crate::ledger::table::Table;

pub(crate) type AccountTable = Table<Vec<Account>>;

impl AccountTable {
    pub(crate) fn get_balance(&self, account: AccountId) -> Result<Amount, Failure> {
        let record = self.get_store().get(account.to_index()).ok_or(Failure::UnknownAccount)?;
        Ok(record.balance)
    }

    /// Subtracts `amount`, or changes nothing and fails.
    pub(crate) fn debit_coins(
        &mut self,
        account: AccountId,
        amount: Amount,
    ) -> Result<(), Failure> {
        let balance = self.get_balance(account)?.0.checked_sub(amount.0);
        self.set_balance(account, balance.ok_or(Failure::InsufficientBalance)?);
        Ok(())
    }

    /// Adds `amount`, which an earlier debit took, to an `account` that exists.
    pub(crate) fn credit_coins(&mut self, account: AccountId, amount: Amount) {
        let balance = self.get_balance(account).expect("the credited account exists");
        self.set_balance(account, balance.0.checked_add(amount.0).expect("the supply fits u64"));
    }

    /// Moves `amount`, or changes nothing and fails.
    pub(crate) fn transfer_coins(
        &mut self,
        sender: AccountId,
        recipient: AccountId,
        amount: Amount,
    ) -> Result<(), Failure> {
        self.get_balance(recipient)?;
        self.debit_coins(sender, amount)?;
        self.credit_coins(recipient, amount);
        Ok(())
    }

    fn set_balance(&mut self, account: AccountId, balance: u64) {
        let index = account.to_index();
        self.edit_record(index)[index].balance = Amount(balance);
    }
}
