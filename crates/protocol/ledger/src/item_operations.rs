//! The changes of an item's listing and owner. Each replaces the item's version.

use dervanta_types::*;

use crate::Ledger;
use crate::balances::Counterparty;
use crate::execution::BlockScope;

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
        self.items.edit_owned_item(item, owner, |row| row.set_owner(item, recipient, owner, seed))
    }

    /// Gives `item`, which a draw of `creator` holds, to `recipient`.
    pub(crate) fn release_prize(&mut self, item: ItemId, creator: AccountId, recipient: AccountId) {
        let (recipient, seed) = (Owner::Account(recipient), self.version_seed);
        self.items.edit_row(item.0, |row| row.set_owner(item, recipient, creator, seed));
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
        self.debit_coins(buyer, price, BalanceCause::ItemSale, Counterparty::Account(seller))?;
        let (source, mut proceeds) = (Counterparty::Account(buyer), price);
        if let Some((issuer, royalty_ppm)) = self.collections.find_royalty(edition, seller) {
            let royalty = price.compute_share(royalty_ppm);
            self.credit_coins(issuer, royalty, BalanceCause::Royalty, source);
            proceeds.0 -= royalty.0;
        }
        self.credit_coins(seller, proceeds, BalanceCause::ItemSale, source);
        Ok(())
    }
}
