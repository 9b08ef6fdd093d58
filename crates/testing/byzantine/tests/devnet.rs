//! Runs the faulty validator in a real devnet.

mod support;

use std::path::Path;
use std::time::Duration;

use dervanta_devnet::{ChainFlags, find_free_base_port};

use crate::support::FaultyDevnet;

const NODE_COUNT: u32 = 4;

/// Runs load against one validator with `behaviours`, which act at every height, and returns
/// whether it was banned. Each list needs its own devnet, since a slashed validator is a guest.
async fn run_with_faulty_validator(behaviours: &str) -> bool {
    let executable = Path::new(env!("CARGO_BIN_EXE_dervanta-byzantine"));
    let chain = ChainFlags {
        nodes: Some(NODE_COUNT),
        base_port: Some(find_free_base_port(NODE_COUNT as _).unwrap()),
        accounts: Some(200),
        items: Some(200),
        round_interval: Some(Duration::from_secs(1)),
        ..ChainFlags::default()
    };
    let mut network = FaultyDevnet::start(chain, executable, executable).await.unwrap();
    assert!(network.read_action_counts().unwrap().is_empty());

    network.set_behaviours(behaviours).unwrap();
    let report = network.run_load(30, Duration::from_secs(4)).await.unwrap();
    assert_eq!(report.violations, 0, "{behaviours}: {report}");
    assert_eq!(report.counts.unknown, 0, "{behaviours}: {report}");
    assert!(report.counts.applied > 0, "{behaviours}: {report}");
    let counts = network.read_action_counts().unwrap();
    assert!(behaviours.split(',').all(|name| counts.contains_key(name)), "{counts:?}");

    let banned_indices = network.list_banned_indices().unwrap();
    assert!(
        banned_indices.iter().all(|index| !network.honest_indices.contains(index)),
        "{banned_indices:?}"
    );
    assert_eq!(network.devnet.reap_nodes(), []);
    banned_indices.iter().any(|index| network.faulty_indices.contains(index))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finalizes_every_transaction_and_bans_only_the_faulty_validator() {
    run_with_faulty_validator("sign-everything,share-flood,drop-relay,false-api,false-sync").await;
    assert!(run_with_faulty_validator("invalid-votes").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finalizes_every_transaction_beside_a_censor() {
    run_with_faulty_validator("censor,subscribe-all").await;
}
