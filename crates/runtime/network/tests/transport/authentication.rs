//! Who may connect.

use std::time::Duration;

use dervanta_network::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::harness::*;

/// Starts node 1 with a modified configuration, and checks that neither end can reach the other.
async fn assert_refused(modify_config: impl FnOnce(&mut Config)) {
    let cluster = Cluster::new(2);
    let mut config = cluster.create_config(1);
    modify_config(&mut config);
    let nodes = [cluster.start_node(0).await, Node::start(config, Timeouts::default()).await];
    nodes[0].send_number(PeerId(1), 0);
    nodes[1].send_number(PeerId(0), 0);
    for node in &nodes {
        node.wait_for_drops(1).await;
        assert!(node.recorder.link_changes.lock().is_empty());
        assert!(node.recorder.messages.lock().is_empty());
    }
}

#[tokio::test]
async fn refuses_responder_with_unexpected_key() {
    let cluster = Cluster::new(2);
    let config = Config { secret_key: create_secret_key(9), ..cluster.create_config(1) };
    let (node, impostor) =
        (cluster.start_node(0).await, Node::start(config, Timeouts::default()).await);
    node.send_number(PeerId(1), 0);
    node.wait_for_drops(1).await;
    assert!(impostor.recorder.link_changes.lock().is_empty());
}

#[tokio::test]
async fn refuses_different_network_id() {
    assert_refused(|config| config.network_id = [8; 32]).await;
}

#[tokio::test]
async fn refuses_a_peer_with_an_earlier_wire_version() {
    assert_refused(|config| config.wire_version = 3).await;
}

#[tokio::test]
async fn refuses_a_peer_without_a_common_wire_version_and_does_not_ban_it() {
    let cluster = Cluster::new(2);
    let config = Config { wire_version: 5, ..cluster.create_config(1) };
    let (node, peer) =
        (cluster.start_node(0).await, Node::start(config, Timeouts::default()).await);
    peer.send_number(node.id, 0);
    peer.wait_for_drops(1).await;
    assert!(node.recorder.link_changes.lock().is_empty());

    peer.network.shutdown();
    let replacement = cluster.start_node(1).await;
    replacement.send_number(node.id, 1);
    assert_eq!(node.wait_for_numbers(1).await, [1]);
}

#[tokio::test]
async fn applies_new_address_book() {
    let cluster = Cluster::new(2);
    let config = Config { peers: cluster.list_peers(1), ..cluster.create_config(0) };
    let (node, peer) =
        (Node::start(config, Timeouts::default()).await, cluster.start_node(1).await);
    node.network.set_persistent_peers(vec![peer.id]);
    node.network.set_peers(cluster.list_peers(2));
    node.wait_for_link_changes(&[true]).await;

    let mut peers = cluster.list_peers(2);
    peers.get_mut(&PeerId(1)).unwrap().key = derive_peer_key(&create_secret_key(9));
    node.network.set_peers(peers);
    peer.wait_for_link_changes(&[true, false]).await;
    peer.send_number(node.id, 0);
    assert!(node.wait_for_messages(1).await[0].0.is_guest());
}

#[tokio::test]
async fn refuses_banned_peer_in_both_directions() {
    let cluster = Cluster::new(2);
    let (node, peer) = cluster.start_pair(Timeouts::default()).await;
    peer.network.prepare_links(&[node.id]);
    node.wait_for_link_changes(&[true]).await;
    node.network.ban_peer(peer.id, Duration::MAX);
    peer.wait_for_link_changes(&[true, false]).await;

    peer.send_number(node.id, 0);
    node.send_number(peer.id, 0);
    peer.wait_for_drops(1).await;
    node.wait_for_drops(1).await;
}

#[tokio::test]
async fn dials_persistent_peer_after_ban_expires() {
    let cluster = Cluster::new(2);
    let (node, peer) = cluster.start_pair(Timeouts::default()).await;
    let (start, duration) = (std::time::Instant::now(), Duration::from_millis(300));
    node.network.ban_peer(peer.id, duration);
    node.network.set_persistent_peers(vec![peer.id]);
    node.wait_for_link_changes(&[true]).await;
    assert!(start.elapsed() >= duration);
}

/// The other registered addresses are reserved for documentation, and the test never dials them.
#[tokio::test]
async fn dials_a_loopback_address_on_a_public_chain_only_as_a_seed() {
    let cluster = Cluster::new(5);
    let peer = cluster.start_node(1).await;
    let mut config = cluster.create_config(0);
    for index in 2..5 {
        config.peers.get_mut(&PeerId(index)).unwrap().address = format!("192.0.2.{index}:7000");
    }
    let node = Node::start(config.clone(), Timeouts::default()).await;
    node.send_number(peer.id, 1);
    node.wait_for_drops(1).await;
    node.network.shutdown();

    config.seeds = vec![cluster.peers[1].clone()];
    Node::start(config, Timeouts::default()).await.send_number(peer.id, 2);
    assert_eq!(peer.wait_for_numbers(1).await, [2]);
}

/// Sends an invalid request from `source`, and returns whether the node has read all of it. A socket
/// that is closed with unread bytes resets its connection.
async fn send_invalid_request(node: &Node, source: [u8; 4]) -> bool {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((source, 0).into()).unwrap();
    let mut stream = socket.connect(node.network.get_local_address()).await.unwrap();
    stream.write_all(&[9; 106]).await.is_ok() && stream.read(&mut [0]).await.is_ok()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn reads_no_request_of_a_source_with_many_refusals_and_admits_others() {
    let cluster = Cluster::new(2);
    let (node, peer) = cluster.start_pair(Timeouts::default()).await;
    let send_requests = async { while send_invalid_request(&node, [127, 0, 0, 2]).await {} };
    tokio::time::timeout(Duration::from_secs(60), send_requests).await.expect("a reset");
    peer.send_number(node.id, 1);
    assert_eq!(node.wait_for_numbers(1).await, [1]);
}

#[tokio::test]
async fn keeps_a_pending_handshake_during_more_refusals_than_its_limit() {
    let timeouts = Timeouts { handshake: LONG_DURATION, ..Timeouts::default() };
    let cluster = Cluster::new(1);
    let node = Node::start(cluster.create_config(0), timeouts).await;
    let pending_stream = TcpStream::connect(node.network.get_local_address()).await.unwrap();
    for _ in 0..4200 {
        assert!(send_invalid_request(&node, [127, 0, 0, 1]).await);
    }
    let error = pending_stream.try_read(&mut [0]).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::WouldBlock);
}
