//! The listings that a wallet has signed, which its later commands replace in either order of arrival.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Result, ensure};
use dervanta_client::iter_listed_items;
use dervanta_types::*;

use crate::wallet_state::{create_state_directory, get_state_directory};

/// A file of each item, to which commands append lines of a version and an expiry.
#[derive(Clone, Copy)]
enum VersionLog {
    /// The listings that the wallet has signed.
    Listings,
    /// The versions that the transactions which it has signed accept.
    Accepted,
}

impl VersionLog {
    fn format_file_name(self, item: ItemId) -> String {
        match self {
            Self::Listings => format!("item-{item}-listings"),
            Self::Accepted => format!("item-{item}-accepted-versions"),
        }
    }

    /// Returns the entries, newest first. A lost one only causes a conflict.
    fn load_entries(self, directory: &Path, item: ItemId) -> Vec<(RecordVersion, Height)> {
        let text = fs::read_to_string(directory.join(self.format_file_name(item)));
        let parse_line = |line: &str| {
            let (version, expiry) = line.split_once(' ')?;
            Some((version.parse().ok()?, expiry.parse().ok()?))
        };
        text.unwrap_or_default().lines().rev().filter_map(parse_line).collect()
    }

    fn has_version(self, directory: &Path, item: ItemId, version: RecordVersion) -> bool {
        self.load_entries(directory, item).iter().any(|&(other, _)| other == version)
    }
}

/// Returns the versions of the wallet's listings of `item` that are unexpired at `height`, newest first.
pub fn load_listing_versions(
    wallet_path: &Path,
    chain_id: &ChainId,
    item: ItemId,
    height: Height,
) -> Vec<RecordVersion> {
    let entries =
        VersionLog::Listings.load_entries(&get_state_directory(wallet_path, chain_id), item);
    entries
        .into_iter()
        .filter_map(|(version, expiry)| (expiry >= height).then_some(version))
        .collect()
}

/// Records that the wallet has signed `body`. It precedes any use of the signature.
pub fn store_versions_or_warn(wallet_path: &Path, chain_id: &ChainId, body: &TransactionBody) {
    let listing_version = body.compute_id(chain_id).get_listing_version();
    let listings =
        iter_listed_items(body).map(|item| (VersionLog::Listings, item, listing_version));
    let mut entries = Vec::from_iter(listings);
    for precondition in body.get_preconditions() {
        if let Precondition::Item { item, ref versions } = *precondition {
            entries.extend(versions.iter().map(|&version| (VersionLog::Accepted, item, version)));
        }
    }
    let append_entry = |(log, item, version): (VersionLog, _, _)| -> io::Result<()> {
        let path = create_state_directory(wallet_path, chain_id)?.join(log.format_file_name(item));
        // One write, so that the lines of concurrent commands do not interleave.
        let line = format!("{version} {}\n", body.expiry);
        File::options().append(true).create(true).open(path)?.write_all(line.as_bytes())
    };
    if let Err(error) = entries.into_iter().try_for_each(append_entry) {
        eprintln!("warning: cannot store the item's versions beside {wallet_path:?}: {error}");
    }
}

/// Fails if a transaction that the wallet has signed could replace a listing of `body`, which it has
/// not signed. Only a party that prepared both can arrange that.
pub fn check_listing_order(
    wallet_path: &Path,
    chain_id: &ChainId,
    body: &TransactionBody,
) -> Result<()> {
    let directory = get_state_directory(wallet_path, chain_id);
    let version = body.compute_id(chain_id).get_listing_version();
    for item in iter_listed_items(body) {
        ensure!(
            VersionLog::Listings.has_version(&directory, item, version)
                || !VersionLog::Accepted.has_version(&directory, item, version),
            "the wallet has signed a transaction that accepts the version {version} of this listing \
             of item {item}, and could replace it; create the listing again"
        );
    }
    Ok(())
}
