//! Time from a submission to its provable receipt, and the traffic of dissemination.

use std::time::Duration;

use dervanta_types::Height;
use rand::SeedableRng;
use rand::seq::index;

use super::{Attacker, FAULTY_PERCENT, FIRST_HEIGHT, Submission, Summary, Target, Testbed};
use crate::cpu_model::CpuModel;
use crate::{Corruption, Random, Settings, SimulationConfig, Violation};

/// Time for the lanes to start and for their trees to form.
const WARM_UP_DURATION: Duration = Duration::from_secs(8);
const MAX_VICTIM_COUNT: usize = 100;

/// What 30% of the nodes do from the first measured height on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Minority {
    /// They are down.
    Crashed,
    /// They have been down for so long that they get no rank and collect nothing.
    Absent,
    /// They run these behaviours, which may be none.
    Adversary(Settings),
    /// An attacker pauses up to that many of these, and at most 100, each 2 s after it is known.
    Chosen(Vec<Target>),
    /// Half of them censor, and an attacker pauses as many of the correct producers.
    ChosenProducersAndCensors,
}

/// Results over the other 70%, which are the entry nodes. Sizes and counts are for one block.
#[derive(Debug, Clone, Copy)]
pub struct LatencyReport {
    /// From a submission until its entry node has a state certificate that covers it.
    pub receipt_time: Summary,
    /// From the round's end to the commit certificate. With the round interval, this is also the
    /// longest time that a batch waits for finality at a correct proposer.
    pub commit_time: Summary,
    /// From the commit certificate to the state certificate.
    pub certification_time: Summary,
    /// Blocks of the whole run that became final after view 0.
    pub late_block_count: u64,
    /// Mean size of a body.
    pub block_bytes: u64,
    /// Mean size of the dissemination messages that a node receives.
    pub received_bytes: u64,
    /// Their mean number.
    pub message_count: u64,
    /// Mean number of messages that a replica receives.
    pub consensus_message_count: f64,
    /// Mean time that a node spends on BLS signatures, if the study charges CPU time.
    pub signature_time: Duration,
}

/// The inputs of one measurement. Clients submit 100 transactions a second.
#[derive(Debug, Clone, Copy)]
pub struct LatencyStudy {
    /// Source of every key and delay.
    pub seed: u64,
    /// Number of validators.
    pub validator_count: usize,
    /// Number of measured heights, at least 1.
    pub height_count: u64,
    /// The chain's round interval.
    pub round_interval: Duration,
    /// Padding of each transaction. 2,000 gives the bytes of about 3,000 transactions a second.
    pub padding_bytes: usize,
    /// Whether the whole minority declares region 0.
    pub has_false_regions: bool,
    /// Whether BLS operations and messages take CPU time.
    pub charges_cpu_time: bool,
}

impl LatencyStudy {
    /// Runs the study with `minority`.
    pub fn measure_latency(&self, minority: &Minority) -> Result<LatencyReport, Violation> {
        let Self { seed, validator_count, height_count, round_interval, padding_bytes, .. } = *self;
        let mut config = SimulationConfig::new(seed, validator_count);
        config.parameters.round_interval_ms = round_interval.as_millis() as u64;
        let faulty_count = validator_count * FAULTY_PERCENT / 100;
        let faulty_nodes =
            index::sample(&mut Random::seed_from_u64(!seed), validator_count, faulty_count)
                .into_vec();
        config.false_region_nodes.extend(faulty_nodes.iter().filter(|_| self.has_false_regions));
        let mut testbed = Testbed::from_config(&config);
        testbed.simulation.workload.item_name_bytes = Some(padding_bytes);
        testbed.entry_nodes =
            (0..validator_count).filter(|index| !faulty_nodes.contains(index)).collect();
        testbed.run_to_height(FIRST_HEIGHT)?;
        testbed.run_until(|simulation| simulation.get_time() >= WARM_UP_DURATION)?;
        if *minority == Minority::Absent {
            // No node has the context of that height yet.
            let height = testbed.simulation.get_final_height().0 + 2;
            testbed.simulation.get_membership().mark_absent(Height(height), &faulty_nodes);
            testbed.crash_nodes(&faulty_nodes);
            testbed.run_for(WARM_UP_DURATION)?;
        }
        if self.charges_cpu_time {
            testbed.simulation.cpu_model = CpuModel::new(validator_count, None);
        }
        let start_height = testbed.simulation.get_final_height().0;
        match minority {
            Minority::Absent => {}
            Minority::Crashed => testbed.crash_nodes(&faulty_nodes),
            Minority::Adversary(settings) => faulty_nodes.iter().for_each(|&index| {
                testbed.simulation.corrupt_node(index, Corruption::Adversary(settings.clone()));
            }),
            Minority::Chosen(targets) => {
                let victim_count = faulty_count.min(MAX_VICTIM_COUNT);
                testbed.attacker = Some(Attacker::new(targets.clone(), victim_count, Vec::new()));
            }
            Minority::ChosenProducersAndCensors => {
                let censor_count = faulty_count / 2;
                let censors = faulty_nodes[..censor_count].to_vec();
                for &index in &censors {
                    let settings = "censor".parse().expect("censor is a behaviour");
                    testbed.simulation.corrupt_node(index, Corruption::Adversary(settings));
                }
                let victim_count = (faulty_count - censor_count).min(MAX_VICTIM_COUNT);
                testbed.attacker =
                    Some(Attacker::new(vec![Target::Producers], victim_count, censors));
            }
        }
        testbed.submissions.clear();
        testbed.get_recorder().body_traffic.clear();
        testbed.get_recorder().consensus_message_counts.clear();
        let heights = start_height + 1..=start_height + height_count;
        heights.clone().try_for_each(|height| testbed.run_to_height(height))?;
        let traffic = std::mem::take(&mut testbed.get_recorder().body_traffic);
        let message_counts = std::mem::take(&mut testbed.get_recorder().consensus_message_counts);
        let message_count: u64 =
            testbed.entry_nodes.iter().filter_map(|index| message_counts.get(index)).sum();
        let signature_time: Duration = testbed
            .entry_nodes
            .iter()
            .map(|&index| testbed.simulation.cpu_model.take_signature_time(index))
            .sum();
        let submissions = std::mem::take(&mut testbed.submissions);
        let submissions = testbed.run_until_included(submissions)?;
        let has_attacker = testbed.attacker.is_some();
        // The state of the last block is certified under the attack too.
        if has_attacker {
            testbed.run_to_height(testbed.simulation.get_final_height().0 + 1)?;
        }
        if let Some(mut attacker) = testbed.attacker.take() {
            attacker.replace_victims(&mut testbed.simulation, Default::default());
        }
        testbed.run_to_height(testbed.simulation.get_final_height().0 + 1)?;

        let recorder = std::mem::take(testbed.get_recorder());
        let get_certified_time = |index, height| {
            let mut times =
                recorder.state_certificate_times.range((index, height)..(index + 1, Height(0)));
            times.next().map_or(testbed.simulation.get_time(), |(_, &time)| time)
        };
        let receipt_times =
            (submissions.into_iter()).map(|(Submission { entry_node, time }, height)| {
                // A client whose node may be paused polls five.
                let indices = entry_node..entry_node + if has_attacker { 5 } else { 1 };
                let times =
                    indices.map(|index| get_certified_time(index % validator_count, height));
                times.fold(Duration::MAX, Duration::min) - time
            });
        let (mut commit_times, mut certification_times) = (Vec::new(), Vec::new());
        for height in heights.clone().map(Height) {
            for &index in &testbed.entry_nodes {
                let commit_time = recorder.commit_times[&(height, index)];
                commit_times.push(commit_time.saturating_sub(testbed.get_round_end(height.0)));
                certification_times.push(get_certified_time(index, height) - commit_time);
            }
        }
        let traffic = testbed.entry_nodes.iter().filter_map(|index| traffic.get(index));
        let sample_count = testbed.entry_nodes.len() as u64 * height_count;
        Ok(LatencyReport {
            receipt_time: Summary::new(receipt_times.collect()),
            commit_time: Summary::new(commit_times),
            certification_time: Summary::new(certification_times),
            late_block_count: testbed.simulation.get_statistics().late_block_count,
            block_bytes: heights.map(|height| testbed.get_block_bytes(height)).sum::<u64>()
                / height_count,
            received_bytes: traffic.clone().map(|totals| totals.byte_count).sum::<u64>()
                / sample_count,
            message_count: traffic.map(|totals| totals.message_count).sum::<u64>() / sample_count,
            consensus_message_count: message_count as f64 / sample_count as f64,
            signature_time: signature_time / sample_count as u32,
        })
    }
}
