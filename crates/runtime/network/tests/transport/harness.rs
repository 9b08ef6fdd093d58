//! Test nodes that record their events.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use dervanta_network::*;
use parking_lot::Mutex;
use tokio::net::TcpSocket;

pub const NETWORK_ID: [u8; 32] = [7; 32];
pub const LONG_DURATION: Duration = Duration::from_secs(600);
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub const SHORT_TIMEOUTS: Timeouts = Timeouts {
    handshake: Duration::from_millis(500),
    keepalive: Duration::from_millis(100),
    ping: Duration::from_secs(1),
    idle: Duration::from_millis(500),
};

#[derive(Default)]
pub struct Recorder {
    pub messages: Mutex<Vec<(PeerId, Priority, Bytes)>>,
    pub link_changes: Mutex<Vec<bool>>,
}

impl Handler for Recorder {
    fn handle_message(&self, from: PeerId, priority: Priority, message: Bytes) {
        self.messages.lock().push((from, priority, message));
    }

    fn handle_link_change(&self, _peer: PeerId, is_connected: bool) {
        self.link_changes.lock().push(is_connected);
    }
}

pub struct Node {
    pub id: PeerId,
    pub network: Network,
    pub recorder: Arc<Recorder>,
}

impl Node {
    pub async fn start(config: Config, timeouts: Timeouts) -> Self {
        let id = PeerId(u32::from(config.secret_key[0]) - 1);
        let recorder = Arc::new(Recorder::default());
        let network = Network::start_with_timeouts(config, timeouts, recorder.clone()).await;
        Self { id, network: network.unwrap(), recorder }
    }

    pub fn send_number(&self, to: PeerId, number: u32) {
        self.network.send(to, Priority::Control, number.to_be_bytes().to_vec().into());
    }

    pub async fn wait_for_messages(&self, count: usize) -> Vec<(PeerId, Priority, Bytes)> {
        wait_until(|| self.recorder.messages.lock().len() >= count).await;
        self.recorder.messages.lock().clone()
    }

    pub async fn wait_for_numbers(&self, count: usize) -> Vec<u32> {
        let messages = self.wait_for_messages(count).await;
        messages.iter().map(|entry| u32::from_be_bytes(entry.2[..].try_into().unwrap())).collect()
    }

    pub async fn wait_for_link_changes(&self, expected: &[bool]) {
        wait_until(|| self.recorder.link_changes.lock().starts_with(expected)).await;
    }

    pub async fn wait_for_drops(&self, count: u64) {
        wait_until(|| self.network.get_statistics().dropped_messages == count).await;
    }

    pub fn get_connection_count(&self) -> u64 {
        self.network.get_statistics().connection_count
    }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let result = tokio::time::timeout(TEST_TIMEOUT, poll_condition).await;
    result.expect("the condition did not hold within TEST_TIMEOUT");
}

pub fn create_secret_key(index: u32) -> [u8; 32] {
    [index as u8 + 1; 32]
}

pub struct Cluster {
    pub peers: Vec<Peer>,
    /// Bound sockets that never listen. They keep other tests off the port of a stopped node.
    reserved_ports: Vec<TcpSocket>,
}

impl Cluster {
    pub fn new(node_count: u32) -> Self {
        let mut cluster = Self { peers: Vec::new(), reserved_ports: Vec::new() };
        for index in 0..node_count {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
            let address = socket.local_addr().unwrap().to_string();
            cluster.peers.push(Peer { key: derive_peer_key(&create_secret_key(index)), address });
            cluster.reserved_ports.push(socket);
        }
        cluster
    }

    /// Returns an address book of the first `count` nodes.
    pub fn list_peers(&self, count: usize) -> BTreeMap<PeerId, Peer> {
        (0..).map(PeerId).zip(self.peers[..count].iter().cloned()).collect()
    }

    pub fn create_config(&self, index: u32) -> Config {
        Config {
            secret_key: create_secret_key(index),
            network_id: NETWORK_ID,
            wire_version: 4,
            listen_address: self.peers[index as usize].address.parse().unwrap(),
            peers: self.list_peers(self.peers.len()),
            seeds: Vec::new(),
            conditions: LinkConditions::default(),
        }
    }

    pub async fn start_node(&self, index: u32) -> Node {
        Node::start(self.create_config(index), Timeouts::default()).await
    }

    pub async fn start_pair(&self, timeouts: Timeouts) -> (Node, Node) {
        let first = Node::start(self.create_config(0), timeouts).await;
        (first, Node::start(self.create_config(1), timeouts).await)
    }
}
