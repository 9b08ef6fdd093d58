//! Ordered sets of the IDs of assets, prize tables, offers, grants and listings with terms.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use dervanta_ledger::{Ledger, RecordChange};
use dervanta_types::*;

use super::sets::{FilterKey, list_filter_keys, update_set};

/// The position of an offer among those for its target: by descending proceeds, and then by ID.
pub(crate) type OfferRank = u128;
/// Marks a rank by the proceeds of the issuer. No ID has this bit.
pub(crate) const ISSUER_RANK_FLAG: OfferRank = 1 << 63;
/// The third field states whether the rank has [`ISSUER_RANK_FLAG`].
type OfferKey = ((OfferTarget, AssetId, bool), OfferRank);
/// An asset, with one collection or with all items.
pub(crate) type ListingScope = (AssetId, Option<CollectionId>);

#[derive(Default)]
pub(crate) struct MarketSets {
    pub assets: BTreeSet<(Option<AccountId>, u64)>,
    pub tables: BTreeSet<FilterKey<AccountId, TableStatus>>,
    pub grants: BTreeSet<(AccountId, u64)>,
    pub offers_by_bidder: BTreeSet<(AccountId, u64)>,
    offers_by_rank: BTreeSet<OfferKey>,
    /// The keys of each offer. They depend on a royalty, which a burn of the item removes.
    offer_keys: BTreeMap<u64, [Option<OfferKey>; 2]>,
    /// The unexpired listings.
    listings_by_id: BTreeSet<(ListingScope, u64)>,
    listings_by_price: BTreeSet<(ListingScope, (Amount, u64))>,
    /// The expiry time and the item of each listing that has one, even if it has passed.
    listing_expiries: BTreeSet<(u64, u64)>,
}

impl MarketSets {
    /// Returns the ranks from `start` of the offers for `target`, in the order that its
    /// [`ISSUER_RANK_FLAG`] selects. The bits below that flag are the ID.
    pub fn iter_offer_ranks(
        &self,
        target: OfferTarget,
        asset: AssetId,
        start: OfferRank,
    ) -> impl Iterator<Item = OfferRank> {
        let scope = (target, asset, start & ISSUER_RANK_FLAG != 0);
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

    pub(super) fn apply_item_change(&mut self, change: &RecordChange<Item>, timestamp_ms: u64) {
        self.update_listing(change, timestamp_ms);
        update_set(&mut self.listing_expiries, change, |id, item| {
            Some((item.listing.as_ref()?.expiry_time_ms?, id))
        });
    }

    /// Removes the listings of `ledger` that expire as the timestamp changes from `old_ms` to `new_ms`,
    /// or restores them if it falls. An expired listing stays in its item's record.
    pub(super) fn apply_time_change(&mut self, ledger: &Ledger, old_ms: u64, new_ms: u64) {
        let expiries = (old_ms.min(new_ms), 0)..=(old_ms.max(new_ms), u64::MAX);
        for (_, id) in Vec::from_iter(self.listing_expiries.range(expiries).copied()) {
            let item = ledger.get_item(ItemId(id));
            self.update_listing(&RecordChange { id, old: item.clone(), new: item }, new_ms);
        }
    }

    fn update_listing(&mut self, change: &RecordChange<Item>, timestamp_ms: u64) {
        let RecordChange { id, ref old, ref new } = *change;
        for (scope, key) in old.iter().flat_map(|item| list_listing_keys(id, item)) {
            self.listings_by_price.remove(&(scope, key));
            self.listings_by_id.remove(&(scope, id));
        }
        let expiry_time_ms = new.as_ref().and_then(|item| item.listing.as_ref()?.expiry_time_ms);
        if expiry_time_ms.is_none_or(|expiry_ms| !has_expired(expiry_ms, timestamp_ms)) {
            for (scope, key) in new.iter().flat_map(|item| list_listing_keys(id, item)) {
                self.listings_by_price.insert((scope, key));
                self.listings_by_id.insert((scope, id));
            }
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
            for key in self.offer_keys.remove(&change.id).into_iter().flatten().flatten() {
                self.offers_by_rank.remove(&key);
            }
            if let Some(Offer { terms, .. }) = change.new {
                let keys = list_offer_keys(ledger, change.id, &terms);
                self.offers_by_rank.extend(keys.into_iter().flatten());
                self.offer_keys.insert(change.id, keys);
            }
        }
    }
}

/// Returns the issuer and the royalty of the items of `target`, if they have one.
pub(crate) fn find_royalty(ledger: &Ledger, target: OfferTarget) -> Option<(AccountId, u32)> {
    let collection = ledger.get_collection(match target {
        OfferTarget::Item(item) => ledger.get_item(item)?.get_collection()?,
        OfferTarget::Collection(collection) => collection,
    })?;
    Some((collection.issuer, collection.terms.royalty_ppm)).filter(|royalty| royalty.1 > 0)
}

/// Ranks an offer by the proceeds of any seller, and by those of an issuer who pays no royalty. An
/// order by price would put first an offer whose commission returns the price to its bidder.
fn list_offer_keys(ledger: &Ledger, id: u64, terms: &OfferTerms) -> [Option<OfferKey>; 2] {
    let create_key = |royalty_ppm, flag: OfferRank| {
        let rank = u128::from(!terms.compute_proceeds(royalty_ppm).0) << u64::BITS;
        ((terms.target, terms.asset, flag != 0), rank | flag | u128::from(id))
    };
    let royalty_ppm = find_royalty(ledger, terms.target).map(|royalty| royalty.1);
    let issuer_key = royalty_ppm.map(|_| create_key(0, ISSUER_RANK_FLAG));
    [Some(create_key(royalty_ppm.unwrap_or(0), 0)), issuer_key]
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
