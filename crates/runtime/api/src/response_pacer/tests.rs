use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use tokio::task::{JoinHandle, yield_now};

use super::*;
use crate::quota::{Quotas, Resource};

const SECOND: Duration = Duration::from_secs(1);
const RECEIPTS_BYTES: usize = 10_000 - OVERHEAD_BYTES;

struct FixedUplink {
    bytes_per_second: Option<u64>,
    sent_bytes: AtomicUsize,
}

impl Uplink for FixedUplink {
    fn get_spare_bytes_per_second(&self) -> Option<u64> {
        self.bytes_per_second
    }

    fn record_client_bytes(&self, size_bytes: usize) {
        self.sent_bytes.fetch_add(size_bytes, Relaxed);
    }
}

struct Fixture {
    uplink: Arc<FixedUplink>,
    pacer: Arc<ResponsePacer>,
    quotas: Quotas,
}

impl Fixture {
    fn new(bytes_per_second: Option<u64>) -> Self {
        let uplink = Arc::new(FixedUplink { bytes_per_second, sent_bytes: 0.into() });
        let quotas = Quotas::new([(Resource::Connections, 10_000)]);
        Self { pacer: ResponsePacer::new(uplink.clone()), uplink, quotas }
    }

    fn connect_client(&self, host: u8) -> Arc<Connection> {
        self.quotas.admit_connection([192, 0, 2, host].into()).unwrap()
    }

    /// Returns the task that reads a response of `size_bytes`. Its result is the number of bytes
    /// that all clients were sent meanwhile.
    fn start_response(&self, host: u8, size_bytes: usize) -> JoinHandle<Option<usize>> {
        let (pacer, uplink) = (self.pacer.clone(), self.uplink.clone());
        tokio::spawn(self.connect_client(host).run_until_evicted(async move {
            let start_bytes = uplink.sent_bytes.load(Relaxed);
            let expected_body = Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
            let response = Response::new(Body::from(expected_body.clone()));
            let body = pace_response(State(Some(pacer)), response).await.into_body();
            assert_eq!(axum::body::to_bytes(body, usize::MAX).await.unwrap(), expected_body);
            uplink.sent_bytes.load(Relaxed) - start_bytes
        }))
    }

    /// Like [`Self::start_response`], for a stream with one event.
    fn start_event(&self, host: u8, size_bytes: usize) -> JoinHandle<Option<usize>> {
        let (pacer, uplink) = (self.pacer.clone(), self.uplink.clone());
        tokio::spawn(self.connect_client(host).run_until_evicted(async move {
            let start_bytes = uplink.sent_bytes.load(Relaxed);
            let chunks = stream::iter([Ok::<_, axum::Error>(vec![0; size_bytes])]);
            let response = Response::new(Body::from_stream(chunks));
            let body = pace_response(State(Some(pacer)), response).await.into_body();
            assert_eq!(axum::body::to_bytes(body, usize::MAX).await.unwrap().len(), size_bytes);
            uplink.sent_bytes.load(Relaxed) - start_bytes
        }))
    }

    async fn estimate_delay(&self, host: u8) -> Duration {
        let estimate =
            async { self.pacer.estimate_delay(Some(Connection::get_current().get_address())) };
        self.connect_client(host).run_until_evicted(estimate).await.unwrap()
    }
}

#[tokio::test]
async fn spreads_receipts_and_a_block_over_the_spare_rate() {
    let (start_time, fixture) = (Instant::now(), Fixture::new(Some(10_000_000)));
    let receipts = (0..100).map(|host| fixture.start_response(host, RECEIPTS_BYTES));
    for task in Vec::from_iter(receipts.chain([fixture.start_response(100, 1_000_000)])) {
        let sent_bytes = task.await.unwrap().unwrap();
        let max_bytes = 10 * (start_time.elapsed() + BURST_DURATION).as_micros() as usize;
        assert!(sent_bytes <= max_bytes + MAX_PART_BYTES, "{sent_bytes} of {max_bytes} bytes");
    }
    assert_eq!(fixture.uplink.sent_bytes.load(Relaxed), 2_000_000);
}

#[tokio::test]
async fn delays_nothing_on_an_uplink_without_a_limit() {
    let task = Fixture::new(None).start_response(0, 1_000_000);
    yield_now().await;
    assert!(task.is_finished());
}

#[tokio::test]
async fn long_queue_of_one_client_delays_neither_another_nor_its_own_short_responses() {
    let fixture = Fixture::new(Some(100_000));
    let _tasks = Vec::from_iter((0..500).map(|_| fixture.start_response(0, RECEIPTS_BYTES)));
    let tasks = [(1, RECEIPTS_BYTES), (0, MAX_SHORT_BYTES)]
        .map(|(host, size_bytes)| fixture.start_response(host, size_bytes));
    for task in tasks {
        let sent_bytes = task.await.unwrap().unwrap();
        assert!(sent_bytes <= 50_000, "{sent_bytes} bytes were sent during the wait");
    }
    assert!(fixture.estimate_delay(0).await > 10 * SECOND);
    assert!(fixture.estimate_delay(1).await < SECOND / 2);
}

#[tokio::test]
async fn sends_nothing_to_clients_that_disconnect_while_they_wait() {
    let fixture = Fixture::new(Some(1));
    let tasks = Vec::from_iter((0..20).map(|host| fixture.start_response(host, RECEIPTS_BYTES)));
    yield_now().await;
    assert_eq!(fixture.estimate_delay(20).await, 190_000 * SECOND);
    tasks.iter().for_each(JoinHandle::abort);
    join_all(tasks).await;
    assert_eq!(fixture.estimate_delay(20).await, Duration::ZERO);
    assert_eq!(fixture.uplink.sent_bytes.load(Relaxed), 10_000);
}

#[tokio::test]
async fn large_event_for_all_streams_delays_no_response_and_no_short_event() {
    let fixture = Fixture::new(Some(1_000_000));
    let _tasks = Vec::from_iter((0..200).map(|host| fixture.start_event(host, 400_000)));
    while fixture.uplink.sent_bytes.load(Relaxed) < 3 * MAX_PART_BYTES {
        yield_now().await;
    }
    for host in [0, 200] {
        assert!(fixture.estimate_delay(host).await <= SECOND / 10);
    }
    for task in [fixture.start_response(0, RECEIPTS_BYTES), fixture.start_event(200, 700)] {
        let sent_bytes = task.await.unwrap().unwrap();
        assert!(sent_bytes <= 500_000, "{sent_bytes} bytes were sent during the wait");
    }
}

#[tokio::test]
async fn bytes_that_a_slow_reader_has_not_requested_are_no_backlog() {
    let fixture = Fixture::new(Some(1_000_000));
    let read_first_part = async {
        let response = Response::new(Body::from(vec![0; 10_000_000]));
        let response = pace_response(State(Some(fixture.pacer.clone())), response).await;
        let mut parts = response.into_body().into_data_stream();
        parts.next().await.unwrap().unwrap();
        fixture.pacer.estimate_delay(Some(Connection::get_current().get_address()))
    };
    let delay = fixture.connect_client(0).run_until_evicted(read_first_part).await;
    assert_eq!(delay, Some(Duration::ZERO));
}
