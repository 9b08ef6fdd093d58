//! Order, priority and limits.

use std::time::{Duration, Instant};

use bytes::Bytes;
use dervanta_network::*;

use crate::harness::*;

#[tokio::test]
async fn delivers_to_several_peers_from_non_runtime_thread() {
    let cluster = Cluster::new(3);
    let (sender, first) = cluster.start_pair(Timeouts::default()).await;
    let second = cluster.start_node(2).await;
    // The first message starts the links, and the others find their tasks waiting.
    for count in 1..=3 {
        let (network, peers) = (sender.network.clone(), [first.id, second.id]);
        let send =
            move || network.send_within(&peers, Priority::Control, Bytes::new(), Duration::MAX);
        std::thread::spawn(send).join().unwrap();
        for receiver in [&first, &second] {
            assert_eq!(receiver.wait_for_messages(count).await.len(), count);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_every_size_in_order_from_non_runtime_thread() {
    let cluster = Cluster::new(2);
    let (sender, receiver) = cluster.start_pair(Timeouts::default()).await;
    let mut expected = Vec::new();
    for priority in Priority::ALL {
        for length in [0, 1, 16383, 16384, 16385, priority.get_max_message_bytes(), 100] {
            let message = (0..length).map(|index| (index % 251) as u8).collect::<Bytes>();
            expected.push((sender.id, priority, message));
        }
    }
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for (_, priority, message) in expected.iter().cloned() {
                sender.network.send(receiver.id, priority, message);
            }
        });
    });
    assert!(receiver.wait_for_messages(expected.len()).await == expected);

    let received = receiver.network.get_statistics();
    assert_eq!(received.messages_received, 21);
    assert_eq!(sender.network.get_statistics().messages_sent, 21);
    wait_until(|| {
        sender.network.get_statistics().bytes_sent
            == receiver.network.get_statistics().bytes_received
    })
    .await;
}

#[tokio::test]
async fn control_message_overtakes_partially_sent_bulk_message() {
    let cluster = Cluster::new(2);
    let (sender, receiver) = cluster.start_pair(Timeouts::default()).await;
    sender.network.prepare_links(&[receiver.id]);
    receiver.wait_for_link_changes(&[true]).await;
    receiver.network.set_blocked_peers(vec![sender.id]);
    sender.network.send(receiver.id, Priority::Bulk, vec![0; MAX_BULK_MESSAGE_BYTES].into());
    wait_until(|| sender.network.get_statistics().bytes_sent > 0).await;

    sender.network.send(receiver.id, Priority::Normal, Bytes::new());
    sender.network.send(receiver.id, Priority::Control, Bytes::new());
    receiver.network.set_blocked_peers(Vec::new());
    let messages = receiver.wait_for_messages(3).await;
    assert_eq!(messages.iter().map(|entry| entry.1).collect::<Vec<_>>(), Priority::ALL);
}

#[tokio::test]
async fn drops_oversized_and_unaddressable_messages() {
    let cluster = Cluster::new(2);
    let (sender, receiver) = cluster.start_pair(Timeouts::default()).await;
    for priority in Priority::ALL {
        let message = vec![0; priority.get_max_message_bytes() + 1];
        sender.network.send(receiver.id, priority, message.into());
    }
    sender.send_number(sender.id, 0);
    sender.send_number(PeerId(2), 0);
    assert_eq!(sender.network.get_statistics().dropped_messages, 5);
}

/// The test does not yield while it sends, so no link task runs.
#[tokio::test]
async fn bounds_queue_for_each_peer_and_in_total() {
    let cluster = Cluster::new(31);
    let sender = cluster.start_node(0).await;
    let message = Bytes::from(vec![0; MAX_BULK_MESSAGE_BYTES]);
    let fill_queue = |index| {
        (0..4).for_each(|_| sender.network.send(PeerId(index), Priority::Bulk, message.clone()));
        sender.network.get_statistics().dropped_messages
    };
    // With the overhead of each message, 32 MiB hold 3 of them and 512 MiB hold 63.
    assert_eq!(fill_queue(1), 1);
    assert_eq!((2..=30).map(fill_queue).max(), Some(120 - 63));
    sender.send_number(PeerId(1), 0);
    assert_eq!(sender.network.get_statistics().dropped_messages, 120 - 63);

    // The dials fail, which returns the whole budget.
    sender.wait_for_drops(121).await;
    assert_eq!((1..=21).map(fill_queue).max(), Some(121 + 21));
}

#[tokio::test]
async fn limits_inbound_message_rate_without_loss() {
    let cluster = Cluster::new(2);
    let (sender, receiver) = cluster.start_pair(Timeouts::default()).await;
    let start = Instant::now();
    (0..30_000).for_each(|number| sender.send_number(receiver.id, number));
    assert!(receiver.wait_for_numbers(30_000).await.into_iter().eq(0..30_000));
    // 20,000 messages are the burst, and at most 2,700 are in the last read.
    assert!(start.elapsed() >= Duration::from_millis(350));
}

#[tokio::test]
async fn drops_only_the_messages_that_expire_in_the_queue() {
    let cluster = Cluster::new(2);
    let (node, peer) = cluster.start_pair(Timeouts::default()).await;
    let lifetimes = [Duration::ZERO, LONG_DURATION, Duration::ZERO, LONG_DURATION];
    for (number, lifetime) in (0_u32..).zip(lifetimes) {
        let message = number.to_be_bytes().to_vec().into();
        node.network.send_within(&[peer.id], Priority::Normal, message, lifetime);
    }
    assert_eq!(peer.wait_for_numbers(2).await, [1, 3]);
    node.wait_for_drops(2).await;
}

/// The blocked peers neither read nor fail a dial, so their messages stay queued.
#[tokio::test]
async fn delivers_to_a_reading_peer_after_stalled_peers_fill_the_total() {
    for (priority, stalled_count) in [(Priority::Bulk, 17), (Priority::Normal, 33)] {
        let cluster = Cluster::new(2 + stalled_count);
        let timeouts = Timeouts { handshake: LONG_DURATION, ..Timeouts::default() };
        let (sender, receiver) = cluster.start_pair(timeouts).await;
        let stalled_peers = Vec::from_iter((2..2 + stalled_count).map(PeerId));
        sender.network.set_blocked_peers(stalled_peers.clone());
        let message = Bytes::from(vec![0; MAX_NORMAL_MESSAGE_BYTES - 64]);
        for &peer in &stalled_peers {
            (0..64).for_each(|_| sender.network.send(peer, priority, message.clone()));
        }
        sender.network.send(receiver.id, priority, message.clone());

        let get_queued_bytes = |peer| sender.network.get_queued_bytes(peer, priority);
        assert_eq!(get_queued_bytes(receiver.id), MAX_NORMAL_MESSAGE_BYTES, "{priority:?}");
        let evicted_peers = stalled_peers.iter().filter(|&&peer| get_queued_bytes(peer) == 0);
        assert!(evicted_peers.eq(&stalled_peers[..2]), "{priority:?}");
        assert!(receiver.wait_for_messages(1).await == [(sender.id, priority, message)]);
    }
}

#[tokio::test]
async fn delivers_the_messages_of_a_paused_peer_after_the_pause() {
    let cluster = Cluster::new(2);
    let (node, peer) = cluster.start_pair(Timeouts::default()).await;
    peer.send_number(node.id, 0);
    node.wait_for_numbers(1).await;
    let (start_time, duration) = (std::time::Instant::now(), Duration::from_millis(300));
    node.network.pause_peer(peer.id, duration);
    peer.send_number(node.id, 1);
    assert_eq!(node.wait_for_numbers(2).await, [0, 1]);
    assert!(start_time.elapsed() >= duration);
    assert_eq!(*node.recorder.link_changes.lock(), [true]);
}
