//! Lower bounds of the emulated delay and bandwidth.

use std::time::{Duration, Instant};

use dervanta_network::*;

use crate::harness::*;

async fn start_wan_sender(cluster: &Cluster) -> Node {
    let config = Config { conditions: LinkConditions::wan(), ..cluster.create_config(0) };
    Node::start(config, Timeouts::default()).await
}

/// Regions 0 and 6 have a round trip of 215 ms. Without pipelining, 1,000 messages would take
/// 107 s and exceed the test timeout.
#[tokio::test]
async fn delays_handshake_and_pipelined_messages_in_order() {
    let cluster = Cluster::new(7);
    let (sender, receiver) = (start_wan_sender(&cluster).await, cluster.start_node(6).await);
    let start = Instant::now();
    sender.network.prepare_links(&[receiver.id]);
    sender.wait_for_link_changes(&[true]).await;
    assert!(start.elapsed() >= Duration::from_millis(2 * 215));

    let start = Instant::now();
    (0..1000).for_each(|number| sender.send_number(receiver.id, number));
    receiver.wait_for_numbers(1).await;
    assert!(start.elapsed() >= Duration::from_millis(215) / 2);
    assert!(receiver.wait_for_numbers(1000).await.into_iter().eq(0..1000));
}

#[tokio::test]
async fn shares_uplink_between_peers_with_priority() {
    let cluster = Cluster::new(3);
    let sender = start_wan_sender(&cluster).await;
    let receivers = [cluster.start_node(1).await, cluster.start_node(2).await];
    sender.network.prepare_links(&[PeerId(1), PeerId(2)]);
    sender.wait_for_link_changes(&[true, true]).await;

    let start = Instant::now();
    for receiver in &receivers {
        sender.network.send(receiver.id, Priority::Bulk, vec![0; 5_000_000].into());
    }
    wait_until(|| sender.network.get_statistics().bytes_sent > 0).await;
    for receiver in &receivers {
        sender.send_number(receiver.id, 0);
    }
    for receiver in &receivers {
        assert_eq!(receiver.wait_for_messages(2).await[0].1, Priority::Control);
    }
    assert!(start.elapsed() >= Duration::from_millis(800));
}
