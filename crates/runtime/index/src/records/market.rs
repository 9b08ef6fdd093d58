//! Ordered sets of the IDs of assets, prize tables, offers, grants and listings with terms.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use dervanta_ledger::{Ledger, RecordChange};
use dervanta_types::*;

use super::sets::{FilterKey, list_filter_keys, update_set};

/// The position of an offer among those for its target: by descending proceeds, and then by ID.
pub(crate) type OfferRank = u128;
type OfferKey = ((OfferTarget, AssetId), OfferRank);
/// An asset, with one collection or with all items.
pub(crate) type ListingScope = (AssetId, Option<CollectionId>);

#[derive(Default)]
pub(crate) struct MarketSets {
    pub assets: BTreeSet<(Option<AccountId>, u64)>,
    pub tables: BTreeSet<FilterKey<AccountId, TableStatus>>,
    pub grants: BTreeSet<(AccountId, u64)>,
    pub offers_by_bidder: BTreeSet<(AccountId, u64)>,
    offers_by_rank: BTreeSet<OfferKey>,
    /// The key of each offer. It depends on a royalty, which a burn of the item removes.
    offer_keys: BTreeMap<u64, OfferKey>,
    listings_by_id: BTreeSet<(ListingScope, u64)>,
    listings_by_price: BTreeSet<(ListingScope, (Amount, u64))>,
    listing_expiries: BTreeSet<(u64, u64)>,
}

impl MarketSets {
    /// Returns the ranks from `start` of the offers for `target`. The low half of a rank is the ID.
    pub fn iter_offer_ranks(
        &self,
        target: OfferTarget,
        asset: AssetId,
        start: OfferRank,
    ) -> impl Iterator<Item = OfferRank> {
        let scope = (target, asset);
        self.offers_by_rank.range((scope, start)..=(scope, OfferRank::MAX)).map(|key| key.1)
    }

    /// Returns the items from `start` with unexpired terms in `scope`, ascending.
    pub fn iter_listings(&self, scope: ListingScope, start: u64) -> impl Iterator<Item = u64> {
        self.listings_by_id.range((scope, start)..=(scope, u64::MAX)).map(|key| key.1)
    }

    /// Returns the prices and IDs within `range` of those items, ascending.
    pub fn iter_listings_by_price(
        &self,
        scope: ListingScope,
        range: RangeInclusive<(Amount, u64)>,
    ) -> impl DoubleEndedIterator<Item = (Amount, u64)> {
        let (start, end) = range.into_inner();
        let keys =
            (start <= end).then(|| self.listings_by_price.range((scope, start)..=(scope, end)));
        keys.into_iter().flatten().map(|key| key.1)
    }

    pub(super) fn apply_item_change(&mut self, change: &RecordChange<Item>) {
        update_set(&mut self.listings_by_price, change, list_listing_keys);
        update_set(&mut self.listings_by_id, change, |id, item| {
            list_listing_keys(id, item).map(move |(scope, _)| (scope, id))
        });
        update_set(&mut self.listing_expiries, change, |id, item| {
            Some((item.listing.as_ref()?.expiry_time_ms?, id))
        });
    }

    /// An expired listing stays in its item's record, so no change of `ledger` removes it.
    pub(super) fn remove_expired_listings(&mut self, ledger: &Ledger, time_ms: u64) {
        let expiries = Vec::from_iter(self.listing_expiries.range(..=(time_ms, u64::MAX)).copied());
        for (_, id) in expiries {
            self.apply_item_change(&RecordChange {
                id,
                old: ledger.get_item(ItemId(id)),
                new: None,
            });
        }
    }

    pub(super) fn apply_ledger(&mut self, ledger: &Ledger, ancestor: Option<&Ledger>) {
        for change in ledger.diff_assets(ancestor) {
            update_set(&mut self.assets, &change, |index, asset| {
                [(None, index + 1), (Some(asset.issuer), index + 1)]
            });
        }
        for change in ledger.diff_tables(ancestor) {
            update_set(&mut self.tables, &change, |id, table| {
                list_filter_keys(table.creator, table.status, id)
            });
        }
        for change in ledger.diff_grants(ancestor) {
            update_set(&mut self.grants, &change, |id, grant| [(grant.account, id)]);
        }
        for change in ledger.diff_offers(ancestor) {
            update_set(&mut self.offers_by_bidder, &change, |id, offer| [(offer.bidder, id)]);
            if let Some(key) = self.offer_keys.remove(&change.id) {
                self.offers_by_rank.remove(&key);
            }
            if let Some(Offer { terms, .. }) = change.new {
                let rank = u128::from(!compute_proceeds(ledger, &terms)) << u64::BITS;
                let key = ((terms.target, terms.asset), rank | u128::from(change.id));
                self.offers_by_rank.insert(key);
                self.offer_keys.insert(change.id, key);
            }
        }
    }
}

/// Returns what a seller who is not the issuer gets. An order by price would put first an offer whose
/// commission returns the price to its bidder.
fn compute_proceeds(ledger: &Ledger, terms: &OfferTerms) -> u64 {
    let collection = match terms.target {
        OfferTarget::Item(item) => ledger.get_item(item).and_then(|item| item.get_collection()),
        OfferTarget::Collection(collection) => Some(collection),
    };
    let collection = collection.and_then(|id| ledger.get_collection(id));
    terms.compute_proceeds(collection.map_or(0, |collection| collection.terms.royalty_ppm)).0
}

fn list_listing_keys(
    id: u64,
    item: &Item,
) -> impl Iterator<Item = (ListingScope, (Amount, u64))> + use<> {
    let terms = item.listing.as_ref().map(|listing| (listing.asset, listing.price));
    let collections = [None].into_iter().chain(item.get_collection().map(Some));
    collections.filter_map(move |collection| {
        terms.map(|(asset, price)| ((asset, collection), (price, id)))
    })
}
