//! How a batch gets from its producer to the roots of each region's tree.
//!
//! A small batch goes to the roots whole. A large one goes as one stripe to each gateway, which
//! passes it to the roots. Either way a long link carries less than an initial congestion window
//! for each batch, so it needs no warming and survives loss.

use std::sync::Arc;

use dervanta_types::{LANE_COUNT, LaneBatch, TermId, ValidatorId};

use super::stripes::{DATA_STRIPE_COUNT, encode_stripes, is_well_formed};
use super::{Delivery, Dissemination, MAX_LOOKAHEAD_COUNT};
use crate::environment::Environment;
use crate::limits::MAX_WHOLE_BATCH_BYTES;
use crate::topology::GATEWAY_COUNT;
use crate::{Content, Stripe};

/// With 30% faulty, 97% of regions have a correct root. The others pull from another region.
const ROOT_COUNT: usize = 3;

/// Each sender skips the gateways that it cannot reach, so a crashed root is replaced at once.
fn filter_reachable(env: &Environment, gateways: &[ValidatorId]) -> Vec<ValidatorId> {
    gateways.iter().copied().filter(|&gateway| env.is_reachable(gateway)).collect()
}

/// Returns the upload for one batch of the local producer's `term`, in stripes.
fn count_produced_stripes(env: &Environment, term: TermId) -> usize {
    let count_stripes = |gateways: &Vec<ValidatorId>| {
        if gets_stripes(env, gateways) {
            return GATEWAY_COUNT;
        }
        let roots = gateways.iter().take(ROOT_COUNT);
        DATA_STRIPE_COUNT * roots.filter(|&&root| root != env.tip.local_id).count()
    };
    env.tip.topology.get_gateways(term.get_tree_index()).values().map(count_stripes).sum()
}

/// Returns how many copies of each batch of `term` the local producer sends.
pub(crate) fn count_produced_copies(env: &Environment, term: TermId) -> usize {
    count_produced_stripes(env, term).div_ceil(DATA_STRIPE_COUNT)
}

/// Returns how many copies of a striped lane the node sends as a producer and as a gateway.
pub(super) fn count_duty_copies(env: &Environment) -> u32 {
    let (topology, local_id) = (&env.tip.topology, env.tip.local_id);
    let produced_count: usize = (env.tip.schedule.get_scheduled_terms().iter())
        .filter(|term| term.producer == local_id && env.tip.height < term.end_height)
        .map(|term| count_produced_stripes(env, term.id))
        .sum();
    let relayed_count: usize = (0..LANE_COUNT as u8)
        .map(|lane| topology.get_regional_gateways(lane, local_id))
        .filter(|gateways| {
            gateways.len() > ROOT_COUNT
                && gateways.len() < topology.get_members().len()
                && gateways.contains(&local_id)
        })
        .map(|gateways| ROOT_COUNT * GATEWAY_COUNT / gateways.len())
        .sum();
    (produced_count + relayed_count).div_ceil(DATA_STRIPE_COUNT) as u32
}

/// Returns whether the region of `gateways` gets the local producer's large batches as stripes.
fn gets_stripes(env: &Environment, gateways: &[ValidatorId]) -> bool {
    gateways.len() > ROOT_COUNT && env.is_remote(gateways[0])
}

impl Dissemination {
    /// Sends a batch of the local producer into every region, and whole to `recipients`.
    pub(super) fn send_to_regions(
        &mut self,
        env: &mut Environment,
        batch: &Arc<LaneBatch>,
        mut recipients: Vec<ValidatorId>,
    ) {
        let (topology, lane) = (env.tip.topology.clone(), batch.header.term.get_tree_index());
        let mut stripes = None;
        for gateways in topology.get_gateways(lane).values() {
            let gateways = filter_reachable(env, gateways);
            if batch.header.get_size_bytes() <= MAX_WHOLE_BATCH_BYTES
                || !gets_stripes(env, &gateways)
            {
                recipients.extend(gateways.into_iter().take(ROOT_COUNT));
                continue;
            }
            let stripes = stripes.get_or_insert_with(|| encode_stripes(env, batch));
            for (stripe, &gateway) in stripes.iter().zip(gateways.iter().cycle()) {
                env.send_message(&[gateway], Vec::new(), Content::Stripe(stripe.clone()));
            }
        }
        recipients.sort_unstable();
        recipients.dedup();
        self.send_message(env, &recipients, Content::Push(batch.clone()));
    }

    /// As a gateway, passes a stripe from its producer to the roots.
    pub(super) fn relay_stripe(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        stripe: Arc<Stripe>,
    ) {
        let is_from_producer =
            self.logs.get(&stripe.term).is_some_and(|log| log.term.producer == peer);
        if !is_from_producer
            || !is_well_formed(&stripe)
            || !self.budget.charge_peer(env, peer, stripe.data.len())
        {
            return;
        }
        let local_id = env.tip.local_id;
        let mut roots = filter_reachable(
            env,
            env.tip.topology.get_regional_gateways(stripe.term.get_tree_index(), local_id),
        );
        roots.truncate(ROOT_COUNT);
        // The parity stripes make up for a gateway that produces a full lane.
        if !self.subscribers.is_upload_exhausted() {
            env.send_message(&roots, Vec::new(), Content::RelayedStripe(stripe.clone()));
        }
        if roots.contains(&local_id) {
            self.collect_stripe(env, local_id, stripe);
        }
    }

    /// As a root, takes a stripe from a gateway.
    pub(super) fn collect_stripe(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        stripe: Arc<Stripe>,
    ) {
        let Some(log) = self.logs.get(&stripe.term) else { return };
        let producer = log.term.producer;
        let gateways =
            env.tip.topology.get_regional_gateways(stripe.term.get_tree_index(), env.tip.local_id);
        if gateways.contains(&peer)
            && log.needs_sequence(env, stripe.sequence)
            && stripe.sequence - log.get_announced_count() < MAX_LOOKAHEAD_COUNT
            && is_well_formed(&stripe)
            && self.budget.charge_peer(env, peer, 0)
            && let Some(batch) = self.stripes.add_stripe(env, producer, stripe)
        {
            self.handle_batch(env, producer, Arc::new(batch), Delivery::Push);
        }
    }
}
