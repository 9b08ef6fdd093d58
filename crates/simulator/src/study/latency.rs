//! Time from a submission to its provable receipt, and the traffic of dissemination.

use dervanta_types::Height;

use super::{FIRST_HEIGHT, Submission, Summary, Testbed};
use crate::{Corruption, Settings, Violation};

/// What 30% of the nodes do from the first measured height on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Minority {
    /// They are down.
    Crashed,
    /// They run these behaviours, which may be none.
    Adversary(Settings),
}

/// Results over the other 70%, which are the entry nodes. Sizes and counts are for one block.
#[derive(Debug, Clone, Copy)]
pub struct LatencyReport {
    /// From a submission until its entry node has a state certificate that covers it.
    pub receipt_time: Summary,
    /// From the round's end to the commit certificate.
    pub commit_time: Summary,
    /// From the commit certificate to the state certificate.
    pub certification_time: Summary,
    /// Mean size of a body.
    pub block_bytes: u64,
    /// Mean size of the dissemination messages that a node receives.
    pub received_bytes: u64,
    /// Their mean number.
    pub message_count: u64,
}

/// Measures `height_count` heights with `validator_count` validators, under a load of
/// `block_megabytes` for each round. Neither `height_count` nor `block_megabytes` may be 0.
pub fn measure_latency(
    seed: u64,
    validator_count: usize,
    height_count: u64,
    block_megabytes: u8,
    minority: &Minority,
) -> Result<LatencyReport, Violation> {
    let mut testbed = Testbed::new(seed, validator_count);
    let faulty_nodes = testbed.sample_faulty_nodes(&[]);
    testbed.block_megabytes = block_megabytes;
    testbed.entry_nodes =
        (0..validator_count).filter(|index| !faulty_nodes.contains(index)).collect();
    // The lanes start after block 1, and their trees form during the next height.
    testbed.run_to_height(FIRST_HEIGHT)?;
    match minority {
        Minority::Crashed => testbed.crash_nodes(&faulty_nodes),
        Minority::Adversary(settings) => faulty_nodes.iter().for_each(|&index| {
            testbed.simulation.corrupt_node(index, Corruption::Adversary(settings.clone()));
        }),
    }
    testbed.submissions.clear();
    testbed.get_recorder().body_traffic.clear();
    let heights = FIRST_HEIGHT + 1..=FIRST_HEIGHT + height_count;
    heights.clone().try_for_each(|height| testbed.run_to_height(height))?;
    let traffic = std::mem::take(&mut testbed.get_recorder().body_traffic);
    let submissions = std::mem::take(&mut testbed.submissions);
    let submissions = testbed.run_until_included(submissions)?;
    testbed.run_to_height(testbed.simulation.get_final_height().0 + 1)?;

    let recorder = std::mem::take(testbed.get_recorder());
    let get_certified_time = |index, height| {
        let mut times =
            recorder.state_certificate_times.range((index, height)..(index + 1, Height(0)));
        times.next().map_or(testbed.simulation.get_time(), |(_, &time)| time)
    };
    let receipt_times =
        (submissions.into_iter()).map(|(Submission { entry_node, time }, height)| {
            get_certified_time(entry_node, height) - time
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
        block_bytes: heights.map(|height| testbed.get_block_bytes(height)).sum::<u64>()
            / height_count,
        received_bytes: traffic.clone().map(|totals| totals.byte_count).sum::<u64>() / sample_count,
        message_count: traffic.map(|totals| totals.message_count).sum::<u64>() / sample_count,
    })
}
