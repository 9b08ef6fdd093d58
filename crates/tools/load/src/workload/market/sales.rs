//! Listings with terms, and offers.

use dervanta_types::*;
use rand::RngExt;

use super::Studio;
use crate::Request;
use crate::workload::Workload;

const COMMISSION_PPM: u32 = 25_000;
/// Nobody uses a listing or an offer this shortly before its expiry.
const EXPIRY_MARGIN_MS: u64 = 5_000;

impl Workload {
    pub(super) fn list_item_with_terms(&mut self, studio: Studio, now_ms: u64) -> Option<Request> {
        let item = self.items.take_unlisted(&mut self.rng)?;
        let listing = Listing {
            asset: self.sample_asset(studio),
            price: self.sample_amount(),
            expiry_time_ms: self.rng.random_bool(0.5).then(|| self.sample_expiry_ms(now_ms)),
            commission: self.sample_commission(),
        };
        Some(item.create_request(MarketOperation::ListItem { item: item.id, listing }.into()))
    }

    /// The owner cancels a listing that is about to expire.
    pub(super) fn buy_listing(&mut self, now_ms: u64) -> Option<Request> {
        let item = self.items.take_listed_with_terms(&mut self.rng)?;
        let Listing { asset, price, expiry_time_ms, .. } = item.listing?;
        if expiry_time_ms.is_some_and(|time_ms| time_ms < now_ms + EXPIRY_MARGIN_MS) {
            return Some(item.create_request(Operation::CancelListing { item: item.id }));
        }
        Some(self.add_payer(asset, MarketOperation::BuyItem { item: item.id, asset, price }))
    }

    /// Bids for an unlisted item, or for its collection. The item stays in its pool.
    pub(super) fn create_offer(&mut self, studio: Studio, now_ms: u64) -> Option<Request> {
        let item = self.items.sample_unlisted(&mut self.rng)?;
        let (target, quantity) = match item.edition {
            Some(edition) => {
                (OfferTarget::Collection(edition.collection), self.rng.random_range(1..=3))
            }
            None => (OfferTarget::Item(item.id), 1),
        };
        let terms = OfferTerms {
            target,
            asset: self.sample_asset(studio),
            price: self.sample_amount(),
            quantity,
            expiry_time_ms: self.sample_expiry_ms(now_ms),
            commission: self.sample_commission(),
        };
        Some(self.add_payer(terms.asset, MarketOperation::CreateOffer(terms)))
    }

    /// An offer for which no unlisted item is found is left to expire.
    pub(super) fn accept_offer(&mut self, now_ms: u64) -> Option<Request> {
        let (id, mut offer) = self.take_offer(now_ms)?;
        let item = self.items.take_unlisted_if(|item| offer.covers_item(item.id, item.edition))?;
        offer.remaining_quantity -= 1;
        self.market.offers.extend((offer.remaining_quantity > 0).then_some((id, offer)));
        let (asset, proceeds) = (offer.terms.asset, offer.terms.compute_proceeds(item.royalty_ppm));
        let acceptance = MarketOperation::AcceptOffer { offer: id, item: item.id, asset, proceeds };
        Some(item.create_request(acceptance.into()))
    }

    pub(super) fn cancel_offer(&mut self, now_ms: u64) -> Option<Request> {
        let (id, offer) = self.take_offer(now_ms)?;
        Some(Request::new(offer.bidder, MarketOperation::CancelOffer { offer: id }.into()))
    }

    /// Removes and returns the newest offer, unless it is about to expire.
    fn take_offer(&mut self, now_ms: u64) -> Option<(OfferId, Offer)> {
        let newest_offer = self.market.offers.pop_last();
        newest_offer.filter(|(_, offer)| offer.terms.expiry_time_ms >= now_ms + EXPIRY_MARGIN_MS)
    }

    pub(super) fn sample_expiry_ms(&mut self, now_ms: u64) -> u64 {
        now_ms + self.rng.random_range(15_000..40_000)
    }

    fn sample_commission(&mut self) -> Option<Commission> {
        let recipient = self.accounts.sample_account(&mut self.rng);
        self.rng.random_bool(0.5).then_some(Commission { recipient, share_ppm: COMMISSION_PPM })
    }
}
