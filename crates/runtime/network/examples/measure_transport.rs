//! Measures the CPU and memory cost of the transport on Linux loopback.
//!
//! All nodes share one thread, so each CPU figure is the sum of both ends, including the kernel.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use dervanta_network::*;
use nix::sys::{
    resource::{Resource, UsageWho, getrlimit, getrusage, setrlimit},
    time::TimeValLike,
};
use procfs_core::{FromRead, process::Status};
use tokio::sync::Semaphore;

const NODE_COUNT: u32 = 64;

/// Adds one permit for each message.
struct MessageCounter(Semaphore);

impl Handler for MessageCounter {
    fn handle_message(&self, _from: PeerId, _priority: Priority, _message: Bytes) {
        self.0.add_permits(1);
    }

    fn handle_link_change(&self, _peer: PeerId, _is_connected: bool) {}
}

struct Mesh {
    nodes: Vec<Network>,
    counter: Arc<MessageCounter>,
}

impl Mesh {
    async fn start(conditions: LinkConditions) -> Self {
        let counter = Arc::new(MessageCounter(Semaphore::new(0)));
        let (mut nodes, mut peers) = (Vec::new(), Vec::new());
        for index in 0..NODE_COUNT {
            let secret_key = [index as u8; 32];
            let config = Config {
                secret_key,
                network_id: [0; 32],
                wire_version: 4,
                seeds: Vec::new(),
                listen_address: ([127, 0, 0, 1], 0).into(),
                peers: Default::default(),
                conditions,
            };
            let node = Network::start(config, counter.clone()).await.unwrap();
            let address = node.get_local_address().to_string();
            peers.push(Peer { key: derive_peer_key(&secret_key), address });
            nodes.push(node);
        }
        nodes
            .iter()
            .for_each(|node| node.set_peers((0..).map(PeerId).zip(peers.clone()).collect()));
        Self { nodes, counter }
    }

    /// Each node in turn sends `count` messages to every lower ID. Prints the CPU time of one.
    async fn measure_messages(&self, label: &str, length: usize, count: u32) {
        let message = Bytes::from(vec![0; length]);
        let start = get_cpu_microseconds();
        for (node, peer_count) in self.nodes.iter().zip(0..) {
            for index in 0..peer_count * count {
                node.send(PeerId(index % peer_count), Priority::Normal, message.clone());
            }
            self.wait_for_messages(peer_count * count).await;
        }
        let message_count = NODE_COUNT * (NODE_COUNT - 1) / 2 * count;
        let cost = (get_cpu_microseconds() - start) as f64 / f64::from(message_count);
        println!("{label}: {cost:.1} us of CPU");
    }

    async fn wait_for_messages(&self, count: u32) {
        self.counter.0.acquire_many(count).await.unwrap().forget();
    }
}

fn get_cpu_microseconds() -> i64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    (usage.user_time() + usage.system_time()).num_microseconds()
}

fn get_resident_kibibytes() -> f64 {
    Status::from_file("/proc/self/status").unwrap().vmrss.unwrap() as f64
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit).unwrap();

    let mesh = Mesh::start(LinkConditions::default()).await;
    let initial_memory = get_resident_kibibytes();
    mesh.measure_messages("dial and first message", 100, 1).await;
    let end_count = f64::from(NODE_COUNT * (NODE_COUNT - 1));
    let memory = (get_resident_kibibytes() - initial_memory) / end_count;
    println!("idle connection: {memory:.1} KiB at each end");
    mesh.measure_messages("100 B message, 1 for each write", 100, 1).await;
    mesh.measure_messages("100 B message, 100 for each write", 100, 100).await;
    mesh.measure_messages("256 KiB message", 256 << 10, 1).await;
    mesh.nodes.iter().for_each(Network::shutdown);

    // Nodes 0 and 8 are in one region, with a one-way delay of 10 ms.
    let mesh = Mesh::start(LinkConditions::wan()).await;
    mesh.nodes[0].prepare_links(&[PeerId(8)]);
    tokio::time::sleep(Duration::from_millis(500)).await;
    let start = Instant::now();
    mesh.nodes[0].send(PeerId(8), Priority::Bulk, vec![0; 4 << 20].into());
    tokio::time::sleep(Duration::from_millis(100)).await;
    let control_start = Instant::now();
    mesh.nodes[0].send(PeerId(8), Priority::Control, vec![0; 100].into());
    mesh.wait_for_messages(1).await;
    println!("emulated Control message during Bulk: {:.1?}", control_start.elapsed());
    mesh.wait_for_messages(1).await;
    println!("emulated 4 MiB Bulk message: {:.1?}", start.elapsed());
}
