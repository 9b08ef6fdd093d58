//! The history after a crash, damage, or a gap in the chain.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dervanta_api::IndexBackend;
use dervanta_types::Height;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::support::Node;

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
        copy.check_restart(Height(1));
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
        scenario.check_damaged_copy(&journal, |path| {
            File::options().write(true).open(path).unwrap().set_len(size as u64).unwrap();
        });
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
                let mut bytes = fs::read(path).unwrap();
                bytes[rng.random_range(0..used_size)] ^= 1 << rng.random_range(0..8);
                fs::write(path, bytes).unwrap();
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
            let mut bytes = fs::read(path).unwrap();
            bytes[offset] ^= 2;
            fs::write(path, bytes).unwrap();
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
