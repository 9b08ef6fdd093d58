//! Prometheus metrics, on a port of their own.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use dervanta_api::serve_router;
use dervanta_chain::Chain;
use dervanta_network::Network;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use tokio::net::TcpListener;

use crate::archive_metrics::read_archive_metrics;
use crate::diagnosis_metrics::read_diagnosis_metrics;
use crate::participation_metrics::read_participation_metrics;
use crate::process_metrics::{read_process_metrics, record_start_time};
use crate::protocol_metrics::read_protocol_metrics;

type CounterByKind = Family<[(&'static str, &'static str); 1], Counter>;
type HistogramByStage = Family<[(&'static str, &'static str); 1], Histogram>;

/// A further connection replaces the oldest of the address that has the most.
const MAX_CONNECTION_COUNT: usize = 64;
/// It also closes idle connections, so it differs from the usual scrape intervals.
const HEADER_TIMEOUT: Duration = Duration::from_secs(45);
const UPLOAD_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Metrics {
    pub height: Gauge,
    pub view: Gauge,
    pub unpublished_heights: Gauge,
    pub bans: Counter,
    pub throttles: Counter,
    pub discarded_bytes: Counter,
    pub dkgs: Counter,
    pub dkg_cpu_seconds: Counter<f64, AtomicU64>,
    sent_messages: CounterByKind,
    sent_bytes: CounterByKind,
    rate_limited_messages: CounterByKind,
    received_messages: CounterByKind,
    received_bytes: CounterByKind,
    network_sent_bytes: Counter,
    network_received_bytes: Counter,
    connections: Gauge,
    snapshots: Counter,
    overload_refusals: Counter,
    stages: HistogramByStage,
    pub commit_to_beacon: Histogram,
    pub admission_to_batch: Histogram,
    upload_rates: Histogram,
    registry: Registry,
}

fn register_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub fn new() -> Self {
        record_start_time();
        let mut registry = Registry::with_prefix("dervanta");
        // From 10 ms to 20 s, in steps of 15%.
        let create_time_histogram = || Histogram::new(exponential_buckets(0.01, 1.15, 56));
        let stages = HistogramByStage::new_with_constructor(create_time_histogram);
        registry.register(
            "stage_seconds",
            "Time from a block's timestamp to a stage",
            stages.clone(),
        );
        let commit_to_beacon = create_time_histogram();
        registry.register(
            "commit_to_beacon_seconds",
            "Time from a block's commit certificate to the beacon that settles its draws",
            commit_to_beacon.clone(),
        );
        let admission_to_batch = create_time_histogram();
        registry.register(
            "admission_to_batch_seconds",
            "Time from a transaction's admission to a verified batch that holds it",
            admission_to_batch.clone(),
        );
        // From 1 to 400 Mbit/s, in steps of 10%.
        let upload_rates = Histogram::new(exponential_buckets(125_000.0, 1.1, 64));
        registry.register(
            "network_upload_bytes_per_second",
            "Socket bytes sent in each second",
            upload_rates.clone(),
        );
        let target = &mut registry;
        Self {
            height: register_metric(target, "consensus_height", "Height in progress"),
            view: register_metric(target, "consensus_view", "Current view"),
            unpublished_heights: register_metric(
                target,
                "history_unpublished_heights",
                "Final heights that history_directory lacks yet",
            ),
            bans: register_metric(target, "peer_bans", "Peers cut off for invalid messages"),
            throttles: register_metric(target, "peer_throttles", "Pauses and suspensions of peers"),
            discarded_bytes: register_metric(
                target,
                "discarded_bytes",
                "Bytes that count toward throttles",
            ),
            rate_limited_messages: register_metric(
                target,
                "rate_limited_messages",
                "Messages not sent because of the rate of their kind",
            ),
            dkgs: register_metric(target, "dkgs", "DKGs whose dealings were all checked"),
            dkg_cpu_seconds: register_metric(target, "dkg_cpu_seconds", "CPU time as a DKG member"),
            sent_messages: register_metric(target, "sent_messages", "Messages sent"),
            sent_bytes: register_metric(target, "sent_bytes", "Payload bytes sent"),
            received_messages: register_metric(target, "received_messages", "Messages received"),
            received_bytes: register_metric(target, "received_bytes", "Payload bytes received"),
            network_sent_bytes: register_metric(target, "network_sent_bytes", "Socket bytes sent"),
            network_received_bytes: register_metric(
                target,
                "network_received_bytes",
                "Socket bytes received",
            ),
            overload_refusals: register_metric(
                target,
                "overload_refusals",
                "Transactions refused because the lanes were full",
            ),
            connections: register_metric(target, "network_connections", "Open peer connections"),
            snapshots: register_metric(target, "snapshots_written", "Snapshots of the own state"),
            stages,
            commit_to_beacon,
            admission_to_batch,
            upload_rates,
            registry,
        }
    }

    pub fn record_sent(&self, kind: &'static str, size_bytes: usize, recipient_count: usize) {
        self.sent_messages.get_or_create(&[("kind", kind)]).inc_by(recipient_count as u64);
        self.sent_bytes
            .get_or_create(&[("kind", kind)])
            .inc_by((size_bytes * recipient_count) as u64);
    }

    pub fn record_rate_limited(&self, kind: &'static str, recipient_count: usize) {
        self.rate_limited_messages.get_or_create(&[("kind", kind)]).inc_by(recipient_count as u64);
    }

    pub fn record_received(&self, kind: &'static str, size_bytes: usize) {
        self.received_messages.get_or_create(&[("kind", kind)]).inc();
        self.received_bytes.get_or_create(&[("kind", kind)]).inc_by(size_bytes as u64);
    }

    pub fn record_stage(&self, stage: &'static str, seconds: f64) {
        self.stages.get_or_create(&[("stage", stage)]).observe(seconds);
    }

    /// Serves `GET /metrics`.
    pub async fn serve_metrics(
        self: Arc<Self>,
        listener: TcpListener,
        network: Network,
        chain: Arc<Chain>,
    ) -> std::io::Result<()> {
        tokio::spawn(sample_upload_rate(network.clone(), self.upload_rates.clone()));
        let handler = move || {
            let headers = [(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)];
            std::future::ready((headers, self.encode_text(&network, &chain)))
        };
        let router = Router::new().route("/metrics", get(handler));
        serve_router(listener, router, MAX_CONNECTION_COUNT, HEADER_TIMEOUT).await
    }

    fn encode_text(&self, network: &Network, chain: &Chain) -> String {
        use std::sync::atomic::Ordering::Relaxed;

        let statistics = network.get_statistics();
        self.network_sent_bytes.inner().store(statistics.bytes_sent, Relaxed);
        self.network_received_bytes.inner().store(statistics.bytes_received, Relaxed);
        self.snapshots.inner().store(chain.stored.get_snapshot_count(), Relaxed);
        self.connections.set(statistics.connection_count as i64);
        self.overload_refusals.inner().store(chain.mempool.count_overload_refusals(), Relaxed);
        let mut output = String::new();
        prometheus_text::encode(&mut output, &read_process_metrics())
            .and_then(|()| prometheus_text::encode(&mut output, &read_protocol_metrics(chain)))
            .and_then(|()| prometheus_text::encode(&mut output, &read_participation_metrics(chain)))
            .and_then(|()| prometheus_text::encode(&mut output, &read_archive_metrics(chain)))
            .and_then(|()| prometheus_text::encode(&mut output, &self.registry))
            // This can start a query. It is last, so that no scrape counts its own query.
            .and_then(|()| prometheus_text::encode(&mut output, &read_diagnosis_metrics(chain)))
            .expect("writing to a string does not fail");
        output
    }
}

/// Records the peaks that a counter hides between two scrapes.
async fn sample_upload_rate(network: Network, rates: Histogram) {
    loop {
        let (start_time, start_bytes) = (Instant::now(), network.get_statistics().bytes_sent);
        tokio::time::sleep(UPLOAD_SAMPLE_INTERVAL).await;
        let sent_bytes = network.get_statistics().bytes_sent - start_bytes;
        rates.observe(sent_bytes as f64 / start_time.elapsed().as_secs_f64());
    }
}
