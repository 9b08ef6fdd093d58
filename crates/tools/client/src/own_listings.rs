//! The listings that a client has signed or sent, which its later transactions replace.

use std::collections::HashMap;

use dervanta_types::*;

use crate::iter_steps;

/// A precondition accepts these listings, and the version that the caller read.
pub(crate) const MAX_LISTING_COUNT: usize = MAX_ACCEPTED_VERSION_COUNT - 1;

/// Returns the existing items that `body` lists.
pub fn iter_listed_items(body: &TransactionBody) -> impl Iterator<Item = ItemId> {
    let has_listing = body.iter_operations().any(|operation| operation.get_listed_item().is_some());
    let steps = has_listing.then(|| iter_steps(body)).into_iter().flatten();
    steps.filter_map(|step| {
        let item = step.operation.get_listed_item()?;
        (step.reference_mask == 0).then_some(item)
    })
}

/// An item has a listing's version only while nothing has followed that listing, so it is safe to
/// accept one whatever its outcome.
#[derive(Debug, Default)]
pub(crate) struct OwnListings {
    /// The version and the expiry of each item's listings, newest first.
    listings: HashMap<ItemId, Vec<(RecordVersion, Height)>>,
    /// The number of items at which the expired ones are next removed.
    pruning_length: usize,
}

impl OwnListings {
    /// Returns the versions of the listings of `item`, newest first.
    pub(crate) fn list_versions(&self, item: ItemId, height: Height) -> Vec<RecordVersion> {
        let listings = self.listings.get(&item).into_iter().flatten();
        listings.filter_map(|&(version, expiry)| (expiry >= height).then_some(version)).collect()
    }

    pub(crate) fn add_listing(
        &mut self,
        item: ItemId,
        listing: (RecordVersion, Height),
        height: Height,
    ) {
        if self.listings.len() >= self.pruning_length {
            self.listings
                .retain(|_, listings| listings.iter().any(|&(_, expiry)| expiry >= height));
            self.pruning_length = 2 * self.listings.len() + 1;
        }
        let listings = self.listings.entry(item).or_default();
        if !listings.contains(&listing) {
            listings.insert(0, listing);
            listings.retain(|&(_, expiry)| expiry >= height);
            listings.truncate(MAX_LISTING_COUNT);
        }
    }
}
