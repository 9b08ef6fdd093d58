//! One keyspace of the history: the events of consecutive heights, and the sellers after them.
//!
//! Retention deletes whole partitions, which costs no tombstone and no compaction.

use dervanta_types::encoding::{Versioned, decode, decode_versioned, encode_versioned};
use dervanta_types::{ChainId, Height};
use fjall::{AbstractTree, Database, Keyspace, KvPair};
use serde::{Deserialize, Serialize};

use super::database::{limit_memtables, open_keyspace};
use super::error::{HistoryError, HistoryResult};
use super::keys::{HEADER_KEY, List, Position, RETURN_HEIGHT_KEY};

/// Version of the keys and values. A partition with another version is quarantined.
const LAYOUT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Header {
    layout_version: u32,
    chain_id: ChainId,
    base_height: Height,
}

impl Versioned for Header {
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Clone)]
pub(super) struct Partition {
    pub keyspace: Keyspace,
    /// Height of the state after which the partition starts.
    pub base_height: Height,
}

/// A partition with the consecutive blocks that it held when it was opened.
#[derive(Clone)]
pub(super) struct StoredPartition {
    pub partition: Partition,
    pub last_height: Height,
    /// The last of those heights that has no trace.
    pub untraced_height: Option<Height>,
}

impl Partition {
    /// Opens the partition `name`. If its creation was interrupted, deletes it and returns `None`.
    pub fn open(
        database: &Database,
        name: &str,
        chain_id: ChainId,
    ) -> HistoryResult<Option<StoredPartition>> {
        let keyspace = open_keyspace(database, name)?;
        let Some(header) = keyspace.get(HEADER_KEY)? else {
            database.delete_keyspace(keyspace)?;
            return Ok(None);
        };
        let reject =
            |cause| HistoryError::Incompatible { directory: keyspace.path().to_owned(), cause };
        let header: Header =
            decode_versioned(&header).map_err(|error| reject(error.to_string()))?;
        if (header.layout_version, header.chain_id) != (LAYOUT_VERSION, chain_id) {
            return Err(reject(format!(
                "it has layout_version {} and chain_id {}; expected {LAYOUT_VERSION} and {chain_id}",
                header.layout_version, header.chain_id
            )));
        }
        Self { keyspace, base_height: header.base_height }.scan_blocks().map(Some)
    }

    /// Stops at a missing height, which the truncation of an older journal leaves. Readers ignore
    /// the later entries, and the follower writes them again.
    fn scan_blocks(self) -> HistoryResult<StoredPartition> {
        let (mut last_height, mut untraced_height) = (self.base_height, None);
        let [start, end] = [last_height.get_next(), Height(u64::MAX)]
            .map(|height| List::Blocks.encode_key(Position::for_block_end(height)));
        for entry in self.keyspace.range(start..=end) {
            let (key, value) = entry.into_inner()?;
            if Position::from_key(&key)?.height != last_height.get_next() {
                break;
            }
            last_height = last_height.get_next();
            if value.is_empty() {
                untraced_height = Some(last_height);
            }
        }
        Ok(StoredPartition { partition: self, last_height, untraced_height })
    }

    /// Writes `seller_entries` to an empty `keyspace`. The header is written last.
    pub fn create(
        database: &Database,
        keyspace: Keyspace,
        chain_id: ChainId,
        base_height: Height,
        seller_entries: impl Iterator<Item = fjall::Result<KvPair>>,
    ) -> HistoryResult<Self> {
        for entry in seller_entries {
            let (key, value) = entry?;
            keyspace.insert(key, value)?;
            limit_memtables(database, &keyspace)?;
        }
        let header = Header { layout_version: LAYOUT_VERSION, chain_id, base_height };
        keyspace.insert(HEADER_KEY, encode_versioned(&header))?;
        Ok(Self { keyspace, base_height })
    }

    /// Returns the height of [`RETURN_HEIGHT_KEY`].
    pub fn load_return_height(&self) -> HistoryResult<Height> {
        let value = self.keyspace.get(RETURN_HEIGHT_KEY)?;
        Ok(value.map(|value| decode(&value)).transpose()?.unwrap_or(self.base_height))
    }

    /// Deletes the content, and returns the empty keyspace.
    pub fn clear_keyspace(self) -> fjall::Result<Keyspace> {
        // `clear` alone leaves the files of the tables until the next start.
        self.keyspace.tree.drop_range::<&[u8], _>(..)?;
        self.keyspace.clear()?;
        Ok(self.keyspace)
    }
}
