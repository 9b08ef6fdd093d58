//! Debits and credits. No other code changes a balance, so the trace has every change.

use dervanta_types::{
    AccountId, Amount, AssetId, BalanceCause, DrawId, Failure, HoldingKey, OfferId, TableId,
};

use crate::{BalanceChange, Ledger, TraceEvent};

/// The other side of a debit or credit.
#[derive(Clone, Copy)]
pub(crate) enum Counterparty {
    Account(AccountId),
    Draw(DrawId),
    Table(TableId),
    Offer(OfferId),
    /// The block's fees, the bonded coins, or the supply of an asset.
    Protocol,
}

impl Ledger {
    /// Performs [`Self::debit_asset`] for the coin.
    pub(crate) fn debit_coins(
        &mut self,
        account: AccountId,
        amount: Amount,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) -> Result<(), Failure> {
        self.debit_asset(account, AssetId::COIN, amount, cause, counterparty)
    }

    /// Performs [`Self::credit_asset`] for the coin.
    pub(crate) fn credit_coins(
        &mut self,
        account: AccountId,
        amount: Amount,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) {
        self.credit_asset(account, AssetId::COIN, amount, cause, counterparty);
    }

    /// Performs [`Self::transfer_asset`] for the coin.
    pub(crate) fn transfer_coins(
        &mut self,
        sender: AccountId,
        recipient: AccountId,
        amount: Amount,
        cause: BalanceCause,
    ) -> Result<(), Failure> {
        self.transfer_asset([sender, recipient], AssetId::COIN, amount, cause)
    }

    /// Subtracts `amount` from an `account` that exists, or changes no balance and fails.
    #[inline]
    pub(crate) fn debit_asset(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) -> Result<(), Failure> {
        self.change_balance(account, asset, -i128::from(amount.0), cause, counterparty)
            .ok_or(Failure::InsufficientBalance)
    }

    /// Adds `amount`, which is part of the supply, to an `account` that exists.
    #[inline]
    pub(crate) fn credit_asset(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) {
        self.change_balance(account, asset, amount.0.into(), cause, counterparty)
            .expect("the supply fits u64");
    }

    /// Moves `amount` from a `sender` that exists.
    #[inline]
    pub(crate) fn transfer_asset(
        &mut self,
        [sender, recipient]: [AccountId; 2],
        asset: AssetId,
        amount: Amount,
        cause: BalanceCause,
    ) -> Result<(), Failure> {
        self.accounts.check_existence(recipient)?;
        self.debit_asset(sender, asset, amount, cause, Counterparty::Account(recipient))?;
        self.credit_asset(recipient, asset, amount, cause, Counterparty::Account(sender));
        Ok(())
    }

    /// Debits a `cost` that may exceed every possible balance.
    pub(crate) fn debit_cost(
        &mut self,
        account: AccountId,
        asset: AssetId,
        cost: u128,
        cause: BalanceCause,
        escrow: Counterparty,
    ) -> Result<(), Failure> {
        let cost = Amount(cost.try_into().map_err(|_| Failure::InsufficientBalance)?);
        self.debit_asset(account, asset, cost, cause, escrow)
    }

    /// Credits an `amount` that [`Self::debit_cost`] has moved to `escrow`.
    pub(crate) fn credit_escrow(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: u128,
        cause: BalanceCause,
        escrow: Counterparty,
    ) {
        let amount = Amount(amount.try_into().expect("the supply fits u64"));
        self.credit_asset(account, asset, amount, cause, escrow);
    }

    /// Ensures that a later credit of `asset` to `account` creates no record.
    #[inline]
    pub(crate) fn open_holding(&mut self, account: AccountId, asset: AssetId) {
        if asset != AssetId::COIN {
            self.market.open_holding(HoldingKey { account, asset });
        }
    }

    #[inline]
    fn change_balance(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: i128,
        cause: BalanceCause,
        counterparty: Counterparty,
    ) -> Option<()> {
        let add_amount = |balance: &mut Amount| {
            balance.0 = (i128::from(balance.0) + amount).try_into().ok()?;
            Some(*balance)
        };
        let balance = if asset == AssetId::COIN {
            self.accounts.edit_row(account.0, add_amount)?
        } else {
            let key = HoldingKey { account, asset };
            let index = match amount {
                ..0 => self.market.find_holding(key)?,
                0 => return Some(()),
                1.. => self.market.open_holding(key),
            };
            self.market.holdings.edit_row(index, |holding| add_amount(&mut holding.balance))?
        };
        self.record_event(|| {
            let mut change = BalanceChange {
                account,
                amount,
                balance,
                cause,
                counterparty: None,
                draw: None,
                table: None,
                offer: None,
            };
            match counterparty {
                Counterparty::Account(account) => change.counterparty = Some(account),
                Counterparty::Draw(draw) => change.draw = Some(draw),
                Counterparty::Table(table) => change.table = Some(table),
                Counterparty::Offer(offer) => change.offer = Some(offer),
                Counterparty::Protocol => {}
            }
            match asset {
                AssetId::COIN => TraceEvent::Balance(change),
                _ => TraceEvent::Holding(asset, change),
            }
        });
        Some(())
    }
}
