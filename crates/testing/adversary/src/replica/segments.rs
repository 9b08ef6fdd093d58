//! Shortens the lane segments of a proposal.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{LaneBatch, LaneBatchId, LaneSchedule, LaneSegment, TermId};

use super::environment::Environment;

/// What a faulty proposer knows about a verified batch.
pub struct BatchRecord {
    pub verification_time: Duration,
    pub has_censored_entry: bool,
    id: LaneBatchId,
    weight: u32,
}

/// The batches that are not final, by term and sequence number.
#[derive(Default)]
pub struct BatchHistory(BTreeMap<(TermId, u32), BatchRecord>);

impl BatchHistory {
    pub fn add_batch(&mut self, env: &Environment, id: LaneBatchId, batch: &LaneBatch) {
        self.0.entry((batch.header.term, batch.header.sequence)).or_insert(BatchRecord {
            verification_time: env.clock.get_time(),
            has_censored_entry: env
                .control
                .is_any_censored(&Vec::from_iter(batch.payload.iter_entries())),
            id,
            weight: batch.header.get_weight(),
        });
    }

    pub fn prune_batches(&mut self, schedule: &LaneSchedule) {
        self.0.retain(|&(id, sequence), _| {
            schedule.get_term(id).is_some_and(|term| sequence >= term.final_batch_count)
        });
    }

    /// Ends each of `segments` before its first batch that fails `is_kept`.
    pub fn truncate_segments(
        &self,
        segments: &mut Vec<LaneSegment>,
        is_kept: impl Fn(&BatchRecord) -> bool,
    ) {
        segments.retain_mut(|segment| {
            let keys =
                (segment.term, segment.first_sequence)..(segment.term, segment.get_end_sequence());
            (segment.batch_count, segment.weight) = (0, 0);
            for (_, record) in self.0.range(keys).take_while(|(_, record)| is_kept(record)) {
                segment.batch_count += 1;
                segment.weight += record.weight;
                segment.tip_id = record.id;
            }
            segment.batch_count > 0
        });
    }
}
