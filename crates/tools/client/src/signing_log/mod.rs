//! What a wallet has signed, as far as its later transactions depend on that.

mod files;
mod numbers;

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use dervanta_types::*;

use self::files::{LogFiles, Retention};
pub use self::files::{create_state_directory, get_state_directory};
pub use self::numbers::compute_request_hash;
pub(crate) use self::numbers::{NumberRecord, NumberStatus};
use crate::own_listings::iter_listed_items;

/// The listings, accepted item versions and channel numbers of the transactions that a wallet has
/// signed. Clones share them. The default keeps the newest in memory.
#[derive(Clone, Default)]
pub struct SigningLog(Arc<LogFiles>);

impl fmt::Debug for SigningLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SigningLog").finish_non_exhaustive()
    }
}

/// A file of each item, whose lines have a version and an expiry.
#[derive(Clone, Copy)]
enum VersionFile {
    /// The listings that the wallet has signed.
    Listings,
    /// The versions that the transactions which it has signed accept.
    Accepted,
}

impl VersionFile {
    fn format_name(self, item: ItemId) -> String {
        match self {
            Self::Listings => format!("item-{item}-listings"),
            Self::Accepted => format!("item-{item}-accepted-versions"),
        }
    }
}

impl SigningLog {
    /// Returns the log in [`get_state_directory`], which all processes with that wallet file share.
    pub fn for_wallet(wallet_path: &Path) -> Self {
        Self(Arc::new(LogFiles::for_wallet(wallet_path)))
    }

    /// Records that the wallet has signed `body`. It precedes any use of the signature.
    pub fn store_body(&self, chain_id: &ChainId, body: &TransactionBody) {
        self.store_listings(chain_id, body);
        self.store_numbers(chain_id, body);
        for precondition in body.get_preconditions() {
            if let Precondition::Item { item, ref versions } = *precondition {
                // Version 0 is that of no listing.
                for &version in versions.iter().filter(|version| version.0 != 0) {
                    self.store_version(chain_id, (VersionFile::Accepted, item), version, body);
                }
            }
        }
    }

    pub(crate) fn store_listings(&self, chain_id: &ChainId, body: &TransactionBody) {
        for item in iter_listed_items(body) {
            let version = body.compute_id(chain_id).get_listing_version();
            self.store_version(chain_id, (VersionFile::Listings, item), version, body);
        }
    }

    /// Returns the version and the expiry of each of the wallet's listings of `item` that is
    /// unexpired at `height`, newest first.
    pub fn load_listings(
        &self,
        chain_id: &ChainId,
        item: ItemId,
        height: Height,
    ) -> Vec<(RecordVersion, Height)> {
        let mut entries = self.load_versions(chain_id, (VersionFile::Listings, item));
        entries.retain(|&(_, expiry)| expiry >= height);
        entries
    }

    /// Returns an item of which `body` has a listing that the wallet has not signed, and that a
    /// transaction which it has signed could replace. Only a party that prepared both can arrange that.
    pub fn find_replaceable_listing(
        &self,
        chain_id: &ChainId,
        body: &TransactionBody,
    ) -> Option<(ItemId, RecordVersion)> {
        iter_listed_items(body).find_map(|item| {
            let version = body.compute_id(chain_id).get_listing_version();
            let has_version = |file| {
                self.load_versions(chain_id, (file, item)).iter().any(|entry| entry.0 == version)
            };
            (has_version(VersionFile::Accepted) && !has_version(VersionFile::Listings))
                .then_some((item, version))
        })
    }

    fn store_version(
        &self,
        chain_id: &ChainId,
        (file, item): (VersionFile, ItemId),
        version: RecordVersion,
        body: &TransactionBody,
    ) {
        let line = format!("{version} {}\n", body.expiry);
        self.0.append_lines(chain_id, &file.format_name(item), &line, Retention::Recent);
    }

    /// Returns the entries, newest first.
    fn load_versions(
        &self,
        chain_id: &ChainId,
        (file, item): (VersionFile, ItemId),
    ) -> Vec<(RecordVersion, Height)> {
        let parse_line = |line: &str| {
            let (version, expiry) = line.split_once(' ')?;
            Some((version.parse().ok()?, expiry.parse().ok()?))
        };
        let text = self.0.read_text(chain_id, &file.format_name(item));
        text.lines().rev().filter_map(parse_line).collect()
    }
}
