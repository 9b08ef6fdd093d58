//! Open-loop reads of a draw's result, as its players make them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use dervanta_client::{Client, VerifiedPrizes};
use dervanta_devnet::DevnetManifest;
use dervanta_history::{History, Source, ViolationKind};
use dervanta_types::{AccountId, Draw, DrawId, DrawStatus};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::runtime::Builder;
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::endpoint_list::EndpointList;
use super::{LatencyPercentiles, Session};

/// A read that has no verified answer this long after its scheduled time has failed.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Further reads wait, and the wait counts toward their latency.
const MAX_CONCURRENT_READ_COUNT: usize = 2048;
const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The share of the reads that are for a winner, so that both results are checked.
const WINNER_SHARE: f64 = 0.1;

/// The reads of one or more generators.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRecord {
    /// Number of scheduled reads.
    pub offered: u64,
    /// The number of verified answers for each latency in milliseconds.
    pub latency_counts: BTreeMap<u32, u64>,
}

/// The totals of [`ReadRecord`]s.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct ReadFigures {
    /// Number of scheduled reads.
    pub offered: u64,
    /// Number of verified answers.
    pub verified: u64,
    /// Time from the scheduled time to the verified answer.
    pub latency_ms: LatencyPercentiles,
}

impl ReadFigures {
    /// Returns `None` without a record.
    pub fn summarize_records<'a>(
        records: impl IntoIterator<Item = &'a ReadRecord>,
    ) -> Option<Self> {
        let (mut offered, mut times_ms) = (None, Vec::new());
        for record in records {
            *offered.get_or_insert(0) += record.offered;
            for (&latency_ms, &count) in &record.latency_counts {
                times_ms.extend(std::iter::repeat_n(latency_ms, count as usize));
            }
        }
        let (offered, verified): (u64, _) = (offered?, times_ms.len() as u64);
        let latency_ms = LatencyPercentiles::rank_times(times_ms, offered as usize);
        Some(Self { offered, verified, latency_ms })
    }
}

impl fmt::Display for ReadFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, verified, latency_ms } = self;
        write!(formatter, "{offered} offered, {verified} verified; {latency_ms}")
    }
}

impl Session {
    /// Offers `rate` reads a second for `duration`, from the time at which the replay has a settled
    /// draw. They concern the largest such draw. An answer that differs from the replay is a violation.
    pub async fn offer_reads(&self, rate: u32, duration: Duration) -> anyhow::Result<ReadRecord> {
        let readers = Readers { history: self.history.clone(), manifest: self.manifest.clone() };
        let (stop, end_time) = (CancellationToken::new(), Instant::now() + duration);
        let _stop_guard = stop.clone().drop_guard();
        // On the senders' runtime, each step of a send would queue behind thousands of reads.
        let task = spawn_blocking(move || {
            let runtime =
                Builder::new_multi_thread().thread_name("readers").enable_all().build()?;
            let reads = stop.run_until_cancelled(readers.send_reads(rate, end_time));
            runtime.block_on(reads).context("the reads were cancelled")?
        });
        task.await?
    }
}

/// Players who share no connection, thread or knowledge of nodes with the senders.
struct Readers {
    history: Arc<History>,
    manifest: DevnetManifest,
}

impl Readers {
    async fn send_reads(&self, rate: u32, end_time: Instant) -> anyhow::Result<ReadRecord> {
        let mut record = ReadRecord::default();
        let client = Client::connect(self.manifest.create_client_config()).await?;
        let endpoint_list = EndpointList::start_updates(&client, self.manifest.list_api_urls());
        let (draw_id, draw) = loop {
            match self.find_largest_draw() {
                Some(entry) => break entry,
                None if Instant::now() >= end_time => return Ok(record),
                None => sleep(SETTLEMENT_POLL_INTERVAL).await,
            }
        };
        let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READ_COUNT));
        record.offered = ((end_time - start_time).as_secs_f64() * f64::from(rate)) as u64;
        let mut add_answer = |latency_ms: Option<u32>| {
            latency_ms
                .inspect(|&latency_ms| *record.latency_counts.entry(latency_ms).or_default() += 1);
        };
        for index in 0..record.offered {
            let send_time = start_time + Duration::from_secs(index) / rate;
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            } else if send_time.elapsed() > READ_TIMEOUT {
                continue;
            }
            let permit = permits.clone().acquire_owned().await?;
            let expected = VerifiedPrizes::from_record(draw_id, &draw, self.sample_reader(&draw));
            let (client, history) = (endpoint_list.get_client(), self.history.clone());
            tasks.spawn(async move {
                let read = client.get_prizes(draw_id, expected.account);
                let answer = timeout_at(send_time + READ_TIMEOUT, read).await.ok()?.ok()?;
                drop(permit);
                if answer != expected {
                    let detail = format!("the result is {answer:?}; expected {expected:?}");
                    history.lock_checker().report_violation(
                        Source::Client,
                        ViolationKind::RecordMismatch,
                        detail,
                    );
                }
                Some(send_time.elapsed().as_micros().div_ceil(1000) as u32)
            });
            while let Some(result) = tasks.try_join_next() {
                add_answer(result?);
            }
        }
        tasks.join_all().await.into_iter().for_each(add_answer);
        Ok(record)
    }

    fn find_largest_draw(&self) -> Option<(DrawId, Draw)> {
        let model = self.history.read_model();
        (model.iter_finished_draws())
            .filter(|(_, draw)| matches!(draw.status, DrawStatus::Settled { .. }))
            .max_by_key(|(_, draw)| draw.purchase_count)
            .map(|(id, draw)| (id, draw.clone()))
    }

    fn sample_reader(&self, draw: &Draw) -> AccountId {
        if let DrawStatus::Settled { winners, .. } = &draw.status
            && rand::random_bool(WINNER_SHARE)
            && let Some(winner) = winners.choose(&mut rand::rng())
        {
            return winner.account;
        }
        AccountId(rand::random_range(0..self.manifest.account_count))
    }
}
