//! The changes of an item's listing and owner. Each replaces the item's version.

use dervanta_types::*;

use crate::balances::Counterparty;
use crate::execution::BlockScope;
use crate::{Ledger, OwnershipChange, Sale, TraceEvent};

impl Ledger {
    /// Lists `item` at `price`, or cancels its listing for `None`.
    pub(crate) fn set_listing(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        owner: AccountId,
        item: ItemId,
        price: Option<Amount>,
    ) -> Result<(), Failure> {
        let Some(seed) = self.version_seed else {
            return self.set_listing_by_sequence(scope, body, owner, item, price);
        };
        self.items.edit_owned_item(item, owner, |row| {
            row.price = price;
            row.version = match price {
                Some(_) => scope.transaction_id.get_listing_version(),
                None => seed.derive_item_version(item, row.version),
            };
        })
    }

    /// Gives `item` to `recipient`, if `owner` holds it.
    pub(crate) fn transfer_item(
        &mut self,
        item: ItemId,
        owner: AccountId,
        recipient: Owner,
    ) -> Result<(), Failure> {
        let seed = self.version_seed;
        self.items
            .edit_owned_item(item, owner, |row| row.set_owner(item, recipient, owner, seed))?;
        self.record_owner(item, Some(Owner::Account(owner)), recipient);
        Ok(())
    }

    /// Adds a change of the owner of `item` to the trace.
    pub(crate) fn record_owner(
        &mut self,
        item: ItemId,
        previous_owner: Option<Owner>,
        owner: Owner,
    ) {
        self.record_event(|| {
            TraceEvent::Ownership(OwnershipChange { item, previous_owner, owner })
        });
    }

    /// Gives `item`, which a draw of `creator` holds, to `recipient`.
    pub(crate) fn release_prize(&mut self, item: ItemId, creator: AccountId, recipient: AccountId) {
        let (recipient, seed) = (Owner::Account(recipient), self.version_seed);
        let draw = self.items.edit_row(item.0, |row| {
            let draw = row.owner;
            row.set_owner(item, recipient, creator, seed);
            draw
        });
        self.record_owner(item, Some(draw), recipient);
    }

    pub(crate) fn buy_item(
        &mut self,
        buyer: AccountId,
        item: ItemId,
        price: Amount,
    ) -> Result<(), Failure> {
        let (seller, edition) = self.items.edit_item(item, |row| match (row.owner, row.price) {
            (Owner::Account(seller), Some(asking_price)) if asking_price == price => {
                row.set_owner(item, Owner::Account(buyer), seller, self.version_seed);
                Ok((seller, row.get_edition()))
            }
            (_, Some(_)) => Err(Failure::PriceMismatch),
            (_, None) => Err(Failure::ItemNotListed),
        })?;
        self.record_owner(item, Some(Owner::Account(seller)), Owner::Account(buyer));
        self.debit_coins(buyer, price, BalanceCause::ItemSale, Counterparty::Account(seller))?;
        let (source, mut royalty) = (Counterparty::Account(buyer), Amount(0));
        if let Some((issuer, royalty_ppm)) = self.collections.find_royalty(edition, seller) {
            royalty = price.compute_share(royalty_ppm);
            self.credit_coins(issuer, royalty, BalanceCause::Royalty, source);
        }
        self.credit_coins(seller, Amount(price.0 - royalty.0), BalanceCause::ItemSale, source);
        self.record_event(|| TraceEvent::Sale(Sale { item, seller, buyer, price, royalty }));
        Ok(())
    }
}
