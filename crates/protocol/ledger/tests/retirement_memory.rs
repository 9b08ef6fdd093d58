//! Measures the peak memory of the process, so this executable must have no other test.
#![cfg(target_os = "linux")]

use dervanta_ledger_fixture::fixture::*;
use procfs_core::FromRead;
use procfs_core::process::Status;

const BLOCK_COUNT: u32 = 20;
const BLOCK_LENGTH: u32 = 20_000;

#[test]
fn retirement_allocates_less_than_24_bytes_for_each_id() {
    let mut fixture = Fixture::create_funded(build_parameters());
    let (expiry, id_count) = (u64::from(BLOCK_COUNT) + 1, BLOCK_COUNT * BLOCK_LENGTH);
    for index in 0..BLOCK_COUNT {
        let block: Vec<_> = (index * BLOCK_LENGTH..(index + 1) * BLOCK_LENGTH)
            .map(|salt| build_transaction(0, expiry, salt.into(), build_transfer(0, 0)))
            .collect();
        fixture.execute_block(&block);
    }
    // A node retains the parent state during execution.
    let _parent_state = fixture.ledger.clone();
    let read_status = || Status::from_file("/proc/self/status").unwrap();
    let initial_kib = read_status().vmrss.unwrap();
    let block = fixture.execute_block(&[]);
    let bytes_per_id = (read_status().vmhwm.unwrap() - initial_kib) * 1024 / u64::from(id_count);
    assert_eq!(block.results.retired_ids.count_ids(), id_count as usize);
    assert!(bytes_per_id < 24, "peak memory rose by {bytes_per_id} bytes for each retired ID");
}
