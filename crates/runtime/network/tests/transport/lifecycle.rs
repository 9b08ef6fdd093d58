//! Reconnection, idle close and partitions.

use std::time::Duration;

use dervanta_network::*;
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[tokio::test]
async fn reconnects_to_restarted_persistent_peer() {
    let cluster = Cluster::new(2);
    let (node, peer) = cluster.start_pair(Timeouts::default()).await;
    node.network.set_persistent_peers(vec![peer.id]);
    node.wait_for_link_changes(&[true]).await;
    peer.network.shutdown();
    node.wait_for_link_changes(&[true, false]).await;
    node.send_number(peer.id, 1);
    node.wait_for_drops(1).await;

    let peer = cluster.start_node(1).await;
    node.wait_for_link_changes(&[true, false, true]).await;
    node.send_number(peer.id, 2);
    assert_eq!(peer.wait_for_numbers(1).await, [2]);
}

/// Both key orders are covered, because the rule for simultaneous dials must not apply.
#[tokio::test]
async fn replaces_open_connection_of_previous_incarnation() {
    for (node_index, peer_index) in [(0, 1), (1, 0)] {
        let cluster = Cluster::new(3);
        let node = cluster.start_node(node_index).await;
        let old_peer = cluster.start_node(peer_index).await;
        node.network.prepare_links(&[old_peer.id]);
        old_peer.wait_for_link_changes(&[true]).await;
        old_peer.network.set_blocked_peers(vec![node.id]);

        let listen_address = cluster.create_config(2).listen_address;
        let config = Config { listen_address, ..cluster.create_config(peer_index) };
        let new_peer = Node::start(config, Timeouts::default()).await;
        new_peer.send_number(node.id, 1);
        assert_eq!(node.wait_for_numbers(1).await, [1]);
        node.send_number(new_peer.id, 2);
        assert_eq!(new_peer.wait_for_numbers(1).await, [2]);
        assert_eq!(*node.recorder.link_changes.lock(), [true, false, true]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn simultaneous_dials_converge_without_loss() {
    const NODE_COUNT: u32 = 12;
    let cluster = Cluster::new(NODE_COUNT);
    let mut nodes = Vec::new();
    for index in 0..NODE_COUNT {
        nodes.push(cluster.start_node(index).await);
    }
    let get_others = |id| (0..NODE_COUNT).map(PeerId).filter(move |&other| other != id);
    let message = bytes::Bytes::from(vec![1; 300_000]);
    for (index, node) in nodes.iter().enumerate() {
        for peer in &nodes[..index] {
            node.network.send(peer.id, Priority::Normal, message.clone());
            peer.network.send(node.id, Priority::Normal, message.clone());
        }
    }
    for node in &nodes {
        let mut messages = node.wait_for_messages(NODE_COUNT as usize - 1).await;
        messages.sort();
        let expected = get_others(node.id).map(|id| (id, Priority::Normal, message.clone()));
        assert!(messages.into_iter().eq(expected));
        wait_until(|| node.get_connection_count() == u64::from(NODE_COUNT) - 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_close_loses_no_message() {
    let cluster = Cluster::new(2);
    let timeouts = Timeouts { idle: Duration::from_millis(5), ..Timeouts::default() };
    let closer = Node::start(cluster.create_config(0), timeouts).await;
    let sender = cluster.start_node(1).await;
    for number in 0..200 {
        sender.send_number(closer.id, number);
        sleep(Duration::from_millis(2 + u64::from(number % 5))).await;
    }
    let mut numbers = closer.wait_for_numbers(200).await;
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..200));
    wait_until(|| closer.get_connection_count() + sender.get_connection_count() == 0).await;
    assert!(closer.recorder.link_changes.lock().len() > 2);
}

#[tokio::test]
async fn keeps_link_that_is_persistent_at_one_end() {
    let cluster = Cluster::new(3);
    let (node, peer) = cluster.start_pair(SHORT_TIMEOUTS).await;
    node.network.set_persistent_peers(vec![peer.id]);
    // Meanwhile a later link that is not persistent reaches its idle timeout twice.
    let other = Node::start(cluster.create_config(2), SHORT_TIMEOUTS).await;
    for close_count in 1..=2 {
        other.network.prepare_links(&[node.id]);
        other.wait_for_link_changes(&[true, false].repeat(close_count)).await;
    }
    assert_eq!(*peer.recorder.link_changes.lock(), [true]);
    node.network.set_persistent_peers(Vec::new());
    peer.wait_for_link_changes(&[true, false]).await;
}

/// The peer would otherwise close the link after its idle timeout.
#[tokio::test]
async fn prepared_link_without_messages_sends_a_ping() {
    let cluster = Cluster::new(2);
    let node = Node::start(cluster.create_config(0), SHORT_TIMEOUTS).await;
    let peer_timeouts = Timeouts { idle: LONG_DURATION, ..Timeouts::default() };
    let peer = Node::start(cluster.create_config(1), peer_timeouts).await;
    wait_until(|| {
        node.network.prepare_links(&[peer.id]);
        peer.network.get_statistics().bytes_received > 0
    })
    .await;
    assert_eq!(peer.network.get_statistics().messages_received, 0);
}

#[tokio::test]
async fn blocked_link_times_out_and_heals() {
    let cluster = Cluster::new(2);
    let (node, peer) = cluster.start_pair(Timeouts { idle: LONG_DURATION, ..SHORT_TIMEOUTS }).await;
    peer.network.set_persistent_peers(vec![node.id]);
    node.wait_for_link_changes(&[true]).await;

    node.network.set_blocked_peers(vec![peer.id]);
    for (sender, receiver) in [(&node, &peer), (&peer, &node)] {
        sender.send_number(receiver.id, 1);
    }
    for (sender, receiver) in [(&node, &peer), (&peer, &node)] {
        sender.wait_for_link_changes(&[true, false]).await;
        sender.send_number(receiver.id, 2);
        sender.wait_for_drops(1).await;
    }

    node.network.set_blocked_peers(Vec::new());
    for (sender, receiver) in [(&node, &peer), (&peer, &node)] {
        sender.wait_for_link_changes(&[true, false, true]).await;
        sender.send_number(receiver.id, 3);
        assert_eq!(receiver.wait_for_numbers(1).await, [3]);
    }
}

/// The peers with a public address are never dialed.
#[tokio::test]
async fn dials_internal_addresses_if_only_peers_outside_the_validator_set_are_public() {
    let mut cluster = Cluster::new(7);
    cluster.peers[2..].iter_mut().for_each(|peer| peer.address = "192.0.2.1:7000".to_owned());
    let (node, peer) = cluster.start_pair(Timeouts::default()).await;
    node.network.set_validators(vec![node.id, peer.id]);
    node.send_number(peer.id, 1);
    assert_eq!(peer.wait_for_numbers(1).await, [1]);
}

/// A busy machine can only lengthen the measured time.
#[tokio::test]
async fn node_with_many_links_extends_the_timeout_of_one_that_was_lost_to_a_running_peer() {
    let cluster = Cluster::new(2);
    let node = Node::start(cluster.create_config(0), SHORT_TIMEOUTS).await;
    let peer_timeouts = Timeouts { idle: LONG_DURATION, ping: LONG_DURATION, ..SHORT_TIMEOUTS };
    let peer = Node::start(cluster.create_config(1), peer_timeouts).await;
    node.network.set_persistent_peers((1..=65).map(PeerId).collect());
    node.wait_for_link_changes(&[true]).await;
    peer.network.set_blocked_peers(vec![node.id]);
    node.wait_for_link_changes(&[true, false]).await;

    let heal_time = Instant::now();
    peer.network.set_blocked_peers(Vec::new());
    node.wait_for_link_changes(&[true, false, true]).await;
    peer.network.set_blocked_peers(vec![node.id]);
    node.wait_for_link_changes(&[true, false, true, false]).await;
    assert!(heal_time.elapsed() >= 4 * SHORT_TIMEOUTS.ping, "{:?}", heal_time.elapsed());
}
