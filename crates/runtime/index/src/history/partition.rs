//! One keyspace of the history: the events of consecutive heights, and the sellers after them.
//!
//! Retention deletes whole partitions, which costs no tombstone and no compaction.

use dervanta_types::encoding::{Versioned, decode_versioned, encode_versioned};
use dervanta_types::{ChainId, Height};
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, KvPair};
use serde::{Deserialize, Serialize};

use super::error::{HistoryError, HistoryResult};
use super::keys::HEADER_KEY;

/// Version of the keys and values. A store with another version is rebuilt.
const LAYOUT_VERSION: u32 = 1;
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Header {
    layout_version: u32,
    chain_id: ChainId,
    base_height: Height,
}

impl Versioned for Header {
    const FORMAT_VERSION: u8 = 1;
}

pub(super) struct Partition {
    pub keyspace: Keyspace,
    /// Height of the state after which the partition starts.
    pub base_height: Height,
}

impl Partition {
    /// Opens the partition `name`. If its creation was interrupted, deletes it and returns `None`.
    pub fn open(database: &Database, name: &str, chain_id: ChainId) -> HistoryResult<Option<Self>> {
        let keyspace = open_keyspace(database, name)?;
        let Some(header) = keyspace.get(HEADER_KEY)? else {
            database.delete_keyspace(keyspace)?;
            return Ok(None);
        };
        let header: Header = decode_versioned(&header)?;
        if (header.layout_version, header.chain_id) != (LAYOUT_VERSION, chain_id) {
            return Err(HistoryError::Inconsistent(format!(
                "it has layout_version {} and chain_id {}; expected {LAYOUT_VERSION} and {chain_id}",
                header.layout_version, header.chain_id
            )));
        }
        Ok(Some(Self { keyspace, base_height: header.base_height }))
    }

    /// Writes `seller_entries` to an empty `keyspace`. The header is written last.
    pub fn create(
        keyspace: Keyspace,
        chain_id: ChainId,
        base_height: Height,
        seller_entries: impl Iterator<Item = fjall::Result<KvPair>>,
    ) -> HistoryResult<Self> {
        for entry in seller_entries {
            let (key, value) = entry?;
            keyspace.insert(key, value)?;
        }
        let header = Header { layout_version: LAYOUT_VERSION, chain_id, base_height };
        keyspace.insert(HEADER_KEY, encode_versioned(&header))?;
        Ok(Self { keyspace, base_height })
    }

    /// Deletes the content, and returns the empty keyspace.
    pub fn clear_keyspace(self) -> fjall::Result<Keyspace> {
        // `clear` alone leaves the files of the tables until the next start.
        self.keyspace.tree.drop_range::<&[u8], _>(..)?;
        self.keyspace.clear()?;
        Ok(self.keyspace)
    }
}

pub(super) fn open_keyspace(database: &Database, name: &str) -> fjall::Result<Keyspace> {
    database.keyspace(name, || {
        // With whole filter and index blocks of megabytes, a page takes ten times as long.
        KeyspaceCreateOptions::default()
            .max_memtable_size(MAX_MEMTABLE_BYTES)
            .filter_block_partitioning_policy(PartitioningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
    })
}
