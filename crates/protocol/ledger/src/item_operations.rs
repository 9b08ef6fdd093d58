//! The changes of an item's listing and owner. Each replaces the item's version.

use dervanta_types::*;

use crate::balances::Counterparty;
use crate::execution::BlockScope;
use crate::items::ItemRow;
use crate::{Ledger, OwnershipChange, Sale, TraceEvent};

/// What a buyer pays for an item.
#[derive(Clone, Copy)]
pub(crate) struct SaleTerms {
    pub asset: AssetId,
    pub price: Amount,
    pub commission: Option<Commission>,
}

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
            (row.price, row.listing) = (price, None);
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
        let terms = SaleTerms { asset: AssetId::COIN, price, commission: None };
        let result = self.sell_item(item, buyer, None, |row| match row.price {
            Some(asking_price) if asking_price == price => Ok(terms),
            Some(_) => Err(Failure::PriceMismatch),
            None => Err(Failure::ItemNotListed),
        });
        result.map(drop)
    }

    /// Gives `item` to `buyer` and divides the price, which comes from the escrow of any `offer`.
    /// `check_item` returns the terms, and fails unless an account owns the item.
    #[inline]
    pub(crate) fn sell_item(
        &mut self,
        item: ItemId,
        buyer: AccountId,
        offer: Option<OfferId>,
        check_item: impl FnOnce(&ItemRow) -> Result<SaleTerms, Failure>,
    ) -> Result<SalePayment, Failure> {
        let (terms, seller, edition) = self.items.edit_item(item, |row| {
            let terms = check_item(row)?;
            let seller = row.owner.get_account().expect("check_item requires an account");
            row.set_owner(item, Owner::Account(buyer), seller, self.version_seed);
            Ok((terms, seller, row.get_edition()))
        })?;
        let SaleTerms { asset, price, commission } = terms;
        self.record_owner(item, Some(Owner::Account(seller)), Owner::Account(buyer));
        if offer.is_none() {
            let payee = Counterparty::Account(seller);
            self.debit_asset(buyer, asset, price, BalanceCause::ItemSale, payee)?;
        }
        let mut payment = SalePayment { asset, price, royalty: Amount(0), commission: Amount(0) };
        let source = Counterparty::Account(buyer);
        if let Some((issuer, royalty_ppm)) = self.collections.find_royalty(edition, seller) {
            payment.royalty = price.compute_share(royalty_ppm);
            self.credit_asset(issuer, asset, payment.royalty, BalanceCause::Royalty, source);
        }
        if let Some(Commission { recipient, share_ppm }) = commission {
            payment.commission = price.compute_share(share_ppm);
            self.credit_asset(
                recipient,
                asset,
                payment.commission,
                BalanceCause::Commission,
                source,
            );
        }
        self.credit_asset(
            seller,
            asset,
            payment.compute_proceeds(),
            BalanceCause::ItemSale,
            source,
        );
        self.record_event(|| TraceEvent::Sale(Sale { item, seller, buyer, payment, offer }));
        Ok(payment)
    }
}
