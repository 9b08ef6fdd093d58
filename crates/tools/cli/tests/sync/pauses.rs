//! Pauses that only a validator which needs a snapshot can end, or that outlast the evidence period.

use std::env;
use std::time::Duration;

use dervanta_crypto::{Sampler, hash_bytes};
use dervanta_devnet::ChainFlags;
use dervanta_devnet::testing::{WAIT_TIMEOUT, poll_until_some, wait_until};
use dervanta_types::Height;
use dervanta_types::api::{Participation, ReadOptions};

use crate::support::{Cluster, INSTALLATION_EVENT, SNAPSHOT_INTERVAL};

const EPOCH_LENGTH: u64 = 5;

/// The height at which the chain loses its quorum.
#[derive(Debug, Clone, Copy)]
enum Trigger {
    SnapshotHeight,
    GroupActivation,
    EpochBoundary,
    RandomHeight,
}

const TRIGGERS: [Trigger; 4] = [
    Trigger::SnapshotHeight,
    Trigger::GroupActivation,
    Trigger::EpochBoundary,
    Trigger::RandomHeight,
];

fn read_variable(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |text| text.parse().expect(name))
}

async fn wait_for_height(cluster: &Cluster, index: usize, height: Height) {
    let client = cluster.get_client(index);
    let has_height = async || client.get_status().await.is_ok_and(|status| status.height >= height);
    wait_until(&format!("height {height} at node {index}"), has_height).await;
}

async fn wait_for_trigger(
    cluster: &Cluster,
    index: usize,
    trigger: Trigger,
    sampler: &mut Sampler,
) {
    let next_height = cluster.get_status(index).await.height.get_next().0;
    let height = match trigger {
        Trigger::SnapshotHeight => next_height.next_multiple_of(SNAPSHOT_INTERVAL),
        Trigger::EpochBoundary => next_height.next_multiple_of(EPOCH_LENGTH),
        Trigger::RandomHeight => next_height + sampler.sample_below(SNAPSHOT_INTERVAL),
        Trigger::GroupActivation => {
            let client = cluster.get_client(index);
            let read_keys = async || {
                let response = client.get_state(ReadOptions::default()).await.ok()?;
                Some(response.state.summary.group_keys)
            };
            let old_keys = poll_until_some("the group keys", read_keys).await;
            let has_changed = async || read_keys().await.is_some_and(|keys| keys != old_keys);
            return wait_until("a change of the group keys", has_changed).await;
        }
    };
    wait_for_height(cluster, index, Height(height)).await;
}

/// `DERVANTA_PAUSE_SEED` and `DERVANTA_PAUSE_COUNT` select another or a longer schedule.
#[tokio::test]
async fn resumes_after_every_pause_once_a_needed_validator_has_synced() {
    let seed = read_variable("DERVANTA_PAUSE_SEED", 1);
    let mut sampler = Sampler::new(hash_bytes(&[&seed.to_le_bytes()]));
    let flags = ChainFlags {
        accounts: Some(8),
        round_interval: Some(Duration::from_millis(250)),
        epoch_length: Some(EPOCH_LENGTH),
        group_count: Some(2),
        group_lifetime: Some(24),
        dkg_phase_length: Some(4),
        activation_delay: Some(2),
        ..ChainFlags::default()
    };
    let mut cluster = Cluster::start_with(false, flags).await;
    let pause_count = read_variable("DERVANTA_PAUSE_COUNT", TRIGGERS.len() as u64);
    for trigger in TRIGGERS.into_iter().cycle().take(pause_count as usize) {
        let indices =
            Vec::from_iter(sampler.sample_distinct(4, 4).into_iter().map(|id| id as usize));
        let [lagging, crashed, first, second] = indices[..] else { unreachable!() };
        let is_erased = sampler.sample_below(2) == 0;
        let restarted = match trigger {
            Trigger::SnapshotHeight => &indices[2..],
            _ => &indices[2..2 + sampler.sample_below(3) as usize],
        };
        println!(
            "seed {seed}, {trigger:?}: lagging {lagging}, is_erased {is_erased}, crashed {crashed}, \
             restarted {restarted:?}"
        );
        if is_erased {
            cluster.erase_node(lagging)
        } else {
            cluster.devnet.kill_node(lagging)
        }
        // The lagging node must know no validator set of an anchor, and may be one block ahead.
        let old_height =
            if is_erased { 0 } else { cluster.get_status(first).await.executed_tip.height.0 + 1 };
        cluster.wait_until_pruned(&indices[1..], Height(old_height + 2 * EPOCH_LENGTH)).await;
        wait_for_trigger(&cluster, first, trigger, &mut sampler).await;
        cluster.devnet.kill_node(crashed);
        let paused_height = cluster.get_status(first).await.executed_tip.height;
        restarted.iter().for_each(|&index| cluster.devnet.kill_node(index));
        restarted.iter().for_each(|&index| cluster.devnet.restart_node(index).unwrap());

        let installation_count = cluster.count_log_events(lagging, INSTALLATION_EVENT);
        cluster.devnet.restart_node(lagging).unwrap();
        for index in [lagging, first, second] {
            wait_for_height(&cluster, index, Height(paused_height.0 + 4)).await;
        }
        assert!(cluster.count_log_events(lagging, INSTALLATION_EVENT) > installation_count);
        cluster.devnet.restart_node(crashed).unwrap();
        cluster.devnet.wait_until_ready(indices, WAIT_TIMEOUT).await.unwrap();
        cluster.check_state_root(lagging).await;
    }
}

#[tokio::test]
async fn validator_with_an_expired_tip_accepts_blocks_only_with_a_checkpoint_url() {
    let flags = ChainFlags {
        accounts: Some(8),
        round_interval: Some(Duration::from_millis(400)),
        epoch_length: Some(EPOCH_LENGTH),
        evidence_period: Some(50),
        ..ChainFlags::default()
    };
    let mut cluster = Cluster::start_with(true, flags).await;
    let command = cluster.devnet.get_manifest().nodes[3].command.clone();
    cluster.devnet.kill_nodes();
    cluster.devnet.edit_node_command(3, |command| {
        command.retain(|argument| {
            argument != "--checkpoint-url" && !argument.contains("/v1/checkpoint")
        });
    });
    cluster.devnet.restart_node(3).unwrap();
    let has_expired = async || cluster.count_log_events(3, "checkpoint_required") > 0;
    wait_until("the expiry of the tip", has_expired).await;
    let expired_height = cluster.get_status(3).await.executed_tip.height;
    wait_until("the diagnosis of the suspension", async || {
        cluster.get_client(3).get_diagnosis().await.is_ok_and(|diagnosis| {
            diagnosis.checkpoint_required && diagnosis.participation == Participation::AwaitingFence
        })
    })
    .await;

    // The URLs of the others report the pause. For node 3 they could be validators without a bond.
    (0..3).for_each(|index| cluster.devnet.restart_node(index).unwrap());
    wait_for_height(&cluster, 0, Height(expired_height.0 + 10)).await;
    let status = cluster.get_status(3).await;
    assert_eq!(
        (status.executed_tip.height, status.synced, status.voting),
        (expired_height, false, false)
    );

    cluster.devnet.kill_node(3);
    cluster.devnet.edit_node_command(3, |edited_command| *edited_command = command);
    cluster.restart_and_check(3).await;
}
