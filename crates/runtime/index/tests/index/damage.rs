//! The history after a crash, damage, or a gap in the chain.

use std::fs::{self, File};
use std::num::NonZeroU64;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use dervanta_api::IndexBackend;
use dervanta_index::install_panic_hook;
use dervanta_types::Height;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::chain::{Availability, TestChain};
use crate::support::{Node, list_batch_offsets};

/// A chain, and a data directory whose stopped index holds all of its blocks.
struct Scenario {
    chain: Arc<TestChain>,
    directory: TempDir,
}

impl Scenario {
    fn create() -> Self {
        let scenario = Self { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
        scenario.chain.execute_random_blocks(12);
        scenario.check_restart(Height(1));
        scenario
    }

    /// Has the partitions 1 to 4, of 10 heights each. The chain can replay only the last.
    fn create_partitioned() -> Self {
        let scenario = Self { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
        let retention = NonZeroU64::new(80);
        let node =
            Node::start_with_retention(&scenario.chain, scenario.directory.path(), retention);
        node.execute_random_blocks(32);
        node.wait_until(|| node.index.get_history_height() == Some(Height(32)));
        scenario.chain.availability.lock().base_height = Height(30);
        scenario
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("index").join(name)
    }

    /// Checks a restart, wherever its history starts, and returns `first_height`.
    fn check_remaining_history(&self) -> Height {
        let node = Node::start(&self.chain, self.directory.path());
        let first_height = node.get_first_height();
        node.check_history(first_height);
        first_height
    }

    fn check_restart(&self, first_height: Height) {
        let node = Node::start(&self.chain, self.directory.path());
        node.check_records();
        node.check_history(first_height);
    }

    fn edit_store(&self, edit: impl FnOnce(&Keyspace)) {
        let database = Database::builder(self.directory.path().join("index")).open().unwrap();
        edit(&database.keyspace("history", KeyspaceCreateOptions::default).unwrap());
    }

    /// Checks a restart from a copy of the directory, in which `edit` has changed `file`.
    fn check_damaged_copy(&self, file: &Path, edit: impl FnOnce(&Path)) {
        self.create_damaged_copy(file, edit).check_restart(Height(1));
    }

    fn create_damaged_copy(&self, file: &Path, edit: impl FnOnce(&Path)) -> Self {
        let copy = Self { chain: self.chain.clone(), directory: TempDir::new().unwrap() };
        let map_path = |path: &Path| {
            copy.directory.path().join(path.strip_prefix(self.directory.path()).unwrap())
        };
        for path in list_files(self.directory.path()) {
            fs::create_dir_all(map_path(&path).parent().unwrap()).unwrap();
            fs::copy(&path, map_path(&path)).unwrap();
        }
        println!("damaging {file:?}");
        edit(&map_path(file));
        copy
    }
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    let mut files: Vec<_> = entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect();
    files.sort();
    files
}

/// Returns the size of `file` without the zeros that preallocate a journal.
fn get_used_size(file: &Path) -> usize {
    fs::read(file).unwrap().iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)
}

fn flip_bit(path: &Path, offset: usize, bit: u32) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1 << bit;
    fs::write(path, bytes).unwrap();
}

fn truncate_file(path: &Path, size: usize) {
    File::options().write(true).open(path).unwrap().set_len(size as u64).unwrap();
}

#[test]
fn keeps_history_whose_blocks_are_pruned() {
    let scenario = Scenario::create();
    scenario.chain.availability.lock().base_height = Height(12);
    scenario.chain.execute_random_blocks(5);
    scenario.check_restart(Height(1));
}

#[test]
fn restarts_history_after_a_gap_or_a_deletion() {
    let scenario = Scenario::create();
    let node = Node::start(&scenario.chain, scenario.directory.path());
    node.check_records();
    scenario.chain.availability.lock().base_height = Height(20);
    scenario.chain.execute_random_blocks(30);
    node.check_records();
    node.check_history(Height(21));
    drop(node);

    fs::remove_dir_all(scenario.directory.path().join("index")).unwrap();
    scenario.chain.availability.lock().base_height = Height(30);
    scenario.check_restart(Height(31));
}

/// A kill or a power loss leaves some prefix of the journal.
#[test]
fn recovers_from_torn_journal() {
    let (scenario, mut rng) = (Scenario::create(), ChaCha8Rng::seed_from_u64(1));
    let journal = scenario.directory.path().join("index/0.jnl");
    let used_size = get_used_size(&journal);
    let random_sizes = (0..8).map(|_| rng.random_range(0..used_size));
    for size in [0, 30, 80, used_size - 1].into_iter().chain(random_sizes) {
        scenario.check_damaged_copy(&journal, |path| truncate_file(path, size));
    }
}

#[test]
fn recovers_from_damage_to_any_file() {
    let (scenario, mut rng) = (Scenario::create(), ChaCha8Rng::seed_from_u64(2));
    scenario.edit_store(|keyspace| keyspace.rotate_memtable_and_wait().unwrap());
    scenario.chain.execute_random_blocks(4);
    scenario.check_restart(Height(1));
    for file in list_files(scenario.directory.path()) {
        scenario.check_damaged_copy(&file, |path| fs::remove_file(path).unwrap());
        let used_size = get_used_size(&file);
        for _ in 0..used_size.min(3) {
            scenario.check_damaged_copy(&file, |path| {
                let bit = rng.random_range(0..8);
                flip_bit(path, rng.random_range(0..used_size), bit);
            });
        }
    }
}

/// The store's own parser panics on some of these leading bytes.
#[test]
fn recovers_from_damaged_manifest() {
    let scenario = Scenario::create();
    let directory = scenario.directory.path().join("index/keyspaces/1");
    let number = fs::read(directory.join("current")).unwrap()[0];
    for offset in 0..16 {
        scenario.check_damaged_copy(&directory.join(format!("v{number}")), |path| {
            flip_bit(path, offset, 1)
        });
    }
}

#[test]
fn rebuilds_store_with_another_version_or_a_missing_key() {
    let edits: [fn(&Keyspace); 3] = [
        |keyspace| {
            let mut header = keyspace.get([0]).unwrap().unwrap().to_vec();
            header[1] += 1;
            keyspace.insert([0], header).unwrap();
        },
        |keyspace| keyspace.remove(keyspace.prefix([2]).nth(5).unwrap().key().unwrap()).unwrap(),
        |keyspace| keyspace.remove(keyspace.prefix([3]).next().unwrap().key().unwrap()).unwrap(),
    ];
    for edit in edits {
        let scenario = Scenario::create();
        scenario.edit_store(edit);
        // Only a rebuilt store starts after the pruned blocks.
        scenario.chain.availability.lock().base_height = Height(8);
        let node = Node::start(&scenario.chain, scenario.directory.path());
        let blocks = scenario.chain.blocks.lock().clone();
        for receipt in blocks.iter().flat_map(|block| &block.1.receipts) {
            _ = node.read_when_ready(|index| {
                index.read_transaction(receipt.transaction_id, None, Height(12))
            });
        }
        node.check_history(Height(9));
    }
}

#[test]
fn damage_to_a_file_costs_a_pruning_node_at_most_the_heights_up_to_its_partition() {
    let (scenario, mut rng) = (Scenario::create_partitioned(), ChaCha8Rng::seed_from_u64(3));
    for file in list_files(scenario.directory.path()) {
        let keyspace_id =
            (0..=4).find(|id| file.starts_with(scenario.get_path(&format!("keyspaces/{id}"))));
        let max_first_height = match keyspace_id {
            // fjall's list of the partitions.
            Some(0) => 31,
            Some(id @ 1..=3) => 10 * id + 1,
            _ => 1,
        };
        let is_journal = file.ends_with("0.jnl");
        for _ in 0..if is_journal { 8 } else { 1 } {
            let offset = rng.random_range(0..get_used_size(&file).max(1));
            let copy = scenario.create_damaged_copy(&file, |path| match rng.random_range(0..3) {
                0 => fs::remove_file(path).unwrap(),
                1 => truncate_file(path, offset),
                // Only a query finds a flipped bit in a table, except in its first block.
                _ if get_used_size(path) > 0 => {
                    flip_bit(path, if is_journal { offset } else { 0 }, 0)
                }
                _ => {}
            });
            let first_height = copy.check_remaining_history();
            assert!([1, max_first_height].contains(&first_height.0), "first_height {first_height}");
            assert!(first_height == Height(1) || copy.get_path("quarantine").exists());
        }
    }
}

/// No checksum covers a batch's item count and sequence number, and fjall allocates any length.
#[test]
fn damaged_journal_header_costs_a_pruning_node_nothing() {
    let scenario = Scenario::create();
    scenario.chain.availability.lock().base_height = Height(10);
    let journal = scenario.get_path("0.jnl");
    let batch_offsets = list_batch_offsets(&fs::read(&journal).unwrap());
    // The item count, the ends of the sequence number, and the first item's length.
    for (field_offset, bit) in [(1, 0), (5, 2), (7, 0), (12, 7), (33, 7)] {
        for batch_offset in [batch_offsets[4], *batch_offsets.last().unwrap()] {
            let offset = batch_offset + field_offset;
            scenario.check_damaged_copy(&journal, |path| flip_bit(path, offset, bit));
        }
    }
}

/// Replaying the clear of a reused keyspace deletes its tables.
#[test]
fn damaged_journal_keeps_the_tables_of_reused_partitions() {
    let scenario = Scenario { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
    let node =
        Node::start_with_retention(&scenario.chain, scenario.directory.path(), NonZeroU64::new(16));
    node.execute_random_blocks(25);
    node.wait_for_history();
    node.check_history(Height(9));
    drop(node);
    scenario.chain.availability.lock().base_height = Height(25);
    let journal = scenario.get_path("0.jnl");
    let bytes = fs::read(&journal).unwrap();
    let is_clear = |&offset: &usize| bytes[offset + 13] == 4;
    let clear_offset = list_batch_offsets(&bytes).into_iter().find(is_clear).unwrap();
    let mut batch_offsets = list_batch_offsets(&bytes).into_iter();
    let next_offset = batch_offsets.find(|&offset| offset > clear_offset).unwrap();
    for size in [next_offset, next_offset + 20] {
        let copy = scenario.create_damaged_copy(&journal, |path| truncate_file(path, size));
        copy.check_restart(Height(9));
    }
    flip_bit(&journal, clear_offset + 60, 0);
    scenario.check_restart(Height(9));
}

#[test]
fn journal_that_is_damaged_after_a_restart_keeps_reused_partitions() {
    let scenario = Scenario { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
    let node =
        Node::start_with_retention(&scenario.chain, scenario.directory.path(), NonZeroU64::new(16));
    node.execute_random_blocks(25);
    node.wait_for_history();
    node.check_history(Height(9));
    drop(node);
    scenario.chain.availability.lock().base_height = Height(25);
    scenario.check_restart(Height(9));
    let journal = scenario.get_path("0.jnl");
    let last_offset = *list_batch_offsets(&fs::read(&journal).unwrap()).last().unwrap();
    flip_bit(&journal, last_offset, 1);
    assert_eq!(scenario.check_remaining_history(), Height(9));
}

#[test]
fn extends_the_history_to_genesis_once_the_chain_has_every_block() {
    let scenario = Scenario { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
    scenario.chain.execute_random_blocks(16);
    for (base_height, damaged_height, first_height) in
        [(10, None, 11), (0, Some(Height(4)), 11), (0, None, 1), (0, None, 1)]
    {
        let base_height = Height(base_height);
        *scenario.chain.availability.lock() =
            Availability { base_height, damaged_height, ..Availability::default() };
        scenario.check_restart(Height(first_height));
    }
}

#[test]
fn archive_rebuilds_only_the_damaged_partition() {
    for keyspace_id in [1, 2] {
        let scenario = Scenario::create_partitioned();
        scenario.chain.availability.lock().base_height = Height(0);
        // The replay would wait for ever at a block of partition 3.
        scenario.chain.availability.lock().damaged_height = Some(Height(25));
        flip_bit(&scenario.get_path(&format!("keyspaces/{keyspace_id}/current")), 9, 0);
        scenario.check_restart(Height(1));
        assert!(!scenario.get_path("quarantine").exists());
    }
}

#[test]
fn keeps_the_heights_before_a_gap_and_serves_them_once_it_is_filled() {
    let scenario = Scenario::create();
    scenario.chain.execute_random_blocks(18);
    for (base_height, damaged_height, first_height) in
        [(20, None, 21), (20, None, 21), (10, Some(Height(15)), 21), (10, None, 1)]
    {
        *scenario.chain.availability.lock() = Availability {
            base_height: Height(base_height),
            damaged_height,
            ..Availability::default()
        };
        scenario.check_restart(Height(first_height));
    }
}

#[test]
fn retention_deletes_the_heights_before_a_gap() {
    let scenario = Scenario::create();
    scenario.chain.execute_random_blocks(27);
    scenario.chain.availability.lock().base_height = Height(20);
    let node =
        Node::start_with_retention(&scenario.chain, scenario.directory.path(), NonZeroU64::new(16));
    node.wait_for_history();
    node.check_history(Height(23));
    drop(node);
    scenario.chain.availability.lock().base_height = Height(0);
    let node = Node::start_with_retention(
        &scenario.chain,
        scenario.directory.path(),
        NonZeroU64::new(1000),
    );
    node.check_records();
    node.check_history(Height(23));
}

/// A link to itself fails each read with ELOOP, as a disk does with EIO.
#[test]
fn failed_read_deletes_nothing() {
    let scenario = Scenario::create_partitioned();
    let manifest_number = fs::read(scenario.get_path("keyspaces/1/current")).unwrap()[0];
    let (path, backup_path) = (
        scenario.get_path(&format!("keyspaces/1/v{manifest_number}")),
        scenario.get_path("backup"),
    );
    fs::rename(&path, &backup_path).unwrap();
    symlink(&path, &path).unwrap();
    scenario.chain.id_request_count.store(0, Ordering::Relaxed);
    let node = Node::start(&scenario.chain, scenario.directory.path());
    node.wait_until(|| scenario.chain.id_request_count.load(Ordering::Relaxed) > 0);
    drop(node);
    fs::rename(&backup_path, &path).unwrap();
    scenario.check_restart(Height(1));
}

#[test]
fn ignores_stray_files_and_directories() {
    let scenario = Scenario::create_partitioned();
    for name in ["keyspaces/.DS_Store", "keyspaces/1/tables/notes.txt", "copy of 0.jnl"] {
        fs::write(scenario.get_path(name), "text").unwrap();
    }
    for name in ["keyspaces/.Trash", "keyspaces/2/tables/backup", "lost+found"] {
        fs::create_dir(scenario.get_path(name)).unwrap();
    }
    scenario.check_restart(Height(1));
}

#[test]
fn builds_and_rebuilds_the_history_behind_a_link() {
    let scenario = Scenario { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
    let (link, target) = (scenario.directory.path().join("index"), TempDir::new().unwrap());
    symlink(target.path(), &link).unwrap();
    scenario.chain.execute_random_blocks(3);
    for _ in 0..2 {
        scenario.check_restart(Height(1));
        assert!(link.is_symlink());
        fs::remove_file(target.path().join("keyspaces/0/current")).unwrap();
    }
}

#[test]
fn panic_disables_the_history_for_one_run() {
    let scenario = Scenario::create();
    install_panic_hook(scenario.get_path(""));
    scenario.chain.availability.lock().is_replay_faulty = true;
    scenario.chain.execute_random_blocks(1);
    let node = Node::start(&scenario.chain, scenario.directory.path());
    node.wait_until(|| scenario.get_path("panicked").exists());
    drop(node);

    scenario.chain.id_request_count.store(0, Ordering::Relaxed);
    let node = Node::start(&scenario.chain, scenario.directory.path());
    node.check_records();
    assert_eq!(node.index.get_history_height(), None);
    drop(node);
    assert_eq!(scenario.chain.id_request_count.load(Ordering::Relaxed), 0);
    scenario.chain.availability.lock().is_replay_faulty = false;
    scenario.check_restart(Height(1));
}

#[test]
fn quarantines_a_full_partition_whose_last_block_differs_only_once() {
    let scenario = Scenario { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
    let start_node = || {
        Node::start_with_retention(&scenario.chain, scenario.directory.path(), NonZeroU64::new(80))
    };
    let node = start_node();
    node.execute_random_blocks(20);
    node.wait_until(|| node.index.get_history_height() == Some(Height(20)));
    drop(node);
    scenario.chain.availability.lock().replaced_height = Some(Height(20));
    let node = start_node();
    node.execute_random_blocks(2);
    let count_quarantined =
        || fs::read_dir(scenario.get_path("quarantine")).map_or(0, Iterator::count);
    node.wait_until(|| {
        node.index.get_history_height() == Some(Height(22)) || count_quarantined() > 2
    });
    // The empty successor may exist already.
    assert!((1..=2).contains(&count_quarantined()));
    node.check_history(Height(1));
}

#[test]
fn quarantines_only_a_partition_whose_last_block_differs_from_the_chains() {
    for is_block_forged in [true, false] {
        let scenario = Scenario { chain: TestChain::new(5), directory: TempDir::new().unwrap() };
        let (chain, quarantine_path) = (&scenario.chain, scenario.get_path("quarantine"));
        let node = Node::start(chain, scenario.directory.path());
        node.execute_random_blocks(20);
        node.wait_until(|| node.index.get_history_height() == Some(Height(20)));
        drop(node);
        chain.execute_random_blocks(2);
        chain.availability.lock().replaced_height = is_block_forged.then_some(Height(20));

        let node = Node::start(chain, scenario.directory.path());
        node.check_history(Height(1));
        assert_eq!(quarantine_path.exists(), is_block_forged);
    }
}
