//! Round trips, and the test of the registered address.

use dervanta_network::*;

use crate::harness::*;

/// Regions 0 and 1 have a round trip of 65 ms.
#[tokio::test(flavor = "multi_thread")]
async fn measures_a_round_trip_and_closes_the_connection_before_the_idle_timeout() {
    let cluster = Cluster::new(3);
    let start_node = |index| {
        let config = Config { conditions: LinkConditions::wan(), ..cluster.create_config(index) };
        Node::start(config, Timeouts { idle: LONG_DURATION, ..Timeouts::default() })
    };
    let (first, _second) = (start_node(0).await, start_node(1).await);
    let round_trip = loop {
        // A busy machine can exceed the timeout of a ping.
        if let Some(round_trip) = first.network.measure_round_trip(PeerId(1)).await {
            break round_trip;
        }
    };
    assert!(round_trip.as_millis() >= 65, "round_trip is {round_trip:?}");
    first.wait_for_link_changes(&[true, false]).await;
    assert_eq!(first.network.measure_round_trip(PeerId(2)).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn tests_the_registered_address_without_replacing_the_connection() {
    for is_dialable in [true, false] {
        let cluster = Cluster::new(2);
        let mut config = cluster.create_config(0);
        let mut timeouts = Timeouts::default();
        if !is_dialable {
            config.listen_address.set_port(0);
            timeouts.handshake = SHORT_TIMEOUTS.handshake;
        }
        let (_second, first) = (cluster.start_node(1).await, Node::start(config, timeouts).await);
        first.network.set_persistent_peers(vec![PeerId(1)]);
        tokio::select! {
            never = first.network.clone().monitor_access() => never,
            () = wait_until(|| first.network.is_dialable().is_some()) => {}
        }
        assert_eq!(first.network.is_dialable(), Some(is_dialable));
        assert_eq!(*first.recorder.link_changes.lock(), [true]);
    }
}
