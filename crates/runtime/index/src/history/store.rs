//! The partitions of the history store.
//!
//! A block's key in [`List::Blocks`] is written last, so a crash leaves a prefix of the blocks.
//! Readers see one run of partitions without a gap. Damage or a snapshot sync can leave further
//! runs, which are kept: the follower joins a later run when it reaches it.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use dervanta_ledger::Ledger;
use dervanta_types::api::BlockResponse;
use dervanta_types::encoding::{decode, encode};
use dervanta_types::{ChainId, Height};
use fjall::{Database, Keyspace, PersistMode};
use parking_lot::Mutex;

use super::database::{flush_memtables, open_database, open_keyspace};
use super::directory::{create_unique_name, prepare_directory, remove_from_store};
use super::error::{HistoryError, HistoryResult};
use super::keys::{List, Position, SELLER_PREFIX, encode_seller_key};
use super::partition::{Partition, StoredPartition};
use crate::{ChainSource, Replay, StateDescription};

/// The retained heights fill this many partitions, and one more is being written.
const RETAINED_PARTITION_COUNT: u64 = 8;

/// A partition that new queries do not see, and the height at which it expires.
type HiddenPartition = (Arc<Partition>, Height);

pub(crate) struct HistoryStore {
    /// The visible run. It is ascending by height, and never empty.
    partitions: Vec<Arc<Partition>>,
    /// The partitions that have expired or precede a gap. All versions share the list, so any other
    /// reference to one of them is that of a query.
    earlier_partitions: Arc<Mutex<Vec<HiddenPartition>>>,
    /// The partitions after a gap, ascending by height.
    later_partitions: VecDeque<StoredPartition>,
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
    /// Opens the store at its oldest run, or returns `None` if `directory` holds no partition. With
    /// `is_suspect`, it first verifies every table. It passes each partition to `complete_partition`.
    pub(super) fn open(
        directory: &Path,
        chain_id: ChainId,
        is_suspect: bool,
        complete_partition: fn(&Database, &StoredPartition) -> HistoryResult<()>,
    ) -> HistoryResult<Option<Self>> {
        if !prepare_directory(directory, is_suspect)? {
            return Ok(None);
        }
        let (database, mut partitions) = (open_database(directory)?, Vec::new());
        for name in database.list_keyspace_names() {
            partitions.extend(Partition::open(&database, &name, chain_id)?);
        }
        partitions.sort_by_key(|stored| stored.partition.base_height);
        // The replayed clear of a reused keyspace has deleted its tables.
        for stored in &partitions {
            flush_memtables(&database, &stored.partition.keyspace)?;
        }
        partitions.iter().try_for_each(|stored| complete_partition(&database, stored))?;
        let mut store = Self::from_partitions(database, partitions.into());
        Ok(store.skip_to_later_run(Height(u64::MAX)).then_some(store))
    }

    /// Creates a history that starts after `base`, in a `directory` that holds no partition.
    pub(super) fn create(
        directory: &Path,
        chain_id: ChainId,
        base: &Ledger,
    ) -> HistoryResult<Self> {
        remove_from_store(directory, directory, true)?;
        let mut store = Self::from_partitions(open_database(directory)?, VecDeque::new());
        let keyspace = open_keyspace(&store.database, "history")?;
        store.start_run(store.fill_first_partition(keyspace, chain_id, base)?);
        Ok(store)
    }

    fn from_partitions(database: Database, later_partitions: VecDeque<StoredPartition>) -> Self {
        let (partitions, earlier_partitions, tip) = Default::default();
        Self { partitions, earlier_partitions, later_partitions, database, tip }
    }

    /// Returns a version of the same database whose visible run can change independently.
    pub(super) fn copy_version(&self) -> Self {
        Self {
            partitions: self.partitions.clone(),
            earlier_partitions: self.earlier_partitions.clone(),
            later_partitions: self.later_partitions.clone(),
            database: self.database.clone(),
            tip: Mutex::new(self.tip.lock().clone()),
        }
    }

    /// Durably creates an empty partition that starts after `base`, for [`Self::start_run`].
    pub(super) fn create_first_partition(
        &self,
        chain_id: ChainId,
        base: &Ledger,
    ) -> HistoryResult<Partition> {
        self.fill_first_partition(self.create_keyspace()?, chain_id, base)
    }

    fn fill_first_partition(
        &self,
        keyspace: Keyspace,
        chain_id: ChainId,
        base: &Ledger,
    ) -> HistoryResult<Partition> {
        let sellers = base.iter_item_holdings().filter_map(|(id, owner, is_listed)| {
            let seller = owner.get_account().filter(|_| is_listed)?;
            Some(Ok((encode_seller_key(id).into(), encode(&seller).into())))
        });
        let partition =
            Partition::create(&self.database, keyspace, chain_id, base.get_height(), sellers)?;
        self.sync_journal()?;
        Ok(partition)
    }

    /// fjall replays a journal by the keyspaces' names, so a quarantined one's must not recur.
    fn create_keyspace(&self) -> fjall::Result<Keyspace> {
        open_keyspace(&self.database, &format!("history-{}", create_unique_name()))
    }

    /// Hides the visible run, and replaces it with the empty `partition` above it.
    pub(super) fn start_run(&mut self, partition: Partition) {
        self.hide_run(partition.base_height);
        self.partitions.push(Arc::new(partition));
    }

    /// Replaces the visible run with the next one, if that starts at or before `max_base_height`.
    pub(super) fn skip_to_later_run(&mut self, max_base_height: Height) -> bool {
        let base_height = self.get_later_base_height().filter(|&height| height <= max_base_height);
        let Some(base_height) = base_height else { return false };
        self.hide_run(base_height);
        self.join_later_run();
        true
    }

    /// Returns the height at which [`Self::join_later_run`] is due.
    pub(super) fn get_later_base_height(&self) -> Option<Height> {
        self.later_partitions.front().map(|stored| stored.partition.base_height)
    }

    /// Extends the visible run with the later partitions that it has reached.
    pub(super) fn join_later_run(&mut self) {
        while self.get_later_base_height().is_some_and(|height| height <= self.get_height())
            && let Some(stored) = self.later_partitions.pop_front()
        {
            let tip = self.tip.get_mut();
            let untraced_height = stored.untraced_height.unwrap_or(tip.untraced_height);
            *tip = Tip { height: stored.last_height, untraced_height, state: None };
            self.partitions.push(Arc::new(stored.partition));
        }
    }

    fn hide_run(&mut self, next_base_height: Height) {
        let last_height = self.get_height();
        self.earlier_partitions
            .lock()
            .extend(self.partitions.drain(..).map(|partition| (partition, last_height)));
        *self.tip.get_mut() = Tip { height: next_base_height, ..Tip::default() };
    }

    pub fn get_height(&self) -> Height {
        self.tip.lock().height
    }

    /// Returns the height of the state after which the history starts.
    pub fn get_base_height(&self) -> Height {
        self.partitions[0].base_height
    }

    /// Returns whether `chain` has the newest visible block, or `None` if it has no ID of that height.
    /// An earlier process may have indexed forged blocks that the chain has since replaced.
    pub fn compare_tip(&self, chain: &dyn ChainSource) -> HistoryResult<Option<bool>> {
        let Tip { height, state: None, .. } = *self.tip.lock() else { return Ok(Some(true)) };
        // An empty run has no header, and earlier releases stored none.
        let Some(header) = self.find_header(height)? else { return Ok(Some(true)) };
        Ok(chain.find_block_id(height).map(|block_id| block_id == header.block_id))
    }

    pub(super) fn find_header(&self, height: Height) -> HistoryResult<Option<BlockResponse>> {
        let value = self.find_value(List::Headers, Position::for_block_end(height))?;
        Ok(value.map(|value| decode(&value)).transpose()?)
    }

    /// Returns the partition that holds `height`, or would hold it.
    pub(super) fn get_partition(&self, height: Height) -> &Partition {
        &self.partitions[self.find_partition_index(height)]
    }

    /// Returns each visible partition with its last height.
    pub(super) fn iter_partitions(&self) -> impl Iterator<Item = (&Partition, Height)> {
        let last_heights = self.partitions[1..].iter().map(|partition| partition.base_height);
        self.partitions
            .iter()
            .map(|partition| &**partition)
            .zip(last_heights.chain([self.get_height()]))
    }

    /// Returns whether the newest partition has its share of `retention`.
    pub(super) fn is_partition_full(&self, retention: NonZeroU64) -> bool {
        let height = self.get_height();
        let height_count = height.0 - self.get_partition(height.get_next()).base_height.0;
        height_count >= retention.get().div_ceil(RETAINED_PARTITION_COUNT)
    }

    /// Returns the last height that is expired once the newest partition, or its due successor, starts.
    pub(super) fn get_expired_height(&self, retention: NonZeroU64) -> Height {
        let height = match self.is_partition_full(retention) {
            true => self.get_height(),
            false => self.get_partition(self.get_height().get_next()).base_height,
        };
        Height(height.0.saturating_sub(retention.get()))
    }

    /// Hides the partitions that end at or before `base_height`.
    pub(super) fn hide_expired_partitions(&mut self, base_height: Height) {
        let expired_count = self.find_partition_index(base_height.get_next());
        let partitions = self.partitions.drain(..expired_count);
        self.earlier_partitions.lock().extend(partitions.map(|partition| (partition, base_height)));
    }

    /// Returns hidden partitions that end at or before `base_height`. It stops at the first that a
    /// query still uses, so that a restart finds no new gap.
    pub(super) fn take_expired_partitions(&self, base_height: Height) -> Vec<Partition> {
        let mut partitions = self.earlier_partitions.lock();
        let is_unused = |(partition, last_height): &&HiddenPartition| {
            *last_height <= base_height && Arc::strong_count(partition) == 1
        };
        let taken_count = match partitions.iter().take_while(is_unused).count() {
            // One stays for the next call, or each query during a call would cost a deletion.
            2 => 1,
            unused_count => unused_count,
        };
        (partitions.drain(..taken_count))
            .map(|(partition, _)| Arc::into_inner(partition).expect("no query uses the partition"))
            .collect()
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
            None => self.create_keyspace()?,
        };
        let previous_keyspace = &self.get_partition(height).keyspace;
        let sellers = previous_keyspace.prefix(SELLER_PREFIX).map(|entry| entry.into_inner());
        let partition = Partition::create(&self.database, keyspace, chain_id, height, sellers)?;
        self.sync_journal()?;
        // An unflushed memtable would retain its memory, and every journal file from its first.
        previous_keyspace.rotate_memtable()?;
        // fjall deletes cleared tables at a rotation, and the previous memtable can be empty.
        partition.keyspace.rotate_memtable()?;
        Ok(partition)
    }

    /// Adds the result of [`Self::create_next_partition`].
    pub(super) fn push_partition(&mut self, partition: Partition) {
        self.partitions.push(Arc::new(partition));
    }

    /// Makes every committed block durable.
    pub(super) fn sync_journal(&self) -> HistoryResult<()> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    /// Writes the newest blocks to a table, after which they do not depend on the journal.
    pub(super) fn flush_blocks(&self) -> HistoryResult<()> {
        Ok(flush_memtables(&self.database, &self.get_partition(self.get_height()).keyspace)?)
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
        let directory = self.get_partition(position.height).keyspace.path();
        let create_error =
            || HistoryError::create_damage(directory, format!("{list:?} lacks {position:?}"));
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
            .flat_map(move |index| {
                // A partition that was hidden can hold entries of its successor's heights.
                let successor = self.partitions.get(index + 1);
                let end = successor.map_or(end, |successor| {
                    end.min(Position::for_block_end(successor.base_height))
                });
                self.partitions[index].keyspace.range(list.encode_key(start)..=list.encode_key(end))
            })
            .map(|entry| {
                let (key, value) = entry.into_inner()?;
                Ok((Position::from_key(&key)?, value))
            })
    }

    fn find_partition_index(&self, height: Height) -> usize {
        self.partitions[1..].partition_point(|partition| partition.base_height < height)
    }
}
