//! How often a view has two notarizations, and in which view and how soon a height is final.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_types::{BlockId, Height, View};
use rayon::prelude::*;

use super::{FIRST_HEIGHT, Summary, Testbed};
use crate::network::sample_delay;
use crate::{Fault, Violation};

/// Heights in one simulation. Each has a new seed, and so new faulty nodes.
const RUN_HEIGHT_COUNT: u64 = 10;
/// A broadcast of two hops then takes 300 ms on average on one path.
const SLOW_HOP_MAX_DELAY: Duration = Duration::from_millis(300);
/// Members sign rank 1 half a second after the round's end, and a better rank after another half.
const MIN_PAUSE: Duration = Duration::from_millis(100);
const PAUSE_RANGE: Duration = Duration::from_millis(1000);
const PAUSE_LEAD_TIME: Duration = Duration::from_millis(50);

/// The conditions of a finality study.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scenario {
    /// Every node is correct.
    Healthy,
    /// 30% of the nodes are down, proposers included.
    Crashed,
    /// Each hop takes up to 300 ms. Rank 0 is suspended just before it seals its block, and
    /// resumes around the time at which rank 1 proposes.
    Race,
    /// A race while 30% of the nodes, none of them at rank 0, are down.
    RaceAndCrashed,
}

/// Results over all heights. Times run from the round's end to the last node's commit certificate.
#[derive(Debug, Clone, Copy)]
pub struct FinalityReport {
    /// Measured heights.
    pub height_count: usize,
    /// Mean size of a final body.
    pub block_bytes: u64,
    /// Heights at which two blocks got notarization shares in view 0.
    pub contested_count: usize,
    /// Heights with two notarizations in view 0.
    pub double_count: usize,
    /// Heights that are final in view 0.
    pub first_view_count: usize,
    /// Time to finality with one notarization.
    pub single_time: Summary,
    /// Time to finality with two.
    pub double_time: Summary,
}

struct Outcome {
    block_bytes: u64,
    is_contested: bool,
    is_double: bool,
    view: View,
    finality_time: Duration,
}

/// Measures ten heights of 1 MB blocks for each of `seeds`, which must not be empty.
pub fn measure_finality(
    seeds: std::ops::Range<u64>,
    validator_count: usize,
    scenario: Scenario,
) -> Result<FinalityReport, Violation> {
    let runs = seeds.into_par_iter().map(|seed| run_heights(seed, validator_count, scenario));
    let outcomes: Vec<_> = runs.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect();
    let summarize_times = |is_double| {
        let matching = outcomes.iter().filter(|outcome| outcome.is_double == is_double);
        Summary::new(matching.map(|outcome| outcome.finality_time).collect())
    };
    let total_bytes: u64 = outcomes.iter().map(|outcome| outcome.block_bytes).sum();
    Ok(FinalityReport {
        height_count: outcomes.len(),
        block_bytes: total_bytes / outcomes.len() as u64,
        contested_count: outcomes.iter().filter(|outcome| outcome.is_contested).count(),
        double_count: outcomes.iter().filter(|outcome| outcome.is_double).count(),
        first_view_count: outcomes.iter().filter(|outcome| outcome.view == View(0)).count(),
        single_time: summarize_times(false),
        double_time: summarize_times(true),
    })
}

fn run_heights(
    seed: u64,
    validator_count: usize,
    scenario: Scenario,
) -> Result<Vec<Outcome>, Violation> {
    let mut testbed = Testbed::new(seed, validator_count);
    let heights = FIRST_HEIGHT..FIRST_HEIGHT + RUN_HEIGHT_COUNT;
    let mut racing_nodes = Vec::new();
    if matches!(scenario, Scenario::Race | Scenario::RaceAndCrashed) {
        testbed.simulation.link_model.has_regions = false;
        testbed.simulation.network.quality.max_delay = SLOW_HOP_MAX_DELAY;
        racing_nodes.extend(heights.clone().map(|height| testbed.get_first_proposer(height)));
    }
    if matches!(scenario, Scenario::Crashed | Scenario::RaceAndCrashed) {
        let crashed_nodes = testbed.sample_faulty_nodes(&racing_nodes);
        testbed.crash_nodes(&crashed_nodes);
    }
    let is_running = |index: &usize| testbed.simulation.get_replica(*index).is_some();
    testbed.entry_nodes = (0..validator_count).filter(is_running).collect();
    testbed.run_to_height(FIRST_HEIGHT - 1)?;
    for height in heights.clone() {
        if !racing_nodes.is_empty() {
            suspend_first_proposer(&mut testbed, height)?;
        }
        testbed.run_to_height(height)?;
    }
    let recorder = std::mem::take(testbed.get_recorder());
    let evaluate_height = |height| {
        let has_two = |blocks: &BTreeMap<_, BTreeSet<BlockId>>| {
            blocks.get(&(Height(height), View(0))).is_some_and(|ids| ids.len() > 1)
        };
        let commit_times =
            recorder.commit_times.range((Height(height), 0)..(Height(height + 1), 0));
        let commit_time = commit_times.map(|(_, &time)| time).max().unwrap_or_default();
        Outcome {
            block_bytes: testbed.get_block_bytes(height),
            is_contested: has_two(&recorder.signed_blocks),
            is_double: has_two(&recorder.notarized_blocks),
            view: testbed.get_block(height).certificate.vote.view,
            finality_time: commit_time - testbed.get_round_end(height),
        }
    };
    Ok(heights.map(evaluate_height).collect())
}

fn suspend_first_proposer(testbed: &mut Testbed, height: u64) -> Result<(), Violation> {
    let pause_time = testbed.get_round_end(height) - PAUSE_LEAD_TIME;
    testbed.run_until(|simulation| simulation.get_time() >= pause_time)?;
    let duration = MIN_PAUSE + sample_delay(PAUSE_RANGE, &mut testbed.simulation.random);
    let proposer = testbed.get_first_proposer(height);
    testbed.simulation.apply_fault(Fault::Pause(proposer, duration));
    Ok(())
}
