//! Upgrades what the release of protocol version 5 stored in `fixtures/version-5`.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::process::{Child, Stdio};

use dervanta_client::NodeClient;
use dervanta_devnet::testing::wait_until;
use dervanta_types::Height;
use serde_json::Value;

use crate::stored_devnet::{DEVNET, StoredDevnet};
use crate::version4::{
    SIGNAL_PORTS, check_records_and_signatures, check_stored_formats,
    check_upgrade_without_one_validator, read_answers_with_expiries, wait_for_activation,
};

const PORTS: Range<u16> = 21_701..21_716;
/// Nodes 0 and 1 have executed this block.
const LAST_STORED_HEIGHT: Height = Height(159);
/// Every node of the busy devnet has a prepare certificate of this height, and none a commit certificate.
const PREPARED_HEIGHT: Height = Height(39);
/// The numbers of signed plays and offers in the busy devnet's `load/`.
const PLAY_COUNT: usize = 48;
const OFFER_COUNT: usize = 12;

#[tokio::test]
async fn continues_from_different_tips_with_every_stored_format() {
    let mut chain = StoredDevnet::open_archive(5, "devnet.tar.xz", PORTS).await;
    let answers = read_answers_with_expiries(&chain);
    check_stored_formats(&mut chain, 5, answers, LAST_STORED_HEIGHT).await;
    assert_eq!(chain.run_command("validator show 4")["stage"], "ejected");

    // The ejected node has only the first blocks.
    chain.devnet.restart_node(4).unwrap();
    let url = &chain.devnet.get_manifest().nodes[4].api_url;
    wait_until("node 4 follows version 6", async || {
        let status = NodeClient::new(url).get_status().await;
        status.is_ok_and(|status| status.synced && status.protocol.version == 6)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaces_a_scheduled_version_5_without_one_validator() {
    let mut chain = StoredDevnet::open_archive(5, "scheduled-devnet.tar.xz", SIGNAL_PORTS).await;
    check_upgrade_without_one_validator(&mut chain).await;
}

fn spawn_client(chain: &StoredDevnet, arguments: &str) -> Child {
    let mut command = chain.workspace.build_command(&format!("{arguments} {DEVNET}"));
    command.stdout(Stdio::piped()).spawn().unwrap()
}

fn wait_for_output(client: Child) -> Value {
    let output = client.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Checks that each file has executed once, under the old version or the new one.
fn check_plays_and_offers(chain: &StoredDevnet, receipts: &[Value]) {
    let (mut play_heights, mut offers) = (Vec::new(), BTreeSet::new());
    for receipt in receipts {
        assert_eq!(receipt["status"], "applied", "{receipt}");
        if let Some(offer) = receipt["offer"].as_u64() {
            let is_old = receipt["height"].as_u64().unwrap() <= PREPARED_HEIGHT.0;
            offers.insert((offer, is_old));
            continue;
        }
        let (height, index) = (&receipt["height"], &receipt["play_index"]);
        let play = chain.run_command(&format!("prize-table verify {height} {index}"));
        assert_eq!(play["results"].as_array().unwrap().len(), 1, "{play}");
        play_heights.push(height.as_u64().unwrap());
    }
    assert_eq!((play_heights.len(), offers.len()), (PLAY_COUNT, OFFER_COUNT));
    // The first block of version 6 settles the plays of the prepared block.
    for height in [PREPARED_HEIGHT.0 - 1, PREPARED_HEIGHT.0] {
        assert!(play_heights.contains(&height), "{play_heights:?}");
    }
    assert!(play_heights.iter().any(|&height| height > PREPARED_HEIGHT.0));
    assert_eq!(chain.run_command("prize-table show 0")["settled_count"], PLAY_COUNT);

    let is_old_offer = |&(_, is_old): &(u64, bool)| is_old;
    assert!(offers.iter().any(is_old_offer) && !offers.iter().all(is_old_offer), "{offers:?}");
    for (offer, _) in offers {
        let arguments = format!("offer cancel {offer} --wallet devnet/wallets/account-3.json");
        assert_eq!(chain.run_command(&arguments)["status"], "applied", "{arguments}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishes_the_prepared_block_and_executes_pending_plays_and_offers_once_despite_kills() {
    let mut chain = StoredDevnet::open_archive(5, "busy-devnet.tar.xz", SIGNAL_PORTS).await;
    chain.start_nodes(0..3).await;
    chain.start_nodes([3]).await;
    chain.assert_upgrade_after(PREPARED_HEIGHT, 5).await;
    let activation_height = wait_for_activation(&chain).await;

    let entries = fs::read_dir(chain.workspace.get_path("devnet/load")).unwrap();
    let names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    let mut clients = Vec::new();
    // Each node is killed while a fifth of the files is pending, and then all nodes are.
    let victim_ranges = [0..1, 1..2, 2..3, 3..4, 0..4];
    for (names, victims) in names.chunks(names.len() / victim_ranges.len()).zip(victim_ranges) {
        clients.extend(names.iter().map(|name| {
            spawn_client(&chain, &format!("transaction send devnet/load/{}", name.display()))
        }));
        chain.start_nodes(victims).await;
    }
    check_plays_and_offers(&chain, &Vec::from_iter(clients.into_iter().map(wait_for_output)));
    check_records_and_signatures(&chain, activation_height);
}
