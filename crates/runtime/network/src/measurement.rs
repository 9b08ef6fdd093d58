//! Measurements that send pings: round trips, the uplink's rate, and whether peers can dial the node.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rand::seq::IteratorRandom;
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tracing::{info, warn};

use crate::{
    PeerId,
    frame::Ping,
    shared::{PingRequest, Shared},
    uplink::{compute_burst_rate, compute_extra_delay},
};

/// A stall of either node only adds to a round trip, so the lowest of this many pings counts.
const PING_COUNT: usize = 4;
const PING_INTERVAL: Duration = Duration::from_millis(130);
/// It includes a dial.
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// A ping of a burst fits the initial congestion window. The burst takes 60 ms at 25 Mbit/s.
const BURST_PING_BYTES: usize = 12_000;
const BURST_PEER_COUNT: usize = 16;
const MIN_BURST_PEER_COUNT: usize = 8;
/// A nearer peer is probably on the local network, and not behind the uplink.
const MIN_BURST_ROUND_TRIP: Duration = Duration::from_millis(5);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// With 30% faulty, all of these are faulty in one check of 15,000.
const DIALER_COUNT: usize = 8;
/// The node is not dialable after this many consecutive checks without an inbound handshake.
const FAILED_CHECK_COUNT: u32 = 2;
const DIALABLE_CHECK_INTERVAL: Duration = Duration::from_secs(120);
const UNDIALABLE_CHECK_INTERVAL: Duration = Duration::from_secs(20);

/// Returns the round trip of `ping`, and dials `peer` if it has no connection.
async fn send_ping(shared: Arc<Shared>, peer: PeerId, ping: Ping) -> Option<Duration> {
    let (sender, receiver) = oneshot::channel();
    shared.update_link(peer, |inbox| inbox.ping_requests.push(PingRequest { ping, sender }))?;
    timeout(PING_TIMEOUT, receiver).await.ok()?.ok()
}

pub(crate) async fn measure_round_trip(shared: Arc<Shared>, peer: PeerId) -> Option<Duration> {
    let mut round_trip = send_ping(Arc::clone(&shared), peer, Ping::default()).await?;
    for _ in 1..PING_COUNT {
        sleep(PING_INTERVAL.saturating_sub(round_trip)).await;
        let Some(sample) = send_ping(Arc::clone(&shared), peer, Ping::default()).await else {
            break;
        };
        round_trip = round_trip.min(sample);
    }
    Some(round_trip)
}

/// Runs `measurements` concurrently, and returns the results of those that succeed.
async fn join_measurements<T: Send + 'static>(
    measurements: impl Iterator<Item = impl Future<Output = Option<T>> + Send + 'static>,
) -> Vec<T> {
    JoinSet::from_iter(measurements).join_all().await.into_iter().flatten().collect()
}

/// Returns up to `count` random persistent, registered peers that are connected and at least
/// `min_round_trip` away. No peer can make itself persistent.
fn sample_peers(shared: &Shared, count: usize, min_round_trip: Duration) -> Vec<PeerId> {
    let peers = shared.filter_links(|peer, inbox| {
        peer < PeerId::FIRST_SEED && inbox.is_persistent && inbox.round_trip >= Some(min_round_trip)
    });
    peers.into_iter().sample(&mut rand::rng(), count)
}

async fn measure_burst_rate(shared: &Arc<Shared>) -> Option<u64> {
    let peers = sample_peers(shared, BURST_PEER_COUNT, MIN_BURST_ROUND_TRIP);
    if peers.len() < MIN_BURST_PEER_COUNT {
        return None;
    }
    let round_trips =
        join_measurements(
            peers.into_iter().map(|peer| {
                let measurement = measure_round_trip(Arc::clone(shared), peer);
                async move {
                    Some((peer, measurement.await.filter(|&time| time >= MIN_BURST_ROUND_TRIP)?))
                }
            }),
        );
    let pings = round_trips.await.into_iter().map(|(peer, round_trip)| {
        let ping = Ping { padding_bytes: BURST_PING_BYTES, ..Ping::default() };
        let measurement = send_ping(Arc::clone(shared), peer, ping);
        async move { Some(compute_extra_delay(measurement.await?, round_trip)) }
    });
    let extra_delays = join_measurements(pings).await;
    (extra_delays.len() >= MIN_BURST_PEER_COUNT)
        .then(|| compute_burst_rate(extra_delays, BURST_PING_BYTES))
}

/// Sends the bursts that the estimator asks for, so that it finds a slow uplink before the load does.
pub(crate) async fn monitor_uplink(shared: &Arc<Shared>) -> ! {
    let mut burst_time = Instant::now();
    loop {
        sleep(POLL_INTERVAL).await;
        let has_peers = shared.counters.take_snapshot().connection_count > 0;
        shared.uplink.lock().poll_expiry(Instant::now(), has_peers);
        let interval = shared.uplink.lock().get_burst_interval(Instant::now());
        if shared.emulator.is_none()
            && interval.is_some_and(|interval| burst_time.elapsed() >= interval)
            && let Some(burst_rate) = measure_burst_rate(shared).await
        {
            shared.uplink.lock().add_burst(Instant::now(), burst_rate);
            burst_time = Instant::now();
        }
    }
}

/// Returns whether a registered peer has dialed the node since the last check or does so on request,
/// or `None` if the node is not registered or no peer answers.
pub(crate) async fn check_dialable(shared: &Arc<Shared>) -> Option<bool> {
    let local_id = shared.address_book.read().find_id(&shared.identity.key);
    local_id.filter(|&id| id < PeerId::FIRST_SEED)?;
    if shared.was_dialed.swap(false, Relaxed) {
        return Some(true);
    }
    let ping = Ping { requests_dial: true, ..Ping::default() };
    let peers = sample_peers(shared, DIALER_COUNT, Duration::ZERO).into_iter();
    join_measurements(peers.map(|peer| send_ping(Arc::clone(shared), peer, ping))).await.first()?;
    let deadline = Instant::now() + shared.timeouts.handshake;
    while !shared.was_dialed.load(Relaxed) && Instant::now() < deadline {
        sleep(PING_INTERVAL).await;
    }
    Some(shared.was_dialed.swap(false, Relaxed))
}

/// Keeps `shared.is_dialable` current, and logs each change.
pub(crate) async fn monitor_dialability(shared: &Arc<Shared>) -> ! {
    let mut failure_count = 0;
    loop {
        let Some(is_dialable) = check_dialable(shared).await else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        failure_count = if is_dialable { 0 } else { failure_count + 1 };
        if (1..FAILED_CHECK_COUNT).contains(&failure_count) {
            continue;
        }
        let was_dialable = shared.is_dialable.lock().replace(is_dialable);
        match (was_dialable.unwrap_or(true), is_dialable) {
            (true, false) => warn!(
                event = "node_not_dialable",
                "no validator can dial the registered address, so this one declines roles; open \
                 the port of --listen, or correct the address with --advertise"
            ),
            (false, true) => info!(event = "node_dialable", "validators can dial this node again"),
            _ => {}
        }
        sleep(if is_dialable { DIALABLE_CHECK_INTERVAL } else { UNDIALABLE_CHECK_INTERVAL }).await;
    }
}
