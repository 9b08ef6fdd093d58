//! The cancellations and numbers of a client's other calls while one of its listings selects a number.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use dervanta_types::ItemId;
use parking_lot::Mutex;

/// The calls of one client that are selecting a number.
#[derive(Debug, Default)]
pub(crate) struct PendingListings {
    listings: Mutex<Vec<Weak<PendingListing>>>,
    /// Above every number that the client has selected.
    min_sequence: AtomicU64,
}

#[derive(Debug)]
pub(crate) struct PendingListing {
    items: Vec<ItemId>,
    /// The subset of `items` that later calls cancel.
    pub(crate) cancelled_items: Mutex<Vec<ItemId>>,
    /// Above the numbers that the client selected before this call, or since then for one of `items`.
    pub(crate) min_sequence: AtomicU64,
}

impl PendingListings {
    pub(crate) fn register_listing(&self, items: &[ItemId]) -> Arc<PendingListing> {
        let mut listings = self.listings.lock();
        let listing = Arc::new(PendingListing {
            items: items.to_vec(),
            cancelled_items: Mutex::default(),
            min_sequence: self.min_sequence.load(Ordering::SeqCst).into(),
        });
        listings.retain(|listing| listing.strong_count() > 0);
        listings.push(Arc::downgrade(&listing));
        listing
    }

    /// Records the `sequence` of a call that lists `items`. A slow first read raises it, so pending
    /// calls for other items must not inherit it.
    pub(crate) fn record_sequence(&self, items: &[ItemId], sequence: u64) {
        let listings = self.listings.lock();
        self.min_sequence.fetch_max(sequence + 1, Ordering::SeqCst);
        for listing in listings.iter().filter_map(Weak::upgrade) {
            if listing.items.iter().any(|item| items.contains(item)) {
                listing.min_sequence.fetch_max(sequence + 1, Ordering::SeqCst);
            }
        }
    }

    /// Records the start of a call that signs or sends a cancellation of each of `items`.
    pub(crate) fn record_cancellations(&self, items: &[ItemId]) {
        for item in items {
            for listing in self.listings.lock().iter().filter_map(Weak::upgrade) {
                if listing.items.contains(item) {
                    listing.cancelled_items.lock().push(*item);
                }
            }
        }
    }
}
