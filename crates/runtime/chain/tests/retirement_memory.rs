//! Measures the peak memory of the process, so this executable must have no other test.
#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "the tests in chain/ use the rest")]
#[path = "chain/support.rs"]
mod support;

use dervanta_ledger::LedgerBuilder;
use dervanta_types::{Height, Parameters, TransactionId};
use procfs_core::FromRead;
use procfs_core::process::Status;

use self::support::Fixture;

/// The allocator maps blocks of this many IDs separately, so they reuse no freed memory.
const ID_COUNT: u64 = 1_100_000;

#[tokio::test]
async fn stores_results_without_a_copy_of_their_retired_ids() {
    let mut ledger = LedgerBuilder::new();
    for index in 0..ID_COUNT {
        let id = TransactionId(dervanta_crypto::hash_bytes(&[&index.to_le_bytes()]).0);
        ledger.add_included_id(id, Height(1));
    }
    let fixture = Fixture::with_ledger(Parameters::default(), ledger);
    let mut node = fixture.start_node().await;
    let results = node.writer.apply_block(&node.build_block(&[], 60_000)).unwrap().results;
    assert_eq!(results.retired_ids.count_ids() as u64, ID_COUNT);

    // This resets the peak to the current size.
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let read_peak_kib = || Status::from_file("/proc/self/status").unwrap().vmhwm.unwrap();
    let initial_kib = read_peak_kib();
    node.writer.run_maintenance().unwrap();
    let bytes_per_id = read_peak_kib().saturating_sub(initial_kib) * 1024 / ID_COUNT;
    assert!(bytes_per_id < 16, "peak memory rose by {bytes_per_id} bytes for each retired ID");
    assert!(node.chain.stored.open_results_record(Height(1)).is_some());
}
