//! Peers that are not registered: inbound guests and dialed seeds.

use dervanta_network::*;

use crate::harness::*;

/// Starts node `index` of `cluster`, in which only node 0 is registered.
async fn start_with_one_peer(cluster: &Cluster, index: u32) -> Node {
    let config = Config { peers: cluster.list_peers(1), ..cluster.create_config(index) };
    Node::start(config, Timeouts::default()).await
}

#[tokio::test]
async fn moves_guest_and_seed_to_registered_ids_and_back() {
    let cluster = Cluster::new(2);
    let seed = Config { peers: cluster.list_peers(0), ..cluster.create_config(0) };
    let guest = Config {
        peers: cluster.list_peers(0),
        seeds: vec![cluster.peers[0].to_string().parse().unwrap()],
        ..cluster.create_config(1)
    };
    let seed = Node::start(seed, Timeouts::default()).await;
    let guest = Node::start(guest, Timeouts::default()).await;
    let mut expected_changes = Vec::new();
    for (index, registered_count) in [0, 2, 0].into_iter().enumerate() {
        for node in [&seed, &guest] {
            node.network.set_peers(cluster.list_peers(registered_count));
            node.wait_for_link_changes(&expected_changes).await;
        }
        let seed_id = if registered_count == 0 { PeerId::FIRST_SEED } else { seed.id };
        assert_eq!(guest.network.list_seed_ids(), [seed_id]);
        guest.send_number(seed_id, 0);
        let guest_id = seed.wait_for_messages(index + 1).await[index].0;
        assert!(if registered_count == 0 { guest_id.is_guest() } else { guest_id == guest.id });
        seed.send_number(guest_id, 0);
        assert_eq!(guest.wait_for_messages(index + 1).await[index].0, seed_id);
        expected_changes.extend([true, false]);
    }
}

#[tokio::test]
async fn dials_either_address_of_registered_seed() {
    let cluster = Cluster::new(3);
    let seed = cluster.start_node(0).await;
    let obsolete = Peer { address: cluster.peers[2].address.clone(), ..cluster.peers[0].clone() };
    for (registered, configured) in [(&obsolete, &cluster.peers[0]), (&cluster.peers[0], &obsolete)]
    {
        let (peers, seeds) = ([(PeerId(0), registered.clone())].into(), vec![configured.clone()]);
        let config = Config { peers, seeds, ..cluster.create_config(1) };
        let node = Node::start(config, Timeouts::default()).await;
        node.network.set_persistent_peers(vec![seed.id]);
        node.wait_for_link_changes(&[true]).await;
        node.network.shutdown();
    }
}

#[tokio::test]
async fn admits_registered_peer_while_guests_are_at_their_limit() {
    let guest_count = MAX_GUEST_COUNT as u32;
    let cluster = Cluster::new(guest_count + 3);
    let config = Config { peers: cluster.list_peers(2), ..cluster.create_config(0) };
    let node = Node::start(config, Timeouts::default()).await;
    let mut guests = Vec::new();
    for index in 2..guest_count + 2 {
        let guest = start_with_one_peer(&cluster, index).await;
        guest.network.set_persistent_peers(vec![node.id]);
        guests.push(guest);
    }
    wait_until(|| node.get_connection_count() == u64::from(guest_count)).await;

    let late_guest = start_with_one_peer(&cluster, guest_count + 2).await;
    late_guest.send_number(node.id, 0);
    late_guest.wait_for_drops(1).await;
    cluster.start_node(1).await.send_number(node.id, 0);
    assert_eq!(node.wait_for_messages(1).await[0].0, PeerId(1));

    guests[0].network.shutdown();
    late_guest.network.set_persistent_peers(vec![node.id]);
    late_guest.wait_for_link_changes(&[true]).await;
}

#[tokio::test]
async fn admits_a_guest_after_banning_one_in_every_slot() {
    let guest_count = MAX_GUEST_COUNT as u32 + 1;
    let cluster = Cluster::new(guest_count + 1);
    let node = start_with_one_peer(&cluster, 0).await;
    for index in 1..=guest_count {
        let guest = start_with_one_peer(&cluster, index).await;
        guest.send_number(node.id, index);
        let guest_id = node.wait_for_messages(index as usize).await.last().unwrap().0;
        node.network.ban_peer(guest_id, LONG_DURATION);
        guest.wait_for_link_changes(&[true, false]).await;
        if index == guest_count {
            guest.send_number(node.id, 0);
            guest.wait_for_drops(1).await;
        }
    }
}

#[tokio::test]
async fn sends_bulk_messages_to_guest_and_accepts_none() {
    let cluster = Cluster::new(2);
    let node = start_with_one_peer(&cluster, 0).await;
    let guest = start_with_one_peer(&cluster, 1).await;
    let message = bytes::Bytes::from(vec![1; MAX_BULK_MESSAGE_BYTES]);
    guest.network.send(node.id, Priority::Bulk, message.slice(..100_000));
    node.wait_for_drops(1).await;

    guest.network.expect_bulk_messages(node.id);
    node.network.send(PeerId::FIRST_GUEST, Priority::Bulk, message.clone());
    assert!(guest.wait_for_messages(1).await[0].2 == message);
}

#[test]
fn rejects_malformed_seed_strings() {
    let key = "ab".repeat(32);
    assert!(format!("{key}@[::1]:7000").parse::<Peer>().is_ok());
    for text in [key.clone(), format!("{key}@host"), format!("{key}@:1"), "ab@host:1".into()] {
        assert!(text.parse::<Peer>().is_err(), "{text}");
    }
}

#[tokio::test]
async fn unspecified_ipv6_listener_accepts_both_protocols() {
    let cluster = Cluster::new(3);
    let mut config = cluster.create_config(0);
    config.listen_address.set_ip(std::net::Ipv6Addr::UNSPECIFIED.into());
    let port = config.listen_address.port();
    let seed = Node::start(config, Timeouts::default()).await;
    for (index, host) in [(1, "127.0.0.1"), (2, "[::1]")] {
        let seeds = vec![Peer { address: format!("{host}:{port}"), ..cluster.peers[0].clone() }];
        let config = Config { peers: cluster.list_peers(0), seeds, ..cluster.create_config(index) };
        let node = Node::start(config, Timeouts::default()).await;
        node.send_number(PeerId::FIRST_SEED, index);
        assert_eq!(seed.wait_for_numbers(index as usize).await.last(), Some(&index));
    }
}
