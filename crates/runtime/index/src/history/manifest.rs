//! Verifies the files that list the store's tables.
//!
//! fjall 3 writes a checksum of each such file, but does not compare it. It then panics on some
//! damage, which would stop the node at every start, and omits tables on other damage.

use std::fs;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_128;

use super::error::{HistoryError, HistoryResult};

/// Checks each keyspace's `current` file, which holds the number and the hash of its manifest.
pub(super) fn verify_manifests(directory: &Path) -> HistoryResult<()> {
    for entry in fs::read_dir(directory.join("keyspaces")).map_err(fjall::Error::Io)? {
        let keyspace_directory = entry.map_err(fjall::Error::Io)?.path();
        // A crash during the creation or deletion of a partition leaves none, and fjall removes it.
        if !keyspace_directory.join("current").try_exists()? && !keyspace_directory.ends_with("0") {
            continue;
        }
        let read_file = |name| fs::read(keyspace_directory.join(name)).map_err(fjall::Error::Io);
        let pointer = read_file("current".to_owned())?;
        if let Some((number, remainder)) = pointer.split_first_chunk()
            && let Some(hash) = remainder.first_chunk()
            && xxh3_128(&read_file(format!("v{}", u64::from_le_bytes(*number)))?)
                == u128::from_le_bytes(*hash)
        {
            continue;
        }
        let cause = format!("the manifest of {keyspace_directory:?} does not match its checksum");
        return Err(HistoryError::Inconsistent(cause));
    }
    Ok(())
}
