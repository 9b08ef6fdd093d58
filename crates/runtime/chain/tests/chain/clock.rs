//! A node whose system clock is ahead of its own time.

use std::fs;
use std::time::Duration;

use dervanta_crypto::hash_parts;
use dervanta_types::api::ErrorCode::NotSynced;
use dervanta_types::clock::{CLOCK_OFFSET_FILE_NAME, StepPolicy, get_unix_time_ms};
use rustix::time::{ClockId, clock_gettime};

use crate::support::*;

/// Stores the offset of a previous run, after which the system clock has stepped by `step_ms`.
fn write_offset_file(fixture: &Fixture, step_ms: u64) {
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap();
    let offset_ms = i128::from(get_unix_time_ms() - step_ms) - uptime.as_millis() as i128;
    let record = (offset_ms * 1_000_000).to_le_bytes();
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id").unwrap();
    let checksum = hash_parts("dervanta/clock-offset", &[&boot_id, &record]);
    let path = fixture.get_data_path(CLOCK_OFFSET_FILE_NAME);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, [&checksum.0[..], &record].concat()).unwrap();
}

#[tokio::test]
async fn refuses_state_that_is_old_by_the_system_clock() {
    let fixture = Fixture::with_round_interval(5000);
    write_offset_file(&fixture, 33_000);
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], node.chain.get_clock().get_unix_time_ms() + 10));
    assert_eq!(node.api.get_refusal("/v1/accounts/2").await, (503, NotSynced));
    node.commit_empty_blocks(1);
    assert!(node.api.is_synced().await);
}

#[tokio::test]
async fn refuses_state_that_precedes_the_start_by_the_system_clock() {
    let fixture = Fixture::with_round_interval(5000);
    write_offset_file(&fixture, 8000);
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], node.chain.get_clock().get_unix_time_ms() + 10));
    assert_eq!(node.api.get_refusal("/v1/accounts/2").await, (503, NotSynced));
}

#[tokio::test]
async fn tip_expires_by_the_system_clock() {
    let fixture = Fixture::with_round_interval(5000);
    write_offset_file(&fixture, 30 * 86_400_000);
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], node.chain.get_clock().get_unix_time_ms()));
    assert_eq!(node.chain.get_clock().read_clock().step_policy, StepPolicy::Abstain);
    assert!(!node.chain.may_follow_chain());
}

#[tokio::test]
async fn stores_its_offset_only_once_a_block_confirms_it() {
    let fixture = Fixture::with_round_interval(5000);
    let mut node = fixture.start_node().await;
    let path = fixture.get_data_path(CLOCK_OFFSET_FILE_NAME);
    node.apply_block(&node.build_block(&[], get_unix_time_ms() - 60_000));
    assert!(!path.exists());
    node.commit_empty_blocks(1);
    assert!(path.exists());
}
