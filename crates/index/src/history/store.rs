//! Opening, creating and discarding the history store.
//!
//! All data is in one keyspace and each block is one atomic batch, so a crash leaves a prefix of
//! the blocks. Every batch in a journal and every block of a table has a checksum.

use std::ops::RangeInclusive;
use std::path::Path;
use std::{fs, io};

use dervanta_ledger::Ledger;
use dervanta_types::encoding::{Versioned, decode_versioned, encode, encode_versioned};
use dervanta_types::{ChainId, Height};
use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::error::{HistoryError, HistoryResult};
use super::keys::{HEADER_KEY, List, Position, encode_seller_key};
use super::manifest::verify_manifests;

/// Version of the keys and values. A store with another version is rebuilt.
const LAYOUT_VERSION: u32 = 1;
const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
/// One thread can flush while the other compacts.
const WORKER_THREAD_COUNT: usize = 2;

#[derive(Serialize, Deserialize)]
struct Header {
    layout_version: u32,
    chain_id: ChainId,
    /// Height of the state after which the history starts.
    base_height: Height,
}

impl Versioned for Header {
    const FORMAT_VERSION: u8 = 1;
}

pub(crate) struct HistoryStore {
    pub(super) keyspace: Keyspace,
    pub(super) database: Database,
    pub(super) base_height: Height,
    /// Height of the newest committed block. Readers ignore all later keys.
    pub(super) height: Mutex<Height>,
}

impl HistoryStore {
    /// Opens the store, or returns `None` if `directory` holds no completely created one.
    pub(super) fn open(directory: &Path, chain_id: ChainId) -> HistoryResult<Option<Self>> {
        if !directory.try_exists()? {
            return Ok(None);
        }
        verify_manifests(directory)?;
        let mut store = Self::open_database(directory)?;
        let Some(header) = store.keyspace.get(HEADER_KEY)? else { return Ok(None) };
        let header: Header = decode_versioned(&header)?;
        if (header.layout_version, header.chain_id) != (LAYOUT_VERSION, chain_id) {
            return Err(HistoryError::Inconsistent(format!(
                "it has layout_version {} and chain_id {}; expected {LAYOUT_VERSION} and {chain_id}",
                header.layout_version, header.chain_id
            )));
        }
        store.base_height = header.base_height;
        store.height = Mutex::new(store.find_last_height()?);
        Ok(Some(store))
    }

    /// Replaces the content of `directory` with an empty history that starts after `base`.
    pub(super) fn create(
        directory: &Path,
        chain_id: ChainId,
        base: &Ledger,
    ) -> HistoryResult<Self> {
        discard_directory(directory)?;
        let base_height = base.get_height();
        let store = Self {
            base_height,
            height: Mutex::new(base_height),
            ..Self::open_database(directory)?
        };
        for (id, owner, is_listed) in base.iter_item_holdings() {
            if let Some(seller) = owner.get_account().filter(|_| is_listed) {
                store.keyspace.insert(encode_seller_key(id), encode(&seller))?;
            }
        }
        let header = Header { layout_version: LAYOUT_VERSION, chain_id, base_height };
        let block_key = List::Blocks.encode_key(Position::for_block_end(base_height));
        store.keyspace.insert(block_key, [])?;
        store.keyspace.insert(HEADER_KEY, encode_versioned(&header))?;
        store.sync_journal()?;
        Ok(store)
    }

    pub fn get_height(&self) -> Height {
        *self.height.lock()
    }

    /// Makes every committed block durable.
    pub(super) fn sync_journal(&self) -> HistoryResult<()> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    /// Reads the whole store, and so verifies every checksum.
    pub(super) fn verify_checksums(&self) -> HistoryResult<()> {
        self.keyspace.iter().try_for_each(|entry| Ok(entry.key().map(drop)?))
    }

    /// Returns the entries of `list` within `positions`.
    pub(super) fn scan_list(
        &self,
        list: List,
        positions: RangeInclusive<Position>,
    ) -> impl DoubleEndedIterator<Item = HistoryResult<(Position, fjall::Slice)>> {
        let keys = list.encode_key(*positions.start())..=list.encode_key(*positions.end());
        self.keyspace.range(keys).map(|entry| {
            let (key, value) = entry.into_inner()?;
            Ok((Position::from_key(&key)?, value))
        })
    }

    fn open_database(directory: &Path) -> HistoryResult<Self> {
        let database = Database::builder(directory)
            .cache_size(BLOCK_CACHE_BYTES)
            .max_journaling_size(MAX_JOURNAL_BYTES)
            .worker_threads(WORKER_THREAD_COUNT)
            .open()?;
        let keyspace = database.keyspace("history", || {
            // With whole filter and index blocks of megabytes, a page takes ten times as long.
            KeyspaceCreateOptions::default()
                .max_memtable_size(MAX_MEMTABLE_BYTES)
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        })?;
        Ok(Self { keyspace, database, base_height: Height(0), height: Mutex::default() })
    }

    /// Fails if a height is missing. Recovery truncates a journal file at damage and continues with
    /// the next file, which leaves a gap.
    fn find_last_height(&self) -> HistoryResult<Height> {
        let heights = [self.base_height, Height(u64::MAX)].map(Position::for_block_end);
        let mut last_height: Option<Height> = None;
        for entry in self.scan_list(List::Blocks, heights[0]..=heights[1]) {
            let expected = last_height.map_or(self.base_height, Height::get_next);
            if entry?.0.height != expected {
                return Err(HistoryError::Inconsistent(format!("height {expected} is missing")));
            }
            last_height = Some(expected);
        }
        last_height.ok_or_else(|| HistoryError::Inconsistent("the base height is missing".into()))
    }
}

/// Renames `directory` before it removes the files, so that a crash leaves all of them or none.
pub(super) fn discard_directory(directory: &Path) -> io::Result<()> {
    let discarded_directory = directory.with_extension("discarded");
    ignore_absence(fs::remove_dir_all(&discarded_directory))?;
    ignore_absence(fs::rename(directory, &discarded_directory))?;
    ignore_absence(fs::remove_dir_all(&discarded_directory))
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
