//! Escrowed offers: their creation, acceptance and refund.

use dervanta_types::*;

use super::sales::{check_expiry, check_payment};
use crate::balances::Counterparty;
use crate::item_operations::SaleTerms;
use crate::market::list_expired_ids;
use crate::{BlockContext, Ledger};

/// Maximum number of expired offers that one block refunds.
const MAX_OFFER_REFUND_COUNT: usize = 16_384;

impl Ledger {
    pub(super) fn create_offer(
        &mut self,
        bidder: AccountId,
        terms: OfferTerms,
        context: &BlockContext,
    ) -> Result<OfferId, Failure> {
        let id = OfferId(self.market.offers.get_next_index()?);
        let royalty_ppm = self.find_target_royalty(terms.target)?;
        self.check_asset(terms.asset)?;
        check_expiry(Some(terms.expiry_time_ms), context)?;
        self.check_commission(terms.commission, royalty_ppm)?;
        let item_count = self.items.get_record_count();
        let offer = Offer { bidder, terms, item_count, remaining_quantity: terms.quantity };
        let (cause, escrow) = (BalanceCause::OfferEscrow, Counterparty::Offer(id));
        self.debit_cost(bidder, terms.asset, offer.compute_escrow(), cause, escrow)?;
        self.market.offers.push_record(offer)?;
        self.market.indices.offer_expiries.insert((terms.expiry_time_ms, id));
        Ok(id)
    }

    pub(super) fn accept_offer(
        &mut self,
        seller: AccountId,
        id: OfferId,
        item: ItemId,
        proceeds: (AssetId, Amount),
        context: &BlockContext,
    ) -> Result<(), Failure> {
        let offer = self.get_offer(id).ok_or(Failure::UnknownOffer)?;
        let OfferTerms { asset, price, commission, expiry_time_ms, .. } = offer.terms;
        check_expiry(Some(expiry_time_ms), context)?;
        let payment = self.sell_item(item, offer.bidder, Some(id), |row| {
            if row.owner != Owner::Account(seller) {
                return Err(Failure::NotItemOwner);
            }
            let terms = SaleTerms { asset, price, commission };
            offer
                .covers_item(item, row.get_edition())
                .then_some(terms)
                .ok_or(Failure::ItemNotCovered)
        })?;
        check_payment(proceeds, (asset, payment.compute_proceeds().0.into()))?;
        match offer.remaining_quantity {
            1 => self.remove_offer(id, &offer),
            _ => self.market.offers.edit_record(id.0, |offer| offer.remaining_quantity -= 1),
        }
        Ok(())
    }

    pub(super) fn cancel_offer(&mut self, sender: AccountId, id: OfferId) -> Result<(), Failure> {
        let offer = self.get_offer(id).ok_or(Failure::UnknownOffer)?;
        (offer.bidder == sender).then(|| self.refund_offer(id, &offer)).ok_or(Failure::NotBidder)
    }

    /// The closing time never falls, so a false timestamp cannot remove an offer.
    pub(crate) fn refund_expired_offers(&mut self, closing_time_ms: u64) {
        let expiries = &self.market.indices.offer_expiries;
        for id in list_expired_ids(expiries, closing_time_ms, MAX_OFFER_REFUND_COUNT) {
            self.refund_offer(id, &self.get_offer(id).expect("an indexed offer is in the state"));
        }
    }

    /// Returns the highest royalty that a sale to an offer for `target` pays.
    pub(super) fn find_target_royalty(&self, target: OfferTarget) -> Result<u32, Failure> {
        let collection = match target {
            OfferTarget::Collection(collection) => collection,
            OfferTarget::Item(item) => {
                let row = self.items.get_row(item.0).filter(|row| row.owner != Owner::Burned);
                let Some(edition) = row.ok_or(Failure::UnknownItem)?.get_edition() else {
                    return Ok(0);
                };
                edition.collection
            }
        };
        let record = self.collections.get_collection(collection);
        Ok(record.ok_or(Failure::UnknownCollection)?.terms.royalty_ppm)
    }

    fn refund_offer(&mut self, id: OfferId, offer: &Offer) {
        let (cause, escrow) = (BalanceCause::OfferEscrow, Counterparty::Offer(id));
        self.credit_escrow(offer.bidder, offer.terms.asset, offer.compute_escrow(), cause, escrow);
        self.remove_offer(id, offer);
    }

    fn remove_offer(&mut self, id: OfferId, offer: &Offer) {
        self.market.offers.edit_row(id.0, Option::take);
        self.market.indices.offer_expiries.remove(&(offer.terms.expiry_time_ms, id));
    }
}
