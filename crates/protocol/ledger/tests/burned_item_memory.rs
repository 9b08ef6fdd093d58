//! Measures the memory of the process, so this executable must have no other test.
#![cfg(target_os = "linux")]

use dervanta_ledger::Ledger;
use dervanta_ledger_fixture::fixture::*;
use dervanta_types::Item;
use procfs_core::FromRead;
use procfs_core::process::Status;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ITEM_COUNT: u32 = 400_000;
/// The first copies may reuse memory that the construction has freed.
const COPY_COUNT: u64 = 32;

#[test]
fn survivors_among_256_burned_items_take_less_than_600_bytes() {
    let (mut builder, mut rng) = (build_allocation(), ChaCha8Rng::seed_from_u64(0));
    for _ in 0..ITEM_COUNT {
        builder.add_item(if rng.random_ratio(1, 100) { build_item(0) } else { Item::BURNED });
    }
    let ledger = builder.build(&build_parameters()).unwrap();
    let restore_copies =
        || -> Vec<Ledger> { (0..COPY_COUNT).map(|_| restore_snapshot(&ledger)).collect() };
    let read_memory_kib = || Status::from_file("/proc/self/status").unwrap().rssanon.unwrap();
    let (_first_copies, initial_kib) = (restore_copies(), read_memory_kib());
    let (_second_copies, final_kib) = (restore_copies(), read_memory_kib());
    let memory_bytes = (final_kib - initial_kib) * 1024 / COPY_COUNT;
    let bytes_per_node = memory_bytes / u64::from(ITEM_COUNT / 256);
    assert!(bytes_per_node < 600, "256 item IDs take {bytes_per_node} bytes");
}
