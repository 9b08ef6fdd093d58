//! Opening, creating and discarding the history store.
//!
//! Each block is one atomic batch in the newest [`Partition`], so a crash leaves a prefix of the
//! blocks. Every batch in a journal and every block of a table has a checksum.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use dervanta_ledger::Ledger;
use dervanta_types::encoding::encode;
use dervanta_types::{ChainId, Height};
use fjall::{Database, PersistMode};
use parking_lot::Mutex;

use super::error::{HistoryError, HistoryResult};
use super::keys::{List, Position, SELLER_PREFIX, encode_seller_key};
use super::manifest::verify_manifests;
use super::partition::{Partition, open_keyspace};
use crate::{Replay, StateDescription};

const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
/// One thread can flush while the other compacts.
const WORKER_THREAD_COUNT: usize = 2;
/// The retained heights fill this many partitions, and one more is being written.
const RETAINED_PARTITION_COUNT: u64 = 8;

pub(crate) struct HistoryStore {
    /// Ascending by height, and never empty.
    partitions: Vec<Partition>,
    pub(super) database: Database,
    pub(super) tip: Mutex<Tip>,
}

/// The newest committed block. Readers ignore all later keys.
#[derive(Clone, Default)]
pub(super) struct Tip {
    pub height: Height,
    /// The last height that was indexed without a trace, as those of protocol version 1 are.
    pub untraced_height: Height,
    /// `None` until the replay has reached `height`, and under protocol version 1.
    pub state: Option<Arc<TipState>>,
}

pub(super) struct TipState {
    pub description: StateDescription,
    pub ledger: Arc<Ledger>,
}

impl TipState {
    pub fn load(replay: &dyn Replay) -> Option<Arc<Self>> {
        let description = replay.get_state();
        description.summary.map(|_| Arc::new(Self { description, ledger: replay.load_ledger() }))
    }
}

impl HistoryStore {
    /// Opens the store, or returns `None` if `directory` holds no completely created one.
    pub(super) fn open(directory: &Path, chain_id: ChainId) -> HistoryResult<Option<Self>> {
        if !directory.try_exists()? {
            return Ok(None);
        }
        verify_manifests(directory)?;
        let (database, mut partitions) = (open_database(directory)?, Vec::new());
        for name in database.list_keyspace_names() {
            partitions.extend(Partition::open(&database, &name, chain_id)?);
        }
        if partitions.is_empty() {
            return Ok(None);
        }
        partitions.sort_by_key(|partition| partition.base_height);
        let mut store = Self { partitions, database, tip: Mutex::default() };
        store.tip = Mutex::new(store.find_tip()?);
        Ok(Some(store))
    }

    /// Replaces the content of `directory` with an empty history that starts after `base`.
    pub(super) fn create(
        directory: &Path,
        chain_id: ChainId,
        base: &Ledger,
    ) -> HistoryResult<Self> {
        discard_directory(directory)?;
        let (database, height) = (open_database(directory)?, base.get_height());
        let sellers = base.iter_item_holdings().filter_map(|(id, owner, is_listed)| {
            let seller = owner.get_account().filter(|_| is_listed)?;
            Some(Ok((encode_seller_key(id).into(), encode(&seller).into())))
        });
        let keyspace = open_keyspace(&database, "history")?;
        let partitions = vec![Partition::create(keyspace, chain_id, height, sellers)?];
        let store =
            Self { partitions, database, tip: Mutex::new(Tip { height, ..Tip::default() }) };
        store.sync_journal()?;
        Ok(store)
    }

    pub fn get_height(&self) -> Height {
        self.tip.lock().height
    }

    /// Returns the height of the state after which the history starts.
    pub(super) fn get_base_height(&self) -> Height {
        self.partitions[0].base_height
    }

    /// Returns the partition that holds `height`, or would hold it.
    pub(super) fn get_partition(&self, height: Height) -> &Partition {
        &self.partitions[self.find_partition_index(height)]
    }

    /// Returns whether the newest partition has its share of `retention`.
    pub(super) fn is_partition_full(&self, retention: NonZeroU64) -> bool {
        let height = self.get_height();
        let height_count = height.0 - self.get_partition(height.get_next()).base_height.0;
        height_count >= retention.get().div_ceil(RETAINED_PARTITION_COUNT)
    }

    /// Hides the partitions before the last `retention` heights from readers, and returns them.
    pub(super) fn take_expired_partitions(&mut self, retention: NonZeroU64) -> Vec<Partition> {
        let base_height = Height(self.get_height().0.saturating_sub(retention.get()));
        self.partitions.drain(..self.find_partition_index(base_height.get_next())).collect()
    }

    /// Deletes `expired_partitions`, and durably creates the successor of the newest partition.
    pub(super) fn create_next_partition(
        &self,
        chain_id: ChainId,
        mut expired_partitions: Vec<Partition>,
    ) -> HistoryResult<Partition> {
        let height = self.get_height();
        self.sync_journal()?;
        // fjall never frees the metadata of a deleted keyspace, so one is reused.
        let reused_partition = expired_partitions.pop();
        for Partition { keyspace, .. } in expired_partitions {
            self.database.delete_keyspace(keyspace)?;
        }
        let keyspace = match reused_partition {
            Some(partition) => partition.clear_keyspace()?,
            None => open_keyspace(&self.database, &format!("history-{height}"))?,
        };
        let previous_keyspace = &self.get_partition(height).keyspace;
        let sellers = previous_keyspace.prefix(SELLER_PREFIX).map(|entry| entry.into_inner());
        let partition = Partition::create(keyspace, chain_id, height, sellers)?;
        self.sync_journal()?;
        // An unflushed memtable would retain its memory, and every journal file from its first.
        previous_keyspace.rotate_memtable()?;
        Ok(partition)
    }

    /// Adds the result of [`Self::create_next_partition`].
    pub(super) fn push_partition(&mut self, partition: Partition) {
        self.partitions.push(partition);
    }

    /// Makes every committed block durable.
    pub(super) fn sync_journal(&self) -> HistoryResult<()> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    /// Reads the whole store, and so verifies every checksum.
    pub(super) fn verify_checksums(&self) -> HistoryResult<()> {
        let mut entries = self.partitions.iter().flat_map(|partition| partition.keyspace.iter());
        entries.try_for_each(|entry| Ok(entry.key().map(drop)?))
    }

    /// Returns the value of `list` at `position`, if there is one.
    pub(super) fn find_value(
        &self,
        list: List,
        position: Position,
    ) -> HistoryResult<Option<fjall::Slice>> {
        Ok(self.get_partition(position.height).keyspace.get(list.encode_key(position))?)
    }

    /// Returns the value of `list` at `position`, to which another entry refers.
    pub(super) fn load_value(&self, list: List, position: Position) -> HistoryResult<fjall::Slice> {
        let create_error = || HistoryError::Inconsistent(format!("{list:?} lacks {position:?}"));
        self.find_value(list, position)?.ok_or_else(create_error)
    }

    /// Returns the entries of `list` within `positions`.
    pub(super) fn scan_list(
        &self,
        list: List,
        positions: RangeInclusive<Position>,
    ) -> impl DoubleEndedIterator<Item = HistoryResult<(Position, fjall::Slice)>> {
        let (start, end) = positions.into_inner();
        (self.find_partition_index(start.height)..=self.find_partition_index(end.height))
            .filter(move |_| start <= end)
            .map(|index| &self.partitions[index].keyspace)
            .flat_map(move |keyspace| keyspace.range(list.encode_key(start)..=list.encode_key(end)))
            .map(|entry| {
                let (key, value) = entry.into_inner()?;
                Ok((Position::from_key(&key)?, value))
            })
    }

    fn find_partition_index(&self, height: Height) -> usize {
        self.partitions[1..].partition_point(|partition| partition.base_height < height)
    }

    /// Fails if a height is missing. Recovery truncates a journal file at damage and continues with
    /// the next file, which leaves a gap.
    fn find_tip(&self) -> HistoryResult<Tip> {
        let create_error =
            |height| HistoryError::Inconsistent(format!("height {height} is missing"));
        let (mut last_height, max_height) = (self.get_base_height(), Height(u64::MAX));
        let [start, end] = [last_height.get_next(), max_height].map(Position::for_block_end);
        let mut untraced_height = last_height;
        for entry in self.scan_list(List::Blocks, start..=end) {
            let (position, value) = entry?;
            last_height = last_height.get_next();
            if position.height != last_height {
                return Err(create_error(last_height));
            }
            if value.is_empty() {
                untraced_height = last_height;
            }
        }
        if last_height < self.get_partition(max_height).base_height {
            return Err(create_error(last_height.get_next()));
        }
        Ok(Tip { height: last_height, untraced_height, state: None })
    }
}

fn open_database(directory: &Path) -> fjall::Result<Database> {
    Database::builder(directory)
        .cache_size(BLOCK_CACHE_BYTES)
        .max_journaling_size(MAX_JOURNAL_BYTES)
        .worker_threads(WORKER_THREAD_COUNT)
        .open()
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
