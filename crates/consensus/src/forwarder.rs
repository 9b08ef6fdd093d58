//! The entry node: holds submitted transactions and forwards them to the live proposer.
//!
//! There are no acknowledgements. A transaction that does not appear in the proposer's stream is
//! sent again on another path, and all are sent again to each new proposer, as fast as a
//! [`ForwardWindow`] permits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{
    BatchReference, Entry, Height, MAX_BATCH_BYTES, TransactionId, ValidatorId, ValidatorOperation,
    View,
};

use crate::bodies::Bodies;
use crate::environment::Environment;
use crate::forward_window::{BacklogEntry, ForwardWindow, ROUNDING_SCALE};
use crate::{Grid, Message, Stream, ValidatorSet};

/// Two relays suffice on the grid; the third takes a detour around faulty ones.
pub(crate) const MAX_RELAY_COUNT: u8 = 3;
const MAX_ATTEMPTS_PER_PROPOSER: u8 = 3;

struct HeldEntry {
    entry: Entry,
    /// The order of submission, or 0 for a validator transaction.
    sequence: u64,
    hold_time: Duration,
    hold_height: Height,
    attempt_count: u8,
    is_streamed: bool,
}

/// The proposer whose stream is open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Target {
    pub height: Height,
    pub view: View,
    pub proposer: ValidatorId,
}

/// The host bounds the number of held entries, since it must refuse the client.
#[derive(Default)]
pub(crate) struct Forwarder {
    entries: BTreeMap<TransactionId, HeldEntry>,
    next_sequence: u64,
    target: Option<Target>,
    window: ForwardWindow,
    unsent_ids: VecDeque<TransactionId>,
    /// IDs with the time at which they are sent again, ascending by time.
    sent_ids: VecDeque<(Duration, Vec<TransactionId>)>,
    scanned_batches: BTreeSet<BatchReference>,
    next_send_time: Duration,
}

impl Forwarder {
    pub fn hold_entry(&mut self, id: TransactionId, entry: Entry, height: Height, now: Duration) {
        if self.entries.contains_key(&id) {
            return;
        }
        self.next_sequence += 1;
        // A validator transaction overtakes the backlog.
        let sequence = if matches!(entry, Entry::Validator(_)) { 0 } else { self.next_sequence };
        match (self.target, sequence) {
            (None, _) => {}
            (Some(_), 0) => self.unsent_ids.push_front(id),
            (Some(_), _) => self.unsent_ids.push_back(id),
        }
        self.entries.insert(
            id,
            HeldEntry {
                entry,
                sequence,
                hold_time: now,
                hold_height: height,
                attempt_count: 0,
                is_streamed: false,
            },
        );
    }

    pub fn remove_entries(&mut self, ids: &[TransactionId]) {
        if !self.entries.is_empty() {
            ids.iter().for_each(|id| _ = self.entries.remove(id));
        }
    }

    /// Drops the entries that are final, and those that cannot execute at `height` or later.
    pub fn start_height(&mut self, height: Height, included_ids: &[TransactionId]) {
        self.remove_entries(included_ids);
        self.entries.retain(|_, held| {
            !is_renewed_each_height(&held.entry) && held.entry.get_expiry() >= height
        });
        self.target = None;
    }

    /// Sends what is due to `target`, whose latest update is `stream`.
    pub fn forward_entries(
        &mut self,
        env: &mut Environment,
        validators: &ValidatorSet,
        target: Target,
        stream: &Stream,
        bodies: &Bodies,
    ) {
        if self.target != Some(target) {
            self.set_target(env, target);
        }
        self.window.observe_stream(stream, env.parameters.max_block_bytes as usize);
        self.unsent_ids.extend(self.window.release_ids());
        for reference in &stream.batches {
            if let Some(ids) = bodies.get_valid_ids(reference)
                && self.scanned_batches.insert(*reference)
            {
                for id in ids {
                    self.entries.entry(*id).and_modify(|held| held.is_streamed = true);
                }
            }
        }
        while !self.window.is_saturated()
            && let Some((_, ids)) =
                self.sent_ids.pop_front_if(|(deadline, _)| env.clock.has_reached(*deadline))
        {
            self.unsent_ids.extend(ids);
        }
        while !self.unsent_ids.is_empty() && env.clock.has_reached(self.next_send_time) {
            self.send_entries(env, validators, target.proposer);
        }
    }

    fn set_target(&mut self, env: &mut Environment, target: Target) {
        self.target = Some(target);
        self.sent_ids.clear();
        self.scanned_batches.clear();
        let mut order = Vec::with_capacity(self.entries.len());
        for (&id, held) in &mut self.entries {
            (held.attempt_count, held.is_streamed) = (0, false);
            order.push((held.sequence, id));
        }
        order.sort_unstable();
        let (validator_order, account_order) =
            order.split_at(order.partition_point(|&(sequence, _)| sequence == 0));
        self.unsent_ids = validator_order.iter().map(|&(_, id)| id).collect();
        let create_entry = |&(_, id): &(u64, TransactionId)| {
            let HeldEntry { hold_time, hold_height, .. } = self.entries[&id];
            BacklogEntry { id, age: env.clock.get_time() - hold_time, hold_height }
        };
        let backlog: Vec<_> = account_order.iter().map(create_entry).collect();
        let rounding = env.sampler.sample_below(ROUNDING_SCALE);
        self.window.withhold_backlog(&backlog, target.height, env.timing.round_interval, rounding);
    }

    fn send_entries(
        &mut self,
        env: &mut Environment,
        validators: &ValidatorSet,
        target: ValidatorId,
    ) {
        let (mut ids, mut entries, mut size_bytes, mut is_retry) = (vec![], vec![], 0, false);
        while size_bytes < MAX_BATCH_BYTES
            && let Some(id) = self.unsent_ids.pop_front()
        {
            let Some(held) = self.entries.get_mut(&id) else { continue };
            if !held.is_streamed && held.attempt_count < MAX_ATTEMPTS_PER_PROPOSER {
                is_retry |= held.attempt_count > 0;
                held.attempt_count += 1;
                size_bytes += get_encoded_size(&held.entry);
                ids.push(id);
                entries.push(held.entry.clone());
            }
        }
        if entries.is_empty() {
            return;
        }
        self.next_send_time = env.clock.get_time() + env.timing.forward_interval;
        self.sent_ids.push_back((env.clock.schedule_after(env.timing.retry_interval), ids));
        let next_hop = if is_retry && target != env.local_id && !env.is_connected(target) {
            env.sample_neighbours(1, &[])
        } else {
            choose_next_hop(env, validators, target)
        };
        let message = Message::Forward { target, relay_count: MAX_RELAY_COUNT, entries };
        env.send_message(&next_hop, message);
    }
}

/// Heartbeats and evidence are signed anew at each height, for as long as they are needed.
fn is_renewed_each_height(entry: &Entry) -> bool {
    let Entry::Validator(transaction) = entry else { return false };
    matches!(
        transaction.body.operation,
        ValidatorOperation::Heartbeat { .. } | ValidatorOperation::SubmitEvidence(_)
    )
}

/// Returns the peer, if any, through which a message reaches `target`: the target itself, a cell
/// that shares a line with both nodes, or else any neighbour.
pub(crate) fn choose_next_hop(
    env: &mut Environment,
    validators: &ValidatorSet,
    target: ValidatorId,
) -> Vec<ValidatorId> {
    if target == env.local_id || env.is_connected(target) {
        return vec![target];
    }
    let ids = validators.get_ids();
    let grid = Grid::new(ids.len());
    let positions = validators.get_position(env.local_id).zip(validators.get_position(target));
    let corners: Vec<_> = (positions.into_iter())
        .flat_map(|(local, remote)| [(local, remote), (remote, local)])
        .filter_map(|(first, second)| {
            grid.get_position(grid.get_row(first), grid.get_column(second))
        })
        .map(|position| ids[position])
        .filter(|&corner| env.is_connected(corner))
        .collect();
    if corners.is_empty() { env.sample_neighbours(1, &[]) } else { env.sample_peers(&corners, 1) }
}
