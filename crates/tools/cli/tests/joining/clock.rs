//! Validators whose system clocks are ahead of their own times.

use std::fs;
use std::path::Path;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_crypto::hash_parts;
use dervanta_devnet::testing::create_test_options;
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_types::clock::{CLOCK_OFFSET_FILE_NAME, get_unix_time_ms};
use dervanta_types::{Height, Operation};
use rustix::time::{ClockId, clock_gettime};

use crate::support::*;

/// Stores a time in `data_directory` that is `step_ms` behind the system clock.
fn write_clock_offset(data_directory: &Path, step_ms: u64) {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id").unwrap();
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap();
    let offset_ms = i128::from(get_unix_time_ms() - step_ms) - uptime.as_millis() as i128;
    let record = (offset_ms * 1_000_000).to_le_bytes();
    let checksum = hash_parts("dervanta/clock-offset", &[&boot_id, &record]);
    let content = [&checksum.0[..], &record].concat();
    fs::create_dir_all(data_directory).unwrap();
    fs::write(data_directory.join(CLOCK_OFFSET_FILE_NAME), content).unwrap();
}

/// Starts one of four validators for each of `steps_ms`, with a stored time that is that far behind
/// its system clock. Returns the step that the first one ignores once it has five blocks.
async fn run_chain_with_steps(steps_ms: &[u64]) -> Option<i64> {
    let directory = tempfile::tempdir().unwrap();
    let options = create_test_options(directory.path(), EXECUTABLE, ChainFlags::default());
    let mut devnet = Devnet::open(&options).await.unwrap();
    for (index, &step_ms) in steps_ms.iter().enumerate() {
        write_clock_offset(&devnet.get_manifest().nodes[index].data_directory, step_ms);
        devnet.restart_node(index).unwrap();
    }
    let node = NodeClient::new(&devnet.get_manifest().nodes[0].api_url);
    wait_for_status(&node, |status| status.height >= Height(5)).await;
    wait_for_value(async || node.get_diagnosis().await, |_| true).await.ignored_clock_step_ms
}

#[tokio::test]
async fn chain_resumes_after_a_long_pause_of_a_needed_machine() {
    assert_eq!(run_chain_with_steps(&[3_600_000, 0, 0]).await, None);
}

/// To the first three, the last is a faulty validator that proposes and reports their wrong step.
#[tokio::test]
async fn one_validator_confirms_no_step_of_a_quorum_in_a_pause() {
    assert!(run_chain_with_steps(&[30_000, 30_000, 30_000, 0]).await > Some(20_000));
}

/// An exited validator that a group still needs is such a node too.
#[tokio::test]
async fn registered_node_outside_the_validator_set_confirms_a_step_in_a_pause() {
    let mut network = TestNetwork::start(|_| {}).await;
    let (mut node, seed) = (network.create_node(), network.get_genesis_seed(0));
    node.start_process(&["--seed", &seed]);
    wait_for_status(&node.api, |status| status.synced).await;
    let bond = Operation::Bond(Box::new(node.read_bond_request()));
    network.execute_operation(&node.api, bond).await;
    let height = node.api.get_status().await.unwrap().height;
    for index in [0, 1] {
        wait_for_status(&network.get_genesis_node(index), |status| status.height >= height).await;
    }
    (2..4).for_each(|index| network.devnet.kill_node(index));
    // A tip that is at most 5 s old would confirm the step without a poll.
    wait_for_status(&node.api, |status| status.timestamp_ms + 7000 < get_unix_time_ms()).await;
    node.kill_process();
    write_clock_offset(&node.get_path("data"), 3_600_000);
    node.start_process(&["--seed", &seed]);
    let fetch_diagnosis = async || node.api.get_diagnosis().await;
    wait_for_value(fetch_diagnosis, |diagnosis| diagnosis.ignored_clock_step_ms.is_none()).await;
}
