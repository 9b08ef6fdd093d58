//! Verifies the files of one keyspace while the store is closed, so that damage has a known extent.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use lsm_tree::{AbstractTree, AnyTree, Config, SequenceNumberCounter};
use tracing::warn;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::error::{HistoryError, HistoryResult};

/// Checks the `current` file, which holds the number and the hash of the list of tables.
///
/// fjall 3 does not compare that hash. It then panics on some damage, and omits tables on other.
pub(super) fn verify_manifest(directory: &Path) -> HistoryResult<()> {
    let read_file = |name| {
        let result = fs::read(directory.join(name)).map_err(fjall::Error::Io);
        result.map_err(|error| HistoryError::from(error).attribute_to(directory))
    };
    let pointer = read_file("current".to_owned())?;
    if let Some((number, remainder)) = pointer.split_first_chunk()
        && let Some(hash) = remainder.first_chunk()
        && xxh3_128(&read_file(format!("v{}", u64::from_le_bytes(*number)))?)
            == u128::from_le_bytes(*hash)
    {
        return Ok(());
    }
    Err(HistoryError::create_damage(directory, "its manifest does not match its checksum".into()))
}

/// Returns the highest sequence number in the tables.
pub(super) fn read_flushed_sequence_number(directory: &Path) -> HistoryResult<Option<u64>> {
    Ok(open_tree(directory)?.get_highest_persisted_seqno())
}

fn open_tree(directory: &Path) -> HistoryResult<AnyTree> {
    let create_counter = SequenceNumberCounter::default;
    (Config::new(directory, create_counter(), create_counter()).open())
        .map_err(|error| HistoryError::Store(error.into()).attribute_to(directory))
}

/// Reads every table, and compares it with its checksum in the manifest.
pub(super) fn verify_tables(directory: &Path) -> HistoryResult<()> {
    let tree = open_tree(directory)?;
    for table in tree.current_version().iter_tables() {
        match hash_file(&table.path) {
            Ok(hash) if hash == table.checksum().into_u128() => {}
            Ok(_) => {
                let cause = format!("{:?} does not match its checksum", table.path);
                return Err(HistoryError::create_damage(directory, cause));
            }
            // An unreadable sector fails only the queries that need it.
            Err(error) => warn!(%error, path = ?table.path, "cannot verify a table of the history"),
        }
    }
    Ok(())
}

fn hash_file(path: &Path) -> io::Result<u128> {
    let (mut reader, mut hasher) = (BufReader::new(File::open(path)?), Xxh3::new());
    while let bytes @ [_, ..] = reader.fill_buf()? {
        hasher.update(bytes);
        let length = bytes.len();
        reader.consume(length);
    }
    Ok(hasher.digest128())
}
