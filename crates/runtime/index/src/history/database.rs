//! The settings of fjall, and the bounds on its unflushed data.

use std::path::Path;
use std::thread;
use std::time::Duration;

use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode};

const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;
/// One thread can flush while the other compacts.
const WORKER_THREAD_COUNT: usize = 2;
/// fjall's own limit on the runs of tables that await compaction.
const MAX_UNCOMPACTED_RUN_COUNT: usize = 30;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) fn open_database(directory: &Path) -> fjall::Result<Database> {
    // fjall's write stalls never end after a failed flush, so `limit_memtables` replaces them.
    Database::builder(directory)
        .cache_size(BLOCK_CACHE_BYTES)
        .max_journaling_size(MAX_JOURNAL_BYTES)
        .worker_threads(WORKER_THREAD_COUNT)
        .disable_write_stalls(true)
        .open()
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
    while keyspace.sealed_memtable_count() > max_sealed_count
        || keyspace.tree.l0_run_count() >= MAX_UNCOMPACTED_RUN_COUNT
    {
        // This fails once a worker has failed.
        database.persist(PersistMode::Buffer)?;
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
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
}
