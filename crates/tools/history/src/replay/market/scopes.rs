//! What a scoped key may sign, and what that takes from its budgets.

use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::replay::model::Model;
use crate::replay::operations::require;

/// What one operation needs from a grant.
struct Scope {
    permission: Permission,
    budget: (BudgetKind, u64),
    /// A record that does not exist has no counterparty.
    counterparties: [Option<AccountId>; 2],
}

impl Model {
    /// Returns whether the current block accepts `key` as a signer for `account`.
    pub(in crate::replay) fn is_scoped_key_valid(
        &self,
        account: AccountId,
        key: &ScopedKey,
    ) -> bool {
        self.market.grants.get_live_record(key.grant.to_index()).is_some_and(|grant| {
            (grant.account, grant.terms.public_key) == (account, key.public_key)
                && key.grant >= self.market.get_account_grants(account).min_grant
                && !self.has_expired(grant.terms.expiry_time_ms)
        })
    }

    pub(in crate::replay) fn get_budget(&self, id: GrantId, kind: BudgetKind) -> u64 {
        let budgets = &self.market.grants.get_records()[id.to_index()].terms.budgets;
        budgets.iter().find(|budget| budget.kind == kind).map_or(0, |budget| budget.amount.0)
    }

    pub(in crate::replay) fn debit_budget(
        &mut self,
        id: GrantId,
        kind: BudgetKind,
        amount: u128,
    ) -> Result<(), Failure> {
        require(amount <= self.get_budget(id, kind).into(), BudgetExceeded)?;
        let budgets = &mut self.market.grants.edit_record(id.to_index()).terms.budgets;
        if let Some(budget) = budgets.iter_mut().find(|budget| budget.kind == kind) {
            budget.amount.0 -= amount as u64;
        }
        Ok(())
    }

    /// Checks that the grant `id` permits `operation`, and debits the budget of that.
    pub(in crate::replay) fn use_grant(
        &mut self,
        id: GrantId,
        operation: &Operation,
    ) -> Result<(), Failure> {
        let Scope { permission, budget: (kind, amount), counterparties } =
            self.find_scope(operation).expect("the form check has verified the scope");
        let terms = &self.market.grants.get_records()[id.to_index()].terms;
        require(terms.permissions.contains(&permission), NotPermitted)?;
        let is_listed = |account| terms.counterparties.contains(account);
        require(counterparties.iter().flatten().all(is_listed), NotPermitted)?;
        self.debit_budget(id, kind, amount.into())
    }

    fn find_scope(&self, operation: &Operation) -> Option<Scope> {
        use BudgetKind::{Editions, Items, Minting, Spending};
        use Operation::*;

        let find_issuer = |item| self.get_live_item(item).ok().map(|item| item.issuer);
        let find_creator =
            |id: DrawId| self.draws.get_live_record(id.to_index()).map(|draw| draw.creator);
        let (coins, mut item_recipient) = (Spending(AssetId::COIN), None);
        let (permission, budget, counterparty) = match *operation {
            Transfer { recipient, amount } => {
                (Permission::Transfer, (coins, amount.0), Some(recipient))
            }
            TransferItem { item, recipient } => {
                item_recipient = Some(recipient);
                (Permission::TransferItem, (Items, 1), find_issuer(item))
            }
            ListItem { item, .. } => (Permission::Sell, (Items, 1), find_issuer(item)),
            CancelListing { item } => (Permission::Sell, (Items, 0), find_issuer(item)),
            BuyItem { item, price } => (Permission::Buy, (coins, price.0), find_issuer(item)),
            BuyTicketsWithTotal { draw, total, .. } => {
                (Permission::BuyTickets, (coins, total.0), find_creator(draw))
            }
            BurnItem { item } => (Permission::Burn, (Items, 1), find_issuer(item)),
            MintEditions { collection, count, .. } => {
                (Permission::Mint, (Editions(collection), count.into()), None)
            }
            _ => match *operation.get_market_operation()? {
                MarketOperation::TransferAsset { asset, amount, recipient } => {
                    (Permission::Transfer, (Spending(asset), amount.0), Some(recipient))
                }
                MarketOperation::ListItem { item, .. }
                | MarketOperation::AcceptOffer { item, .. } => {
                    (Permission::Sell, (Items, 1), find_issuer(item))
                }
                MarketOperation::BuyItem { item, asset, price } => {
                    (Permission::Buy, (Spending(asset), price.0), find_issuer(item))
                }
                MarketOperation::BuyTickets { draw, asset, total, .. } => {
                    (Permission::BuyTickets, (Spending(asset), total.0), find_creator(draw))
                }
                MarketOperation::Play(PlayRequest { table, asset, total, .. }) => {
                    let table = self.market.tables.get_record(table.to_index());
                    (Permission::Play, (Spending(asset), total.0), table.map(|table| table.creator))
                }
                MarketOperation::BurnAsset { asset, amount } => {
                    (Permission::Burn, (Spending(asset), amount.0), None)
                }
                MarketOperation::MintAsset { asset, amount, .. } => {
                    (Permission::Mint, (Minting(asset), amount.0), None)
                }
                _ => return None,
            },
        };
        Some(Scope { permission, budget, counterparties: [counterparty, item_recipient] })
    }
}
