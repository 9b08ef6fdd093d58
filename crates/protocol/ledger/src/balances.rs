//! Debits and credits. No other code changes a balance, so the trace has every change.

use dervanta_types::{AccountId, Amount, BalanceCause, DrawId, Failure};

use crate::{BalanceChange, Ledger, TraceEvent};

/// The other side of a debit or credit.
#[derive(Clone, Copy)]
pub(crate) enum Counterparty {
    Account(AccountId),
    Draw(DrawId),
    /// The block's fees, or the bonded coins.
    Protocol,
}

impl Ledger {
    /// Subtracts `amount` from an `account` that exists, or changes no balance and fails.
    pub(crate) fn debit_coins(
        &mut self,
        account: AccountId,
        amount: Amount,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) -> Result<(), Failure> {
        self.change_balance(account, -i128::from(amount.0), cause, counterparty)
            .ok_or(Failure::InsufficientBalance)
    }

    /// Adds `amount`, which an earlier debit took, to an `account` that exists.
    pub(crate) fn credit_coins(
        &mut self,
        account: AccountId,
        amount: Amount,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) {
        self.change_balance(account, amount.0.into(), cause, counterparty)
            .expect("the supply fits u64");
    }

    /// Moves `amount` from a `sender` that exists.
    pub(crate) fn transfer_coins(
        &mut self,
        sender: AccountId,
        recipient: AccountId,
        amount: Amount,
        cause: BalanceCause,
    ) -> Result<(), Failure> {
        self.accounts.check_existence(recipient)?;
        self.debit_coins(sender, amount, cause, Counterparty::Account(recipient))?;
        self.credit_coins(recipient, amount, cause, Counterparty::Account(sender));
        Ok(())
    }

    #[inline]
    fn change_balance(
        &mut self,
        account: AccountId,
        amount: i128,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) -> Option<()> {
        let balance = self.accounts.edit_row(account.0, |balance| {
            balance.0 = (i128::from(balance.0) + amount).try_into().ok()?;
            Some(*balance)
        })?;
        self.record_event(|| {
            let (counterparty, draw) = match counterparty {
                Counterparty::Account(account) => (Some(account), None),
                Counterparty::Draw(draw) => (None, Some(draw)),
                Counterparty::Protocol => (None, None),
            };
            TraceEvent::Balance(BalanceChange {
                account,
                amount,
                balance,
                cause,
                counterparty,
                draw,
            })
        });
        Some(())
    }
}
