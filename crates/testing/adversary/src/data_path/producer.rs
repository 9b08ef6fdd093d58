//! Faults in how a producer publishes its batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_lanes::Content;
use dervanta_types::{
    Batch, Height, LANE_BATCH_NAMESPACE, LaneBatch, LaneBatchHeader, TermId, ValidatorId,
};

use super::Environment;
use crate::Behaviour;

/// A term and a sequence number.
pub type Position = (TermId, u32);

#[derive(Default)]
pub struct Producer {
    /// Rank 0 of the current view.
    pub first_proposer: Option<ValidatorId>,
    /// The branch that peers with odd IDs get.
    conflicting_batches: BTreeMap<Position, Arc<LaneBatch>>,
    /// Batches that only chosen peers get. A batch is `None` once it has been sent to them.
    withheld_batches: BTreeMap<Position, Option<Arc<LaneBatch>>>,
    /// The final height at the time of the last release.
    release_height: Height,
}

impl Producer {
    /// Takes a verified batch, ahead of any message that carries it.
    pub fn add_batch(&mut self, env: &Environment, batch: &Arc<LaneBatch>) {
        let position @ (term, sequence) = (batch.header.term, batch.header.sequence);
        if !env.is_own_term(term) || self.conflicting_batches.contains_key(&position) {
            return;
        }
        let is_pending = |&(id, sequence): &Position| {
            env.tip.schedule.get_term(id).is_some_and(|term| sequence >= term.final_batch_count)
        };
        self.conflicting_batches.retain(|position, _| is_pending(position));
        self.withheld_batches.retain(|position, _| is_pending(position));
        if env.control.trigger_action(Behaviour::BatchesToProposer)
            || env.control.trigger_action(Behaviour::BatchesToGroup)
        {
            self.withheld_batches.insert(position, Some(batch.clone()));
        } else if env.control.trigger_action(Behaviour::EquivocateBatches) {
            let predecessor = self.conflicting_batches.get(&(term, sequence.wrapping_sub(1)));
            let conflicting_batch = sign_conflicting_batch(env, batch, predecessor);
            self.conflicting_batches.insert(position, conflicting_batch);
        }
    }

    pub fn is_withheld(&self, position: Position) -> bool {
        self.withheld_batches.contains_key(&position)
    }

    /// Removes the `recipients` that must not get the true batch at `position`.
    pub fn filter_recipients(
        &self,
        env: &mut Environment,
        position: Position,
        recipients: &mut Vec<ValidatorId>,
    ) {
        if self.is_withheld(position) {
            recipients.clear();
        } else if let Some(batch) = self.conflicting_batches.get(&position) {
            let odd_peers = recipients.extract_if(.., |peer| peer.0 % 2 == 1).collect();
            env.send_content(odd_peers, Content::Push(batch.clone()));
        }
    }

    /// Sends the withheld batches to rank 0 just before it proposes, or to the group just before
    /// they would be too new to count for completeness.
    pub fn release_batches(&mut self, env: &mut Environment) {
        let is_for_group = env.control.is_enabled(Behaviour::BatchesToGroup);
        if !is_for_group && !env.control.is_enabled(Behaviour::BatchesToProposer) {
            return self.withheld_batches.clear();
        }
        let lead_time = env.get_network_delay() * if is_for_group { 10 } else { 1 } / 3;
        let round_end_ms = env.tip.timestamp_ms + env.tip.parameters.round_interval_ms;
        let wait = env.clock.get_time_until(round_end_ms).saturating_sub(lead_time);
        if self.release_height == env.tip.height
            || !env.clock.has_reached(env.clock.get_time() + wait)
        {
            return;
        }
        self.release_height = env.tip.height;
        let recipients = if is_for_group {
            env.control.get_group_members()
        } else {
            Vec::from_iter(self.first_proposer)
        };
        for batch in self.withheld_batches.values_mut().filter_map(Option::take) {
            env.send_content(recipients.clone(), Content::Push(batch));
        }
    }
}

/// Returns an empty batch at the position of `batch`. Its `check_height` makes it differ.
fn sign_conflicting_batch(
    env: &Environment,
    batch: &LaneBatch,
    predecessor: Option<&Arc<LaneBatch>>,
) -> Arc<LaneBatch> {
    let payload = Batch::default();
    let header = LaneBatchHeader {
        previous_id: predecessor.map_or(batch.header.previous_id, |held| held.header.compute_id()),
        check_height: batch.header.check_height.get_previous().unwrap_or_default(),
        payload: payload.compute_reference(),
        ..batch.header
    };
    let message = header.compute_id().compute_payload(&env.chain_id);
    let signature = env.tip.keys.sign_payload(LANE_BATCH_NAMESPACE, &message);
    Arc::new(LaneBatch { header, signature, payload })
}
