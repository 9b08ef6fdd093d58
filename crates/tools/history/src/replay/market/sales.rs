//! Listings with terms, offers, and the division of a sale's price.

use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::replay::model::Model;
use crate::replay::operations::require;
use crate::replay::sizes::{LISTING_BYTES, OFFER_BYTES};

const MAX_REFUND_COUNT: usize = 16_384;

impl Model {
    pub(super) fn list_item(
        &mut self,
        body: &TransactionBody,
        seller: AccountId,
        id: ItemId,
        listing: Listing,
    ) -> Result<(), Failure> {
        let item = self.get_owned_item(seller, id)?;
        let had_listing = item.listing.is_some();
        self.check_sale_terms(self.find_royalty_id(id), listing)?;
        self.set_price(body, id, Some(listing.price))?;
        let item = self.items.edit_record(id.to_index());
        (item.price, item.listing) = (None, Some(Box::new(listing)));
        if had_listing {
            self.state_bytes += LISTING_BYTES;
        } else {
            self.add_metered_bytes(LISTING_BYTES);
        }
        Ok(())
    }

    pub(in crate::replay) fn buy_item(
        &mut self,
        buyer: AccountId,
        id: ItemId,
        asset: AssetId,
        price: Amount,
    ) -> Result<(), Failure> {
        let item = self.get_live_item(id)?;
        let listing = item.listing.as_deref().copied().or(item.price.map(Listing::from_coins));
        let listing = listing.ok_or(ItemNotListed)?;
        self.check_expiry(listing.expiry_time_ms)?;
        require(asset == listing.asset, AssetMismatch)?;
        require(price == listing.price, PriceMismatch)?;
        self.debit_asset(buyer, asset, price.0.into())?;
        self.complete_sale(id, buyer, listing);
        Ok(())
    }

    pub(super) fn create_offer(
        &mut self,
        bidder: AccountId,
        terms: OfferTerms,
    ) -> Result<Created, Failure> {
        let collection = match terms.target {
            OfferTarget::Item(id) => self.get_live_item(id)?.edition.map(|entry| entry.collection),
            OfferTarget::Collection(id) => {
                self.collections.get_record(id.to_index()).ok_or(UnknownCollection)?;
                Some(id)
            }
        };
        self.check_sale_terms(collection, get_sale_terms(terms))?;
        let escrow = u128::from(terms.price.0) * u128::from(terms.quantity);
        self.debit_asset(bidder, terms.asset, escrow)?;
        let item_count = self.items.get_records().len() as u64;
        let offer = Offer { bidder, terms, item_count, remaining_quantity: terms.quantity };
        let index = self.market.offers.push_record(offer);
        self.market.offer_expiries.add_record(terms.expiry_time_ms, index);
        Ok(Created::Offer(OfferId(index)))
    }

    pub(super) fn accept_offer(
        &mut self,
        seller: AccountId,
        id: OfferId,
        item_id: ItemId,
        proceeds: AssetAmount,
    ) -> Result<(), Failure> {
        let offer = *self.market.offers.get_live_record(id.to_index()).ok_or(UnknownOffer)?;
        let terms = get_sale_terms(offer.terms);
        self.check_expiry(terms.expiry_time_ms)?;
        let item = self.get_owned_item(seller, item_id)?;
        let is_covered = match (offer.terms.target, item.edition) {
            (OfferTarget::Item(target), _) => target == item_id,
            (OfferTarget::Collection(target), Some(edition)) => {
                target == edition.collection && item_id.0 < offer.item_count
            }
            (OfferTarget::Collection(_), None) => false,
        };
        require(is_covered, ItemNotCovered)?;
        require(proceeds.asset == terms.asset, AssetMismatch)?;
        let [.., (_, seller_share)] = self.divide_price(item, terms);
        require(proceeds.amount.0 == seller_share, PriceMismatch)?;
        self.complete_sale(item_id, offer.bidder, terms);
        self.market.offers.edit_record(id.to_index()).remaining_quantity -= 1;
        if offer.remaining_quantity == 1 {
            self.remove_offer(id.to_index());
        }
        Ok(())
    }

    pub(super) fn cancel_offer(&mut self, sender: AccountId, id: OfferId) -> Result<(), Failure> {
        let offer = self.market.offers.get_live_record(id.to_index()).ok_or(UnknownOffer)?;
        require(offer.bidder == sender, NotBidder)?;
        self.remove_offer(id.to_index());
        Ok(())
    }

    pub(in crate::replay) fn refund_expired_offers(&mut self) {
        let (time_ms, market) =
            (self.timeline.get_current_times().closing_time_ms, &mut self.market);
        let indices = market.offer_expiries.take_expired(time_ms, MAX_REFUND_COUNT, |index| {
            Some(market.offers.get_live_record(index)?.terms.expiry_time_ms)
        });
        indices.into_iter().for_each(|index| self.remove_offer(index));
    }

    /// Returns the remaining escrow to the bidder.
    fn remove_offer(&mut self, index: usize) {
        let Offer { bidder, terms, remaining_quantity, .. } =
            self.market.offers.get_records()[index];
        self.credit_asset(bidder, terms.asset, terms.price.0 * u64::from(remaining_quantity));
        self.market.offers.remove_record(index);
        self.state_bytes -= OFFER_BYTES;
    }

    fn check_sale_terms(
        &self,
        collection: Option<CollectionId>,
        terms: Listing,
    ) -> Result<(), Failure> {
        self.check_asset(terms.asset)?;
        self.check_expiry(terms.expiry_time_ms)?;
        let Some(Commission { recipient, share_ppm }) = terms.commission else { return Ok(()) };
        self.check_account(recipient)?;
        let royalty_ppm = collection
            .map_or(0, |id| self.collections.get_records()[id.to_index()].terms.royalty_ppm);
        require(royalty_ppm + share_ppm <= 1_000_000, CommissionTooHigh)
    }

    pub(super) fn check_expiry(&self, expiry_time_ms: Option<u64>) -> Result<(), Failure> {
        let Some(time_ms) = expiry_time_ms else { return Ok(()) };
        let is_final = self.timeline.get_current_times().confirmed_time_ms >= time_ms;
        let failure = if is_final || self.version < 5 { ExpiryTimePassed } else { SalesSuspended };
        require(!self.has_expired(time_ms), failure)
    }

    /// Returns the royalty, the commission and the proceeds of a sale of `item`, with their payees.
    fn divide_price(&self, item: &Item, terms: Listing) -> [(AccountId, u64); 3] {
        let seller = item.owner.get_account().expect("an item in escrow is not for sale");
        let royalty =
            self.find_royalty_collection(item).map(|entry| (entry.issuer, entry.terms.royalty_ppm));
        let commission = terms.commission.map(|entry| (entry.recipient, entry.share_ppm));
        let [royalty, commission] = [royalty, commission].map(|share| {
            let (payee, share_ppm) = share.unwrap_or((seller, 0));
            (payee, (u128::from(terms.price.0) * u128::from(share_ppm) / 1_000_000) as u64)
        });
        [royalty, commission, (seller, terms.price.0 - royalty.1 - commission.1)]
    }

    /// Pays out a price that is already debited, and gives the item `id` to `buyer`.
    fn complete_sale(&mut self, id: ItemId, buyer: AccountId, terms: Listing) {
        let payments @ [.., (seller, _)] =
            self.divide_price(&self.items.get_records()[id.to_index()], terms);
        for (payee, amount) in payments {
            self.credit_asset(payee, terms.asset, amount);
        }
        self.trade_item(id, seller, buyer);
    }
}

fn get_sale_terms(terms: OfferTerms) -> Listing {
    let OfferTerms { asset, price, expiry_time_ms, commission, .. } = terms;
    Listing { asset, price, expiry_time_ms: Some(expiry_time_ms), commission }
}
