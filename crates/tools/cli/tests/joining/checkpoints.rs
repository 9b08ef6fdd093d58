//! New clients and empty nodes on a chain that is several evidence periods old.

use std::fmt::Debug;
use std::fs;
use std::ops::Range;

use dervanta_client::{
    Client, ClientConfig, ClientError, DrawProof, NodeClient, VerificationError, Verifier,
};
use dervanta_devnet::log::find_events;
use dervanta_node::recover_safety_log;
use dervanta_types::api::{ErrorCode, ReadOptions, ReceiptQuery, ReceiptsRequest};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use serde_json::Value;

use crate::forgery::Forgery;
use crate::rotation::{INSTALLATION_EVENT, start_network};
use crate::support::*;

const EVIDENCE_PERIOD: u64 = 50;
const MAX_SETUP_ATTEMPT_COUNT: usize = 8;
const EXPIRY_MESSAGE: &str = "pass a current --checkpoint";

async fn fetch_checkpoint(node: &NodeClient) -> Checkpoint {
    wait_for_value(async || node.get_checkpoint(ReadOptions::default()).await, |_| true)
        .await
        .checkpoint
}

/// A devnet, with the draw and the purchase of its first blocks.
struct EarlyHistory {
    network: TestNetwork,
    archive: NodeClient,
    draw_proof: DrawProof,
    purchase: ReceiptQuery,
    receipt: Receipt,
}

impl EarlyHistory {
    /// The draw must be exported before the genesis keys expire, 19 s after the genesis. A machine
    /// that is too busy for that starts another chain.
    async fn create() -> Self {
        for _ in 0..MAX_SETUP_ATTEMPT_COUNT {
            let network = start_network(EVIDENCE_PERIOD).await;
            let genesis = network.get_genesis_node(0).get_genesis().await.unwrap();
            let root = Checkpoint::from_genesis(&genesis);
            match Self::settle_draw(network).await {
                Ok(history) => return history,
                Err(error) => {
                    assert!(error.contains(r#""code":"checkpoint_required""#), "{error}");
                    assert!(root.is_expired(&genesis, get_unix_time_ms()), "{error}");
                }
            }
        }
        panic!("the genesis keys expired in each of {MAX_SETUP_ATTEMPT_COUNT} attempts");
    }

    async fn settle_draw(network: TestNetwork) -> Result<Self, String> {
        let archive = network.get_genesis_node(0);
        let run_command = |arguments| network.run_command(&archive, 0, arguments);
        run_command(
            "draw create Raffle --ticket-price 1 --ticket-cap 1 --duration 1h --prize coins:5",
        )?;
        let result = run_command("draw buy 0")?;
        let draw_proof: DrawProof = serde_json::from_value(run_command("draw export 0")?).unwrap();
        // An export omits the certification once the genesis keys have expired.
        if draw_proof.anchor.as_ref().is_none_or(|anchor| anchor.certification.is_none()) {
            return Err(r#"{"code":"checkpoint_required"}"#.into());
        }
        let (id, expiry) = (
            result["id"].as_str().unwrap().parse().unwrap(),
            result["expiry"].as_u64().map(Height),
        );
        let purchase = ReceiptQuery { id, expiry };
        let response =
            archive.get_receipts(&ReceiptsRequest { queries: vec![purchase], wait_ms: 0 }).await;
        let receipt = response.unwrap().results.remove(0).receipt_proof.unwrap().receipt.leaf;
        Ok(Self { network, archive, draw_proof, purchase, receipt })
    }

    /// Runs a command as a new client, whose only root of trust is a current checkpoint.
    async fn run_command(&self, node: &NodeClient, arguments: &str) -> Result<Value, String> {
        let checkpoint = fetch_checkpoint(&self.archive).await;
        self.network.run_command(node, 0, &format!("{arguments} --checkpoint {checkpoint}"))
    }

    async fn connect_client(&self, node: &NodeClient) -> Client {
        let config = ClientConfig::new(vec![node.get_endpoint().into()], self.draw_proof.chain_id);
        let checkpoint = Some(fetch_checkpoint(&self.archive).await);
        Client::connect(ClientConfig { checkpoint, checkpoint_directory: None, ..config })
            .await
            .unwrap()
    }

    async fn check_sdk(&self, forger: &NodeClient) {
        let (Self { draw_proof, receipt, .. }, ReceiptQuery { id, expiry }) = (self, self.purchase);
        let client = self.connect_client(&self.archive).await;
        assert_eq!(client.verify_draw(DrawId(0)).await.unwrap().winners, draw_proof.winners);
        assert_eq!(*client.get_beacon(draw_proof.beacon.height).await.unwrap(), draw_proof.beacon);
        assert_eq!(client.get_receipt(id, expiry).await.unwrap().value, receipt.outcome);

        let client = self.connect_client(forger).await;
        assert_untrusted(client.verify_draw(DrawId(0)).await);
        assert_untrusted(client.get_beacon(draw_proof.beacon.height).await);
        assert_untrusted(client.get_receipt(id, expiry).await);
    }

    async fn check_commands(&self, forger: &NodeClient) {
        for arguments in [
            "draw verify 0".to_owned(),
            "draw export 0".to_owned(),
            format!("beacon verify {}", self.draw_proof.beacon.height),
            format!("receipt {} --expiry {}", self.purchase.id, self.purchase.expiry.unwrap()),
        ] {
            self.run_command(&self.archive, &arguments).await.unwrap();
            assert_error(
                self.run_command(forger, &arguments).await,
                "group 0 is not a trusted group",
            );
            assert_error(self.network.run_command(forger, 0, &arguments), "checkpoint_required");
        }
        let devnet = &self.network.devnet;
        for option in [
            format!("--checkpoint-url {}", devnet.get_manifest().checkpoint_url),
            format!("--devnet {}", devnet.get_manifest_path().display()),
        ] {
            self.network.run_command(&self.archive, 0, &format!("draw verify 0 {option}")).unwrap();
        }
    }

    async fn check_proof_files(&self, forger: &NodeClient, forged_proof: &DrawProof) {
        let file = tempfile::NamedTempFile::new().unwrap();
        let arguments = format!("draw verify --file {}", file.path().display());
        fs::write(&file, serde_json::to_vec(&self.draw_proof).unwrap()).unwrap();
        assert_error(self.network.run_command(&self.archive, 0, &arguments), "not_anchored");
        assert_eq!(self.run_command(&self.archive, &arguments).await.unwrap()["verified"], true);

        fs::write(&file, serde_json::to_vec(forged_proof).unwrap()).unwrap();
        assert_error(self.run_command(forger, &arguments).await, "not_anchored");
        assert_error(self.run_command(&self.archive, &arguments).await, "verification_failed");
    }
}

#[track_caller]
fn assert_untrusted<T: Debug>(result: Result<T, ClientError>) {
    let expected_error = TrustError::UntrustedGroup { group_id: GroupId(0), height: Height(1000) };
    let error = result.unwrap_err();
    assert_eq!(
        error.get_verification_error(),
        Some(&VerificationError::Trust(expected_error)),
        "{error}"
    );
}

#[track_caller]
fn assert_error(result: Result<Value, String>, expected_text: &str) {
    let message = result.unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}

/// Restarts the genesis node `index` as one that prunes, since an archive lets peers sync by blocks.
fn restart_without_archive(network: &mut TestNetwork, index: usize) {
    network.devnet.kill_node(index);
    // This file keeps the directory an archive, and a wiped directory lacks it.
    let data_directory = &network.devnet.get_manifest().nodes[index].data_directory;
    _ = fs::remove_file(data_directory.join("results-digests"));
    network
        .devnet
        .edit_node_command(index, |command| command.retain(|argument| argument != "--archive"));
    network.devnet.restart_node(index).unwrap();
}

async fn wait_until_pruned(network: &TestNetwork, indices: Range<usize>) {
    for node in indices.map(|index| network.get_genesis_node(index)) {
        wait_for_status(&node, |status| status.voting && status.oldest_height.0 > 1).await;
    }
}

async fn check_snapshot_sync(network: &mut TestNetwork) {
    for index in 0..2 {
        restart_without_archive(network, index);
        wait_for_status(&network.get_genesis_node(index), |status| status.voting).await;
    }
    wait_until_pruned(network, 0..4).await;
    let checkpoint = fetch_checkpoint(&network.get_genesis_node(0)).await.to_string();
    let (seed, url) =
        (network.get_genesis_seed(3), network.devnet.get_manifest().checkpoint_url.clone());
    let nodes = [("--checkpoint", checkpoint), ("--checkpoint-url", url)].map(|(flag, value)| {
        let mut node = network.create_node();
        node.start_process(&["--seed", &seed, flag, &value]);
        node
    });
    for node in &nodes {
        wait_for_status(&node.api, |status| status.synced).await;
        assert!(node.has_logged(INSTALLATION_EVENT));
    }
}

/// The retired genesis groups start a second chain from genesis, whose timestamps are current.
async fn check_forged_snapshots(network: &mut TestNetwork) {
    network.devnet.kill_nodes();
    for node in network.devnet.get_manifest().nodes.clone() {
        fs::remove_dir_all(&node.data_directory).unwrap();
        fs::remove_file(node.key_directory.join("safety.log")).unwrap();
        recover_safety_log(&node.key_directory).unwrap();
        restart_without_archive(network, node.index);
    }
    wait_until_pruned(network, 2..4).await;
    // The pause keeps the path from the genesis keys in the second chain's key log.
    (0..2).for_each(|index| network.devnet.kill_node(index));
    let (forger, mut node) = (network.get_genesis_node(3), network.create_node());
    node.start_process(&["--seed", &network.get_genesis_seed(3)]);
    wait_for_status(&forger, |_| node.has_logged("stopped")).await;
    let stops = find_events(&node.get_path("log"), "stopped").unwrap();
    assert!(stops[0].get_field::<String>("error").unwrap().contains(EXPIRY_MESSAGE), "{stops:?}");
    let read_error = async || node.api.get_status().await.err().ok_or("the node has not exited");
    wait_for_value(read_error, |_| true).await;

    // A URL lets the node start. This one serves no checkpoint.
    let url = format!("{}/v1/status", forger.get_endpoint());
    node.start_process(&["--seed", &network.get_genesis_seed(3), "--checkpoint-url", &url]);
    // Two warnings are further apart than a survey, after which a node downloads an accepted snapshot.
    let count_warnings =
        || find_events(&node.get_path("log"), "checkpoint_url_failed").unwrap().len();
    wait_for_status(&forger, |_| count_warnings() >= 2).await;
    assert_eq!(node.api.get_status().await.unwrap().executed_tip.height, Height(0));

    // The age of the keys is the only cause of the refusal, so a false confirmation ends it.
    let genesis = forger.get_genesis().await.unwrap();
    let arguments = format!(
        "confirm-checkpoint --checkpoint {} --key-directory {}",
        Checkpoint::from_genesis(&genesis),
        node.get_path("keys").display()
    );
    assert_error(network.run_command(&forger, 0, &arguments), "pass --chain-is-paused");
    network.run_command(&forger, 0, &format!("{arguments} --chain-is-paused")).unwrap();
    wait_for_status(&forger, |_| node.has_logged(INSTALLATION_EVENT)).await;
}

/// The commands block their thread, so the forger's server needs another.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn current_checkpoint_proves_early_history_and_refuses_forgeries_by_a_retired_group() {
    let mut history = EarlyHistory::create().await;
    let EarlyHistory { network, archive, draw_proof, receipt, .. } = &history;
    for period_count in 1..=3 {
        wait_for_status(archive, |status| status.height.0 >= period_count * EVIDENCE_PERIOD).await;
    }
    let error = archive.get_key_path(Height(0), GroupId(0)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Pruned));

    let forgery = Forgery::new(network.devnet.get_manifest(), draw_proof.clone(), receipt.clone());
    // The forgery is valid for a verifier whose clock reads the genesis timestamp.
    let genesis_ms = draw_proof.genesis.timestamp_ms;
    forgery.draw_proof.verify_offline(draw_proof.chain_id, None, genesis_ms, &|_| ()).unwrap();
    let verifier = Verifier::new(draw_proof.genesis.clone()).with_time(genesis_ms);
    let state = verifier.verify_state(&forgery.state).unwrap();
    verifier.verify_receipt(&state, &receipt.transaction_id, &forgery.receipt_proof).unwrap();

    let forger = NodeClient::new(forgery.start_server(archive.get_endpoint()).await);
    history.check_sdk(&forger).await;
    history.check_commands(&forger).await;
    history.check_proof_files(&forger, &forgery.draw_proof).await;
    check_snapshot_sync(&mut history.network).await;
    check_forged_snapshots(&mut history.network).await;
}
