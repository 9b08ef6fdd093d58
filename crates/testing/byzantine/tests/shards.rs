//! Eight verification shards on real processes, each with a faulty minority that forges signatures.

mod support;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use dervanta_chain::find_block_forgery;
use dervanta_chain::genesis::Genesis;
use dervanta_client::NodeClient;
use dervanta_devnet::testing::{find_events, wait_until};
use dervanta_devnet::{ChainFlags, Devnet, find_free_base_port};
use dervanta_types::{Height, MAX_SHARD_COUNT};

use crate::support::FaultyDevnet;

const NODE_COUNT: usize = 40;
const SHARD_SIZE: usize = NODE_COUNT / MAX_SHARD_COUNT;
/// 30% of the validators: two in each of the first four shards, and one in each other.
const FAULTY_COUNTS: [usize; MAX_SHARD_COUNT] = [2, 2, 2, 2, 1, 1, 1, 1];
/// It omits `cancel-votes`, whose bans would keep the forgeries from the correct nodes.
const BEHAVIOURS: &str =
    "invalid-lane-batch,skip-verification,corrupt-copies,false-proofs,omit-shard";

fn create_node_client(devnet: &Devnet, index: usize) -> NodeClient {
    NodeClient::new(&devnet.get_manifest().nodes[index].api_url)
}

/// Returns the indices of each shard's nodes, as their statuses report them.
async fn fetch_shards(devnet: &Devnet) -> [Vec<usize>; MAX_SHARD_COUNT] {
    let mut shards: [Vec<usize>; MAX_SHARD_COUNT] = Default::default();
    for index in 0..NODE_COUNT {
        let status = create_node_client(devnet, index).get_status().await.unwrap().shards;
        assert_eq!(status.count as usize, MAX_SHARD_COUNT, "node {index}");
        shards[status.own_index.unwrap() as usize].push(index);
    }
    shards
}

async fn fetch_max_height(devnet: &Devnet) -> Height {
    let mut max_height = Height(0);
    for index in 0..NODE_COUNT {
        let status = create_node_client(devnet, index).get_status().await.unwrap();
        max_height = max_height.max(status.height);
    }
    max_height
}

/// Selects the faulty minority of each shard. Producers come first, because only they can forge.
async fn select_faulty_indices(devnet: &Devnet, shards: &[Vec<usize>]) -> BTreeSet<usize> {
    let producers = create_node_client(devnet, 0).get_roles().await.unwrap().producers;
    let mut faulty_indices = BTreeSet::new();
    for (mut indices, faulty_count) in shards.iter().cloned().zip(FAULTY_COUNTS) {
        indices.sort_by_key(|&index| producers.iter().all(|id| id.to_index() != index));
        faulty_indices.extend(&indices[..faulty_count]);
    }
    faulty_indices
}

/// Replays the final blocks up to `last_height` from `node`, and verifies every signature against
/// the parent's state. Returns the number of account transactions.
async fn verify_final_blocks(devnet: &Devnet, node: &NodeClient, last_height: Height) -> usize {
    let genesis = Genesis::open(&devnet.get_manifest().genesis_directory).unwrap();
    let (mut state, mut transaction_count) = (genesis.load_state().unwrap(), 0);
    for height in (1..=last_height.0).map(Height) {
        let final_block = node.get_block_body(height).await.unwrap();
        assert_eq!(find_block_forgery(&state, &final_block.block), None, "height {height}");
        let entries = final_block.block.iter_entries();
        transaction_count += entries.filter_map(|entry| entry.into_transaction()).count();
        state.execute_block(&final_block);
    }
    transaction_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finalizes_every_transaction_and_no_forgery_with_a_faulty_minority_in_every_shard() {
    let executable = Path::new(env!("CARGO_BIN_EXE_dervanta-byzantine"));
    let chain = ChainFlags {
        nodes: Some(NODE_COUNT as u32),
        min_shard_size: Some(SHARD_SIZE as u64),
        base_port: Some(find_free_base_port(NODE_COUNT as u16).unwrap()),
        accounts: Some(200),
        items: Some(200),
        group_count: Some(1),
        round_interval: Some(Duration::from_secs(2)),
        network_delay: Some(Duration::from_secs(1)),
        // A new shuffle could give one of these small shards a faulty majority.
        epoch_length: Some(1000),
        ..ChainFlags::default()
    };
    let mut network = FaultyDevnet::start(chain, executable, executable).await.unwrap();
    let shards = fetch_shards(&network.devnet).await;
    assert!(shards.iter().all(|indices| indices.len() == SHARD_SIZE), "{shards:?}");
    network.faulty_indices = select_faulty_indices(&network.devnet, &shards).await;
    network.honest_indices =
        (0..NODE_COUNT).filter(|index| !network.faulty_indices.contains(index)).collect();

    network.set_behaviours(BEHAVIOURS).unwrap();
    let report = network.run_load(5, Duration::from_secs(10)).await.unwrap();
    assert_eq!(report.violations, 0, "{report}");
    assert_eq!(report.counts.applied + report.counts.failed, report.counts.offered, "{report}");
    assert!(report.counts.applied > 0, "{report}");

    // One shard finds a forgery, and the others learn of it from a fraud proof.
    let has_proof = |index: &usize| {
        network.honest_indices.contains(index)
            && !find_events(&network.devnet, *index, "fraud_proven").is_empty()
    };
    wait_until("a fraud proof at a correct node of each shard", async || {
        shards.iter().all(|indices| indices.iter().any(has_proof))
    })
    .await;
    let last_height = Height(fetch_max_height(&network.devnet).await.0 + 2);
    let node = create_node_client(&network.devnet, network.honest_indices[0]);
    wait_until("two blocks after the fraud proofs", async || {
        node.get_status().await.is_ok_and(|status| status.height >= last_height)
    })
    .await;
    let transaction_count = verify_final_blocks(&network.devnet, &node, last_height).await;
    assert!(transaction_count as u64 >= report.counts.offered, "{transaction_count}: {report}");

    let counts = network.read_action_counts().unwrap();
    // `corrupt-copies` acts only if a faulty producer's term lasts until a transaction arrives.
    for behaviour in ["invalid-lane-batch", "skip-verification", "false-proofs", "omit-shard"] {
        assert!(counts.contains_key(behaviour), "{behaviour}: {counts:?}");
    }
    let banned_indices = network.list_banned_indices().unwrap();
    assert!(
        banned_indices.iter().all(|index| network.faulty_indices.contains(index)),
        "{banned_indices:?}"
    );
    assert_eq!(fetch_shards(&network.devnet).await, shards);
    assert_eq!(network.devnet.reap_nodes(), []);
}
