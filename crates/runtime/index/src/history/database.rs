//! The settings of fjall, and the bounds on its unflushed data.

use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use fjall::compaction::Leveled;
use fjall::config::{
    BlockSizePolicy, BloomConstructionPolicy, FilterPolicy, FilterPolicyEntry, PartitioningPolicy,
};
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions, PersistMode};
use lsm_tree::compaction::CompactionStrategy;

use super::compactor::Compactor;

const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
const MAX_MEMTABLE_BYTES: u64 = 32 << 20;
const DATA_BLOCK_BYTES: u32 = 8 << 10;
/// fjall's own limit on the runs of tables that await compaction.
const MAX_UNCOMPACTED_RUN_COUNT: usize = 30;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A database whose one worker only flushes.
#[derive(Clone)]
pub(super) struct Database {
    /// It is dropped first, so that no handle of `database` outlives this one.
    compactor: Arc<Compactor>,
    database: fjall::Database,
}

impl Deref for Database {
    type Target = fjall::Database;

    fn deref(&self) -> &fjall::Database {
        &self.database
    }
}

pub(super) fn open_database(directory: &Path) -> fjall::Result<Database> {
    // fjall's write stalls never end after a failed flush, so `limit_memtables` replaces them.
    let database = fjall::Database::builder(directory)
        .cache_size(BLOCK_CACHE_BYTES)
        .max_journaling_size(MAX_JOURNAL_BYTES)
        .worker_threads(1)
        .disable_write_stalls(true)
        .open()?;
    Ok(Database { compactor: Arc::new(Compactor::start(&database)?), database })
}

/// fjall stores the settings of a keyspace when it creates it.
pub(super) fn open_keyspace(database: &Database, name: &str) -> fjall::Result<Keyspace> {
    database.keyspace(name, || {
        // Most point reads are of keys that ascend with the height. A level that lacks them answers
        // from the same cached block, so only the many flushed tables need a filter.
        let filter = FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(8.0));
        KeyspaceCreateOptions::default()
            .max_memtable_size(MAX_MEMTABLE_BYTES)
            .compaction_strategy(Arc::new(create_disabled_strategy()))
            .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_BYTES))
            .filter_policy(FilterPolicy::new([filter, FilterPolicyEntry::None]))
            // With whole filter and index blocks of megabytes, a page takes ten times as long.
            .filter_block_partitioning_policy(PartitioningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
    })
}

/// Returns a strategy whose thresholds are never reached, which leaves merges to the [`Compactor`].
fn create_disabled_strategy() -> Leveled {
    Leveled::default().with_l0_threshold(u8::MAX).with_table_target_size(1 << 48)
}

/// Returns false for a keyspace of an earlier release, whose merges delay every flush.
pub(super) fn has_current_settings(keyspace: &Keyspace) -> bool {
    keyspace.config.compaction_strategy.get_config() == create_disabled_strategy().get_config()
}

/// Follows each write. It waits until at most one full memtable awaits its flush.
pub(super) fn limit_memtables(database: &Database, keyspace: &Keyspace) -> fjall::Result<()> {
    if keyspace.tree.active_memtable().size() > MAX_MEMTABLE_BYTES {
        keyspace.rotate_memtable()?;
    }
    wait_for_workers(database, keyspace, 1)
}

/// Waits until the tables hold everything that was written to `keyspace`.
pub(super) fn flush_memtables(database: &Database, keyspace: &Keyspace) -> fjall::Result<()> {
    keyspace.rotate_memtable()?;
    wait_for_workers(database, keyspace, 0)
}

fn wait_for_workers(
    database: &Database,
    keyspace: &Keyspace,
    max_sealed_count: usize,
) -> fjall::Result<()> {
    loop {
        if has_current_settings(keyspace) {
            database.compactor.request_compaction(keyspace)?;
        }
        if keyspace.sealed_memtable_count() <= max_sealed_count
            && keyspace.tree.l0_run_count() < MAX_UNCOMPACTED_RUN_COUNT
        {
            return Ok(());
        }
        // This fails once a flush has failed.
        database.persist(PersistMode::Buffer)?;
        thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_flush_ends_the_wait_for_it() {
        let directory = tempfile::tempdir().unwrap();
        let database = open_database(directory.path()).unwrap();
        let keyspace = open_keyspace(&database, "history").unwrap();
        std::fs::remove_dir(keyspace.path().join("tables")).unwrap();
        keyspace.insert([1], [2]).unwrap();
        assert!(matches!(flush_memtables(&database, &keyspace), Err(fjall::Error::Poisoned)));
    }

    /// Writes one more run than may await compaction.
    fn flush_overlapping_tables(database: &Database, keyspace: &Keyspace) -> fjall::Result<()> {
        (0..=MAX_UNCOMPACTED_RUN_COUNT as u8).try_for_each(|index| {
            keyspace.insert([0, index], [])?;
            keyspace.insert([2, index], [])?;
            flush_memtables(database, keyspace)
        })
    }

    #[test]
    fn merges_flushed_tables_also_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            let database = open_database(directory.path()).unwrap();
            let keyspace = open_keyspace(&database, "history").unwrap();
            assert!(has_current_settings(&keyspace));
            flush_overlapping_tables(&database, &keyspace).unwrap();
            assert!(keyspace.tree.table_count() < MAX_UNCOMPACTED_RUN_COUNT);
            assert_eq!(keyspace.len().unwrap(), 2 * (MAX_UNCOMPACTED_RUN_COUNT + 1));
        }
    }

    #[test]
    fn failed_merge_ends_the_wait_for_it() {
        let directory = tempfile::tempdir().unwrap();
        let database = open_database(directory.path()).unwrap();
        let keyspace = open_keyspace(&database, "history").unwrap();
        keyspace.insert([1], []).unwrap();
        flush_memtables(&database, &keyspace).unwrap();
        let version = keyspace.tree.current_version();
        version.iter_tables().for_each(|table| std::fs::write(&*table.path, []).unwrap());
        let result = flush_overlapping_tables(&database, &keyspace);
        assert!(matches!(result, Err(fjall::Error::Poisoned)));
    }
}
