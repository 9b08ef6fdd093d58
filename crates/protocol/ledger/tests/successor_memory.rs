//! Measures the peak memory of the process, so this executable must have no other test.
#![cfg(target_os = "linux")]

use dervanta_ledger::LedgerBuilder;
use dervanta_ledger_fixture::fixture::*;
use dervanta_types::{AccountId, Item, Owner, RecordVersion};
use procfs_core::FromRead;
use procfs_core::process::Status;

const ITEM_COUNT: u64 = 500_000;

#[test]
fn relaunch_allocates_less_than_40_bytes_for_each_traded_item() {
    let (parameters, account) = (build_parameters(), AccountId(0));
    let mut builder = LedgerBuilder::new();
    let funded_ledger = Fixture::create_funded(parameters.clone()).ledger;
    builder.add_account(funded_ledger.get_account(account).unwrap());
    for _ in 0..ITEM_COUNT {
        builder.add_item(Item {
            owner: Owner::Account(account),
            issuer: account,
            price: None,
            name: "item".into(),
            version: RecordVersion(1),
            edition: None,
            listing: None,
        });
    }
    let ledger = builder.build(&parameters).unwrap();
    let read_status = || Status::from_file("/proc/self/status").unwrap();
    let initial_kib = read_status().vmrss.unwrap();
    ledger.create_successor(None, [], &parameters).unwrap();
    let bytes_per_item = (read_status().vmhwm.unwrap() - initial_kib) * 1024 / ITEM_COUNT;
    assert!(bytes_per_item < 40, "peak memory rose by {bytes_per_item} bytes for each item");
}
