//! The cancellations that a client starts while one of its listings selects a number.

use std::sync::{Arc, Weak};

use dervanta_types::ItemId;
use parking_lot::Mutex;

/// The calls of one client that are selecting a number.
#[derive(Debug, Default)]
pub(crate) struct PendingListings(Mutex<Vec<Weak<PendingListing>>>);

#[derive(Debug)]
pub(crate) struct PendingListing {
    items: Vec<ItemId>,
    /// The subset of `items` that later calls cancel.
    pub(crate) cancelled_items: Mutex<Vec<ItemId>>,
}

impl PendingListings {
    pub(crate) fn register_listing(&self, items: &[ItemId]) -> Arc<PendingListing> {
        let listing =
            Arc::new(PendingListing { items: items.to_vec(), cancelled_items: Mutex::default() });
        let mut listings = self.0.lock();
        listings.retain(|listing| listing.strong_count() > 0);
        listings.push(Arc::downgrade(&listing));
        listing
    }

    /// Records the start of a call that cancels the listings of `items`.
    pub(crate) fn record_cancellations(&self, items: &[ItemId]) {
        for item in items {
            for listing in self.0.lock().iter().filter_map(Weak::upgrade) {
                if listing.items.contains(item) {
                    listing.cancelled_items.lock().push(*item);
                }
            }
        }
    }
}
