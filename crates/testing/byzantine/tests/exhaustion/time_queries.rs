//! A validator that exceeds its budget of time queries.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use dervanta_chain::genesis::Genesis;
use dervanta_devnet::testing::create_test_options;
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_network::{Config, Handler, Network, PeerId, Priority};
use dervanta_node::keys::KeyDirectory;
use dervanta_node::{PeerMessage, TimeMessage, WIRE_VERSIONS, list_peers};
use dervanta_sync::{SyncMessage, SyncRequest};
use dervanta_types::Height;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::{WAIT_TIMEOUT, wait_until};

struct MessageRecorder(mpsc::UnboundedSender<PeerMessage>);

impl Handler for MessageRecorder {
    fn handle_message(&self, _: PeerId, priority: Priority, bytes: Bytes) {
        _ = self.0.send(PeerMessage::decode(&bytes, priority).unwrap());
    }

    fn handle_link_change(&self, _: PeerId, _: bool) {}
}

#[tokio::test]
async fn node_answers_time_queries_only_within_the_budget() {
    let directory = tempfile::tempdir().unwrap();
    let executable = env!("CARGO_BIN_EXE_dervanta-byzantine");
    let options = create_test_options(directory.path(), executable, ChainFlags::default());
    let mut devnet = Devnet::open(&options).await.unwrap();
    devnet.restart_node(0).unwrap();
    let manifest = devnet.get_manifest();
    let genesis = Genesis::open(&manifest.genesis_directory).unwrap();
    let keys = KeyDirectory::open(&manifest.nodes[1].key_directory).unwrap();
    let config = Config {
        secret_key: keys.get_identity().network_secret,
        network_id: genesis.chain_id.0,
        wire_versions: WIRE_VERSIONS,
        listen_address: ([127, 0, 0, 1], 0).into(),
        peers: list_peers(&genesis.load_membership().unwrap()),
        seeds: Vec::new(),
        conditions: Default::default(),
    };
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let network = Network::start(config, Arc::new(MessageRecorder(sender))).await.unwrap();
    network.set_persistent_peers(vec![PeerId(0)]);
    wait_until("a connection", async || network.get_wire_version(PeerId(0)).is_some()).await;

    let start_time = Instant::now();
    let send_message =
        |message: PeerMessage| network.send(PeerId(0), message.get_priority(), message.encode());
    (0..500).for_each(|_| send_message(PeerMessage::Time(TimeMessage::Query)));
    // The response to this request follows the last report.
    send_message(PeerMessage::Sync(SyncMessage::Request(SyncRequest::Offers {
        tip_height: Height(0),
        trusted_height: Height(0),
        pinned_height: None,
    })));
    let mut report_count = 0;
    loop {
        let remaining_time = WAIT_TIMEOUT.saturating_sub(start_time.elapsed());
        match timeout(remaining_time, receiver.recv()).await.unwrap().unwrap() {
            PeerMessage::Time(TimeMessage::Report { .. }) => report_count += 1,
            PeerMessage::Sync(SyncMessage::Offers(_)) => break,
            _ => {}
        }
    }
    network.shutdown();
    let max_report_count = 17 + start_time.elapsed().as_millis() / 500;
    assert!((17..=max_report_count).contains(&report_count), "report_count={report_count}");
}
