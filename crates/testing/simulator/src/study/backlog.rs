//! How a backlog of transactions drains, and what that costs new transactions and the proposers.

use std::time::Duration;

use rayon::prelude::*;

use super::{FIRST_HEIGHT, Submission, Summary, Testbed};
use crate::{Behaviour, Fault, LinkQuality, Violation};

const PAUSE_DURATION: Duration = Duration::from_secs(35);
const LONG_PAUSE_DURATION: Duration = Duration::from_secs(150);
const RUSH_DURATION: Duration = Duration::from_secs(60);
/// About 12,000 transactions a second.
const RUSH_MEGABYTES: u8 = 5;
const SLOW_HOST_MAX_DELAY: Duration = Duration::from_millis(600);
/// Transactions are new if they are submitted within this time after the cause has ended.
const NEW_LOAD_DURATION: Duration = Duration::from_secs(30);

/// What causes the backlog. The load before and after it is 1 MB for each round.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BacklogCause {
    /// The network is cut in half for 35 s.
    Pause,
    /// The same for 150 s.
    LongPause,
    /// A pause, while 30% of the nodes equivocate at every height.
    PauseAndLiars,
    /// A pause, while each host takes up to 600 ms to verify or to store something.
    PauseAndSlowHosts,
    /// 5 MB for each round, for 60 s.
    Rush,
}

/// Results over all seeds. A latency runs from the submission to the entry node's commit certificate.
#[derive(Debug, Clone, Copy)]
pub struct BacklogReport {
    /// Latency of the transactions that were submitted while the cause lasted.
    pub backlog_latency: Summary,
    /// Latency of those from the next 30 s.
    pub new_latency: Summary,
    /// From the end of the cause until the last transaction of the backlog is final.
    pub drain_time: Summary,
    /// Mean size of the blocks before that transaction's.
    pub block_bytes: u64,
}

#[derive(Default)]
struct Samples {
    backlog_latencies: Vec<Duration>,
    new_latencies: Vec<Duration>,
    drain_times: Vec<Duration>,
    block_sizes: Vec<u64>,
}

impl Samples {
    fn merge_with(mut self, other: Self) -> Self {
        self.backlog_latencies.extend(other.backlog_latencies);
        self.new_latencies.extend(other.new_latencies);
        self.drain_times.extend(other.drain_times);
        self.block_sizes.extend(other.block_sizes);
        self
    }
}

/// Measures one backlog for each of `seeds`.
pub fn measure_backlog(
    seeds: std::ops::Range<u64>,
    validator_count: usize,
    cause: BacklogCause,
) -> Result<BacklogReport, Violation> {
    let runs = seeds.into_par_iter().map(|seed| drain_backlog(seed, validator_count, cause));
    let samples = runs.try_reduce(Samples::default, |left, right| Ok(left.merge_with(right)))?;
    let block_count = samples.block_sizes.len().max(1) as u64;
    Ok(BacklogReport {
        backlog_latency: Summary::new(samples.backlog_latencies),
        new_latency: Summary::new(samples.new_latencies),
        drain_time: Summary::new(samples.drain_times),
        block_bytes: samples.block_sizes.iter().sum::<u64>() / block_count,
    })
}

fn drain_backlog(
    seed: u64,
    validator_count: usize,
    cause: BacklogCause,
) -> Result<Samples, Violation> {
    let mut testbed = Testbed::new(seed, validator_count);
    let has_liars = cause == BacklogCause::PauseAndLiars;
    let liars = if has_liars { testbed.sample_faulty_nodes(&[]) } else { Vec::new() };
    for &index in &liars {
        testbed
            .simulation
            .corrupt_node(index, [Behaviour::SignEverything, Behaviour::Equivocate].into());
    }
    testbed.entry_nodes = (0..validator_count).filter(|index| !liars.contains(index)).collect();
    testbed.run_to_height(FIRST_HEIGHT)?;
    testbed.submissions.clear();

    create_backlog(&mut testbed, cause)?;
    let end_time = testbed.simulation.get_time();
    let end_height = testbed.simulation.get_final_height();
    testbed.run_for(NEW_LOAD_DURATION)?;
    let submissions = std::mem::take(&mut testbed.submissions);

    let mut samples = Samples::default();
    let (mut last_height, mut last_time) = (end_height, end_time);
    for (Submission { entry_node, time }, height) in testbed.run_until_included(submissions)? {
        let commit_time = testbed.get_recorder().commit_times[&(height, entry_node)];
        if time < end_time {
            samples.backlog_latencies.push(commit_time - time);
            (last_height, last_time) = (height, commit_time.max(last_time));
        } else {
            samples.new_latencies.push(commit_time - time);
        }
    }
    samples.drain_times.push(last_time - end_time);
    let heights = end_height.0 + 1..last_height.0;
    samples.block_sizes.extend(heights.map(|height| testbed.get_block_bytes(height)));
    Ok(samples)
}

fn create_backlog(testbed: &mut Testbed, cause: BacklogCause) -> Result<(), Violation> {
    if cause == BacklogCause::Rush {
        let normal_megabytes = std::mem::replace(&mut testbed.block_megabytes, RUSH_MEGABYTES);
        testbed.run_for(RUSH_DURATION)?;
        testbed.block_megabytes = normal_megabytes;
        return Ok(());
    }
    let isolated_nodes = (0..testbed.simulation.nodes.len() / 2).collect();
    testbed.simulation.apply_fault(Fault::Partition { isolated_nodes, is_one_way: false });
    let is_long = cause == BacklogCause::LongPause;
    testbed.run_for(if is_long { LONG_PAUSE_DURATION } else { PAUSE_DURATION })?;
    testbed.simulation.apply_fault(Fault::HealNetwork);
    let quality = LinkQuality::create_synchronous(Duration::ZERO);
    testbed.simulation.apply_fault(Fault::SetLinkQuality(quality));
    if cause == BacklogCause::PauseAndSlowHosts {
        testbed.simulation.apply_fault(Fault::SetHostDelay(SLOW_HOST_MAX_DELAY));
    }
    Ok(())
}
