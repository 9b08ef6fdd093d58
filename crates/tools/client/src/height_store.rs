//! The file through which processes share the highest height that they have verified.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use dervanta_types::{ChainId, Height, StateStatement};

use crate::files::lock_file;

/// Exceeds the length of a height, a timestamp and a confirmed time in decimal.
const FILE_BYTES: usize = 64;

/// The height and the times of a verified state.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct StoredHeight {
    pub height: Height,
    pub timestamp_ms: u64,
    pub confirmed_time_ms: u64,
}

/// Stores the state with the latest confirmed time, so a test chain can start anew with the same ID.
pub(crate) struct HeightStore {
    directory: PathBuf,
    path: PathBuf,
}

impl HeightStore {
    pub fn new(directory: &Path, chain_id: &ChainId) -> Self {
        Self { directory: directory.into(), path: directory.join(format!("{chain_id}.height")) }
    }

    /// Returns the stored height, unless it is missing or damaged.
    pub fn load_height(&self) -> Option<StoredHeight> {
        let [height, timestamp_ms, confirmed_time_ms] =
            read_entry(&lock_file(&self.path, File::options().read(true)).ok()?)?;
        Some(StoredHeight { height: Height(height), timestamp_ms, confirmed_time_ms })
    }

    /// Stores the height of the verified `statement`, unless the stored one is more recent. A failure
    /// is logged and not returned, because each answer is still verified and states its height.
    pub fn store_height(&self, statement: &StateStatement, confirmed_time_ms: u64) {
        if let Err(error) = self.write_entry(statement, confirmed_time_ms) {
            tracing::debug!(path = ?self.path, %error, "cannot store the verified height");
        }
    }

    fn write_entry(
        &self,
        &StateStatement { height, timestamp_ms, .. }: &StateStatement,
        confirmed_time_ms: u64,
    ) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        let file = lock_file(&self.path, File::options().read(true).write(true).create(true))?;
        if read_entry(&file).is_some_and(|[.., stored_ms]| stored_ms >= confirmed_time_ms) {
            return Ok(());
        }
        file.write_all_at(
            format!("{:FILE_BYTES$}", format!("{height} {timestamp_ms} {confirmed_time_ms}"))
                .as_bytes(),
            0,
        )
    }
}

/// An entry from before protocol version 4 ends with its timestamp, which is confirmed.
fn read_entry(file: &File) -> Option<[u64; 3]> {
    let text = io::read_to_string(file.take(FILE_BYTES as u64)).ok()?;
    let fields: Vec<u64> =
        text.split_whitespace().map(|field| field.parse().ok()).collect::<Option<_>>()?;
    Some([*fields.first()?, *fields.get(1)?, *fields.last()?])
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Hash;
    use dervanta_types::BlockId;

    use super::*;

    #[test]
    fn height_with_a_future_timestamp_never_replaces_a_later_one() {
        let directory = tempfile::tempdir().unwrap();
        let store = HeightStore::new(directory.path(), &ChainId([0; 32]));
        for (height, timestamp_ms, expected_height) in [(1, 900, 1), (2, 20, 2), (1, 900, 2)] {
            let (block_id, state_root) = (BlockId([0; 32]), Hash::ZERO);
            let statement =
                StateStatement { height: Height(height), block_id, timestamp_ms, state_root };
            store.store_height(&statement, 10 * height);
            assert_eq!(store.load_height().unwrap().height, Height(expected_height));
        }
    }
}
