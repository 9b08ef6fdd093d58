//! What nodes that collect nothing report about a pause.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_chain::genesis::Genesis;
use dervanta_client::NodeClient;
use dervanta_devnet::testing::{find_events, wait_until};
use dervanta_types::api::{
    DiagnosisResponse, NodeState, Participation, PauseReason, ShardTally, Shortfall,
};
use dervanta_types::{GroupId, ValidatorId};
use serde_json::Value;

use crate::support::*;

/// The quorum is 9, and the threshold of a group of all validators is 7.
const NODE_COUNT: usize = 13;

async fn start_network(group_size: u16, round_interval: Duration) -> TestNetwork {
    TestNetwork::start(|options| {
        options.chain.nodes = Some(NODE_COUNT as u32);
        (options.chain.group_size, options.chain.group_count) = (Some(group_size), Some(1));
        options.chain.round_interval = Some(round_interval);
    })
    .await
}

async fn wait_for_diagnosis(
    node: &NodeClient,
    condition: impl Fn(&DiagnosisResponse) -> bool,
) -> DiagnosisResponse {
    wait_for_value(async || node.get_diagnosis().await, condition).await
}

/// Waits until `step` lacks `missing_count` signatures, and exactly `absent_indices` are absent.
async fn wait_for_shortfall(
    node: &NodeClient,
    step: PauseReason,
    missing_count: u32,
    absent_indices: &[usize],
) -> DiagnosisResponse {
    wait_for_diagnosis(node, |diagnosis| {
        let shortfall = diagnosis.shortfalls.iter().find(|shortfall| shortfall.step == step);
        shortfall.is_some_and(|shortfall| has_tally(shortfall, missing_count, absent_indices))
    })
    .await
}

fn has_tally(shortfall: &Shortfall, missing_count: u32, absent_indices: &[usize]) -> bool {
    let absent_ids: Vec<_> = absent_indices.iter().map(|&id| ValidatorId(id as u32)).collect();
    shortfall.tally.as_ref().is_some_and(|tally| {
        tally.missing_count == missing_count && tally.absent_validators == absent_ids
    })
}

/// Waits until skip votes are overdue, and each shortfall lacks one of exactly `absent_indices`.
async fn wait_for_one_missing_vote(node: &NodeClient, absent_indices: &[usize]) {
    wait_for_diagnosis(node, |DiagnosisResponse { shortfalls, .. }| {
        shortfalls.last().is_some_and(|shortfall| shortfall.step == PauseReason::Skip)
            && shortfalls.iter().all(|shortfall| has_tally(shortfall, 1, absent_indices))
    })
    .await;
}

/// Stops validators 8 to 12 between a beacon and its proposal, and waits until the others have voted
/// skip.
async fn pause_before_proposal(network: &mut TestNetwork, observer: &NodeClient) {
    let height = wait_for_status(observer, |status| status.synced).await.executed_tip.height;
    wait_for_value(async || observer.get_beacon(height.get_next().get_next()).await, |_| true)
        .await;
    (8..NODE_COUNT).for_each(|index| network.devnet.kill_node(index));
    wait_for_one_missing_vote(observer, &[8, 9, 10, 11, 12]).await;
}

async fn fetch_metrics(network: &TestNetwork, index: usize) -> String {
    let client = dervanta_client::create_http_client_builder().build().unwrap();
    let request = client.get(&network.devnet.get_manifest().nodes[index].metrics_url);
    request.send().await.unwrap().text().await.unwrap()
}

/// Returns the counters of the diagnosis queries that a node has sent and received.
fn list_query_samples(metrics: &str) -> BTreeSet<String> {
    metrics.lines().filter(|line| line.contains("diagnosis_query")).map(String::from).collect()
}

#[tokio::test]
async fn observer_counts_the_votes_below_the_quorum() {
    let mut network = start_network(NODE_COUNT as u16, Duration::from_secs(1)).await;
    let mut observer = network.create_node();
    observer.start_process(&["--seed", &network.get_genesis_seed(0)]);
    wait_for_status(&observer.api, |status| status.synced).await;

    // The devnet reads the diagnosis of a starting node, so a slow start logs a pause and has queries.
    let read_metrics = async || Ok::<_, ()>(fetch_metrics(&network, 0).await);
    let is_running = |metrics: &String| metrics.contains("dervanta_paused 0");
    let initial_samples = list_query_samples(&wait_for_value(read_metrics, is_running).await);
    let initial_event_count = find_events(&network.devnet, 0, "chain_paused").len();
    let has_paused = |index| !find_events(&network.devnet, index, "chain_paused").is_empty();
    assert!(initial_samples.is_empty() || (0..NODE_COUNT).any(has_paused), "{initial_samples:?}");
    let killed_indices = [7, 8, 9, 10, 11, 12];
    killed_indices.iter().for_each(|&index| network.devnet.kill_node(index));
    let needs_skip_votes = async || {
        find_events(&network.devnet, 0, "chain_paused")[initial_event_count..].iter().any(|event| {
            event.get_field::<String>("shortfalls").unwrap().split(',').any(|label| label == "skip")
        })
    };
    wait_until("the pause", needs_skip_votes).await;
    let samples = list_query_samples(&fetch_metrics(&network, 0).await);
    assert_eq!(samples, initial_samples, "an idle node queried");

    let diagnosis = wait_for_shortfall(&observer.api, PauseReason::Skip, 2, &killed_indices).await;
    assert_eq!(diagnosis.state, NodeState::Paused);
    assert_eq!(diagnosis.participation, Participation::Observer);
    let sentence = "It needs skip votes from 9 of 13 validators: 7 seen, 2 missing.";
    assert!(diagnosis.message.contains(sentence), "{}", diagnosis.message);
    // The command can start another query, whose tally omits a validator that answers late.
    let lacks_two_skip_votes = |output: &Value| {
        let shortfall = output["diagnosis"]["shortfalls"].as_array().and_then(|list| list.last());
        shortfall
            .is_some_and(|entry| entry["step"] == "skip" && entry["tally"]["missing_count"] == 2)
    };
    network.wait_for_output(&observer.api, "status", lacks_two_skip_votes).await;
    let read_metrics = async || Ok::<_, ()>(fetch_metrics(&network, 0).await);
    let sample = "dervanta_missing_signatures{step=\"skip\"} 2\n";
    let metrics = wait_for_value(read_metrics, |metrics| metrics.contains(sample)).await;
    assert!(metrics.contains("dervanta_paused 1"), "{metrics}");

    let safety_log = network.devnet.get_manifest().nodes[12].key_directory.join("safety.log");
    std::fs::remove_file(safety_log).unwrap();
    [7, 12].into_iter().for_each(|index| network.devnet.restart_node(index).unwrap());
    wait_for_shortfall(&observer.api, PauseReason::Skip, 1, &killed_indices[1..]).await;
    let is_paused = |diagnosis: &DiagnosisResponse| diagnosis.state == NodeState::Paused;
    let diagnosis = wait_for_diagnosis(&network.get_genesis_node(12), is_paused).await;
    assert_eq!(diagnosis.participation, Participation::IncompleteLog);
    assert!(diagnosis.advice.unwrap().contains("dervanta recover"));

    let resume_count = find_events(&network.devnet, 0, "chain_resumed").len();
    network.devnet.restart_node(8).unwrap();
    wait_until("the next block", async || {
        find_events(&network.devnet, 0, "chain_resumed").len() > resume_count
    })
    .await;
    network.devnet.kill_nodes();
    wait_for_diagnosis(&observer.api, |diagnosis| diagnosis.state == NodeState::Disconnected).await;
}

#[tokio::test]
async fn validators_that_voted_skip_are_not_absent_after_a_late_prepare_certificate() {
    let mut network = start_network(NODE_COUNT as u16, Duration::from_secs(3)).await;
    let mut observer = network.create_node();
    observer.start_process(&["--seed", &network.get_genesis_seed(0)]);
    pause_before_proposal(&mut network, &observer.api).await;

    // The collectors keep the prepare vote of validator 7, so that of validator 8 makes a quorum.
    network.devnet.kill_node(7);
    network.devnet.restart_node(8).unwrap();
    for node in [&observer.api, &network.get_genesis_node(0), &network.get_genesis_node(8)] {
        wait_for_one_missing_vote(node, &[7, 9, 10, 11, 12]).await;
    }
}

#[tokio::test]
async fn observer_reports_the_step_of_restarted_validators() {
    let mut network = start_network(NODE_COUNT as u16, Duration::from_secs(3)).await;
    let mut observer = network.create_node();
    observer.start_process(&["--seed", &network.get_genesis_seed(0)]);
    pause_before_proposal(&mut network, &observer.api).await;

    network.devnet.kill_nodes();
    (0..6).for_each(|index| network.devnet.restart_node(index).unwrap());
    let absent_indices = Vec::from_iter(6..NODE_COUNT);
    let diagnosis =
        wait_for_shortfall(&observer.api, PauseReason::Beacon, 1, &absent_indices).await;
    assert_eq!((diagnosis.reason, diagnosis.shortfalls.len()), (Some(PauseReason::Beacon), 1));

    // The group signs the beacon again, but only the observer has the notarization.
    (6..8).for_each(|index| network.devnet.restart_node(index).unwrap());
    wait_for_one_missing_vote(&observer.api, &absent_indices[2..]).await;
}

#[tokio::test]
async fn outsider_counts_the_shares_below_the_threshold() {
    let mut network = start_network(5, Duration::from_secs(3)).await;
    let genesis = Genesis::open(&network.devnet.get_manifest().genesis_directory).unwrap();
    let membership = genesis.load_membership().unwrap();
    let members = &membership.get_active_groups()[0].members;
    let (member_indices, other_indices): (Vec<_>, Vec<_>) =
        (0..NODE_COUNT).partition(|&index| members.contains(&ValidatorId(index as u32)));
    let (outsider, killed_indices) =
        (network.get_genesis_node(other_indices[0]), &member_indices[1..]);

    // A beacon appears at the start of its round, and the notarization only at the end.
    let height = outsider.get_status().await.unwrap().executed_tip.height.get_next().get_next();
    wait_for_value(async || outsider.get_beacon(height).await, |_| true).await;
    killed_indices.iter().for_each(|&index| network.devnet.kill_node(index));
    wait_for_diagnosis(&outsider, |diagnosis| diagnosis.view.0 > 0).await;
    let diagnosis =
        wait_for_shortfall(&outsider, PauseReason::Notarization, 2, killed_indices).await;
    let shortfall = &diagnosis.shortfalls[0];
    assert_eq!(diagnosis.reason, Some(PauseReason::Notarization));
    assert_eq!((shortfall.group_id, shortfall.required_count), (Some(GroupId(0)), 3));

    // The beacon of the height in progress is only in memory, so the group must sign it again.
    network.devnet.kill_nodes();
    for &index in other_indices.iter().chain(&member_indices[..1]) {
        network.devnet.restart_node(index).unwrap();
    }
    let diagnosis = wait_for_shortfall(&outsider, PauseReason::Beacon, 2, killed_indices).await;
    let sentence = "It needs beacon shares from 3 of the 5 members of group 0: 1 seen, 2 missing.";
    assert!(diagnosis.message.contains(sentence), "{}", diagnosis.message);

    network.devnet.restart_node(killed_indices[0]).unwrap();
    wait_for_shortfall(&outsider, PauseReason::Beacon, 1, &killed_indices[1..]).await;
    network.devnet.restart_node(killed_indices[1]).unwrap();
    wait_for_diagnosis(&outsider, |diagnosis| diagnosis.state == NodeState::Running).await;
}

#[tokio::test]
async fn names_a_shard_that_lacks_its_majority_while_the_chain_advances() {
    // Two of a shard's four validators are no majority, and six of eight are a quorum.
    let mut network = TestNetwork::start(|options| {
        (options.chain.nodes, options.chain.min_shard_size) = (Some(8), Some(4));
        (options.chain.group_size, options.chain.group_count) = (Some(8), Some(1));
        options.chain.epoch_length = Some(240);
    })
    .await;
    let mut shard_indices = Vec::new();
    for index in 0..8 {
        let status =
            wait_for_status(&network.get_genesis_node(index), |status| status.voting).await;
        assert_eq!(status.shards.count, 2);
        shard_indices.push(status.shards.own_index.unwrap());
    }
    let shard = 1 - shard_indices[0];
    let killed_indices =
        Vec::from_iter((0..8).filter(|&index| shard_indices[index] == shard).take(2));
    killed_indices.iter().for_each(|&index| network.devnet.kill_node(index));

    let archive = network.get_genesis_node(0);
    let absent_validators = killed_indices.iter().map(|&id| ValidatorId(id as u32)).collect();
    let expected = ShardTally { shard, seen_count: 2, required_count: 3, absent_validators };
    let diagnosis =
        wait_for_diagnosis(&archive, |diagnosis| diagnosis.iter_blocking_shards().eq([&expected]))
            .await;
    assert_eq!(diagnosis.reason, Some(PauseReason::Prepare));
    wait_for_status(&archive, |status| status.height > diagnosis.height).await;

    let read_metrics = async || Ok::<_, ()>(fetch_metrics(&network, 0).await);
    let sample = format!("dervanta_missing_shard_votes{{shard=\"{shard}\"}} 1\n");
    let metrics = wait_for_value(read_metrics, |metrics| metrics.contains(&sample)).await;
    let own_sample = format!("dervanta_shard_index {}\n", shard_indices[0]);
    for sample in ["dervanta_shards 2", &own_sample, "dervanta_archive_forged_blocks_total 0\n"] {
        assert!(metrics.contains(sample), "{metrics}");
    }
    assert!(!metrics.contains("dervanta_archive_valid_blocks_total 0\n"), "{metrics}");
}
