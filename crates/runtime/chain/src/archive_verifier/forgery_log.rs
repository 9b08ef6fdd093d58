//! The log event with the evidence of a forgery in a final block.

use dervanta_state::State;
use dervanta_types::{Block, TermId, ValidatorId};

/// Logs an entry of `block`, whose parent produced `parent`. `batch_index` counts the lane batches and
/// then the proposer's.
pub(super) fn log_forgery(parent: &State, block: &Block, (batch_index, entry_index): (usize, u32)) {
    let (header, lane_batch) = (&block.header, block.lane_batches.get(batch_index));
    let (payload, producer) = match lane_batch {
        Some(batch) => (&batch.payload, find_producer(parent, batch.header.term)),
        None => (&*block.batches[batch_index - block.lane_batches.len()], Some(header.proposer)),
    };
    tracing::error!(
        event = "forgery_finalized",
        height = header.height.0,
        block_id = %header.compute_id(),
        lane = lane_batch.map(|batch| batch.header.term.lane),
        term_start_height = lane_batch.map(|batch| batch.header.term.start_height.0),
        sequence = lane_batch.map(|batch| batch.header.sequence),
        producer = producer.map(|id| id.0),
        entry_index,
        transaction_id = %payload.get_entry_ids(&parent.chain_id)[entry_index as usize],
        "a final block holds a forged entry"
    );
}

/// A standby term is not in the state before a block has named it.
fn find_producer(parent: &State, term: TermId) -> Option<ValidatorId> {
    let mut schedule = parent.membership.get_lane_schedule().clone();
    schedule.add_standby_term(parent.get_parameters(), parent.tip.height, term);
    Some(schedule.get_term(term)?.producer)
}
