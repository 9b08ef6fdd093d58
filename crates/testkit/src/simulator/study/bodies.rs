//! Time and traffic of the dissemination of bodies.

use std::collections::BTreeSet;

use dervanta_consensus::Message;
use dervanta_types::Height;

use super::{FIRST_HEIGHT, Summary, Testbed};
use crate::simulator::{MessageClass, Violation};

/// What 30% of the nodes do. The first proposer of each height is correct.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BodyFault {
    /// Every node is correct.
    None,
    /// They are down.
    Crash,
    /// They fetch batches, and neither announce nor send any.
    DropAll,
    /// They fetch and announce batches, and send none.
    AnnounceOnly,
}

/// Results over all correct nodes other than the proposer. Sizes and counts are for one block.
#[derive(Debug, Clone, Copy)]
pub struct BodyReport {
    /// Mean size of a body.
    pub block_bytes: u64,
    /// From the block's timestamp until a node has the proposal and has verified every batch, or
    /// has the commit certificate if it never does.
    pub body_time: Summary,
    /// From the block's timestamp to the commit certificate.
    pub commit_time: Summary,
    /// Mean size of the body messages that a node receives.
    pub received_bytes: u64,
    /// Their mean number.
    pub message_count: u64,
}

/// Measures `height_count` heights with `validator_count` validators, under a load of
/// `block_megabytes` for each round. Neither `height_count` nor `block_megabytes` may be 0.
pub fn measure_bodies(
    seed: u64,
    validator_count: usize,
    height_count: u64,
    block_megabytes: u8,
    fault: BodyFault,
) -> Result<BodyReport, Violation> {
    let mut testbed = Testbed::new(seed, validator_count);
    let heights = FIRST_HEIGHT..FIRST_HEIGHT + height_count;
    let proposers: Vec<_> =
        (1..heights.end).map(|height| testbed.get_first_proposer(height)).collect();
    let faulty_nodes =
        if fault == BodyFault::None { Vec::new() } else { testbed.sample_faulty_nodes(&proposers) };
    if fault == BodyFault::Crash {
        testbed.crash_nodes(&faulty_nodes);
    }
    let faulty_nodes = BTreeSet::from_iter(faulty_nodes);
    let correct_nodes: Vec<_> =
        (0..validator_count).filter(|index| !faulty_nodes.contains(index)).collect();
    testbed.simulation.set_filter(move |envelope| {
        !faulty_nodes.contains(&envelope.sender)
            || MessageClass::from_message(envelope.message) != MessageClass::Body
            || matches!(envelope.message, Message::BatchRequest(_) | Message::HeaderRequest(_))
            || (fault == BodyFault::AnnounceOnly
                && matches!(envelope.message, Message::BatchAnnouncement(..)))
    });
    testbed.block_megabytes = block_megabytes;
    testbed.entry_nodes = correct_nodes.clone();
    testbed.run_to_height(FIRST_HEIGHT - 1)?;
    testbed.get_recorder().body_traffic.clear();
    heights.clone().try_for_each(|height| testbed.run_to_height(height))?;

    let recorder = std::mem::take(testbed.get_recorder());
    let (mut body_times, mut commit_times) = (Vec::new(), Vec::new());
    for height in heights.clone() {
        let header = testbed.get_block(height).block.header;
        let (block_id, block_time) = (header.compute_id(), testbed.get_block_time(height));
        for &index in correct_nodes.iter().filter(|&&index| index != header.proposer.to_index()) {
            let commit_time = recorder.commit_times[&(Height(height), index)];
            let part_times = (header.batches.iter())
                .map(|batch| recorder.verification_times.get(&(index, batch.id)))
                .chain([recorder.proposal_times.get(&(index, block_id))]);
            let body_time = part_times.map(|time| *time.unwrap_or(&commit_time)).max();
            body_times.extend(body_time.map(|time| time - block_time));
            commit_times.push(commit_time - block_time);
        }
    }
    let traffic = correct_nodes.iter().filter_map(|index| recorder.body_traffic.get(index));
    let sample_count = correct_nodes.len() as u64 * height_count;
    Ok(BodyReport {
        block_bytes: heights.map(|height| testbed.get_block_bytes(height)).sum::<u64>()
            / height_count,
        body_time: Summary::new(body_times),
        commit_time: Summary::new(commit_times),
        received_bytes: traffic.clone().map(|totals| totals.byte_count).sum::<u64>() / sample_count,
        message_count: traffic.map(|totals| totals.message_count).sum::<u64>() / sample_count,
    })
}
