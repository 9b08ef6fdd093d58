//! Rewrites the record of a load while it runs.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use dervanta_load::Session;
use dervanta_storage::write_file_atomically;
use dervanta_types::Height;
use dervanta_types::clock::get_unix_time_ms;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::{FloodCounts, GeneratorSample, LoadRecord, LoadStep};
use crate::timeline::{SAMPLE_INTERVAL, Timeline, convert_to_offset_ms, print_progress};

/// Unit of `ru_maxrss`.
const MAX_RSS_UNIT_BYTES: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };

pub(super) struct LoadRecorder {
    pub session: Session,
    path: PathBuf,
    /// Separate from `record`, so that the load never waits for a write.
    step: Mutex<LoadStep>,
    floods: Mutex<BTreeMap<usize, FloodCounts>>,
    /// Locked during a write, so that an older record never replaces a newer one.
    record: Mutex<LoadRecord>,
}

impl LoadRecorder {
    /// Takes the `record` of a load that has not started.
    pub fn new(session: Session, path: PathBuf, record: LoadRecord) -> Self {
        Self {
            session,
            path,
            step: Mutex::new(record.step),
            floods: Mutex::default(),
            record: Mutex::new(record),
        }
    }

    pub fn set_step(&self, step: LoadStep) {
        *self.step.lock() = step;
    }

    pub fn add_flood_counts(&self, phase_index: usize, counts: FloodCounts) {
        let mut floods = self.floods.lock();
        let total = floods.entry(phase_index).or_default();
        *total = total.add_counts(counts);
    }

    pub fn set_error(&self, error: &anyhow::Error) {
        self.record.lock().error = Some(format!("{error:#}"));
    }

    /// Replaces the file with the current state, and prints one line of progress. It blocks.
    pub fn write_record(&self) -> Result<()> {
        let Session { history, load_records, .. } = &self.session;
        let mut record = self.record.lock();
        record.step = *self.step.lock();
        record.floods = self.floods.lock().clone();
        record.samples.push(sample_process()?);
        record.transactions = load_records.copy_summaries();
        record.blocks = history.get_blocks_after(Height(0));
        record.block_usages = self.session.list_block_usages();
        let checker = history.lock_checker();
        record.checked_answer_count = checker.get_sample_count();
        record.violation_count = checker.get_violation_count();
        record.violations = checker.get_violations().to_vec();
        drop(checker);

        let (step, height, counts) = (record.step, record.blocks.len(), load_records.get_counts());
        print_progress(
            Timeline { start_time: record.start_time }.get_offset_ms(),
            format!("{step:?}, height {height}: {counts}; {} violations", record.violation_count),
        );
        write_file_atomically(&self.path, &record.encode_record(), 0o644)
            .with_context(|| format!("cannot write --output {}", self.path.display()))
    }

    /// Writes the record on a blocking thread. A failure is a warning: a later write may succeed.
    pub async fn checkpoint_record(self: Arc<Self>, timeline: Timeline) {
        if let Ok(Err(error)) = spawn_blocking(move || self.write_record()).await {
            print_progress(timeline.get_offset_ms(), format!("warning: {error:#}"));
        }
    }

    /// Writes the record at each [`SAMPLE_INTERVAL`] and each of `offsets_ms`, until it is dropped.
    pub async fn write_periodically(self: Arc<Self>, timeline: Timeline, offsets_ms: Vec<i64>) {
        let interval_ms = convert_to_offset_ms(SAMPLE_INTERVAL);
        loop {
            let now_ms = timeline.get_offset_ms();
            let periodic_ms = (now_ms.div_euclid(interval_ms) + 1) * interval_ms;
            let future_offsets_ms = offsets_ms.iter().copied().filter(|&offset| offset > now_ms);
            timeline.sleep_until(future_offsets_ms.fold(periodic_ms, i64::min)).await;
            self.clone().checkpoint_record(timeline).await;
        }
    }
}

fn sample_process() -> Result<GeneratorSample> {
    let usage = getrusage(UsageWho::RUSAGE_SELF).context("cannot read the resource usage")?;
    Ok(GeneratorSample {
        time_ms: get_unix_time_ms(),
        cpu_ms: (usage.user_time() + usage.system_time()).num_milliseconds() as u64,
        peak_resident_mib: (usage.max_rss() as u64 * MAX_RSS_UNIT_BYTES) >> 20,
        descriptor_count: std::fs::read_dir("/dev/fd").map_or(0, Iterator::count),
    })
}
