//! How a batch gets from its producer to the roots of each region's tree.
//!
//! A small batch goes to the roots whole. A large one goes as one stripe to each gateway, which
//! passes it to the roots. Either way a long link carries less than an initial congestion window
//! for each batch, so it needs no warming and survives loss.

use std::sync::Arc;

use dervanta_types::{LaneBatch, ValidatorId};

use super::stripes::{encode_stripes, is_well_formed};
use super::{Delivery, Dissemination, MAX_LOOKAHEAD_COUNT};
use crate::environment::Environment;
use crate::{Content, Stripe};

/// With 30% faulty, 97% of regions have a correct root. The others pull from another region.
const ROOT_COUNT: usize = 3;
/// Largest batch that crosses between regions whole: seven packets.
const MAX_WHOLE_BATCH_BYTES: u32 = 10_000;

/// Each sender skips the gateways that it cannot reach, so a crashed root is replaced at once.
fn filter_reachable(env: &Environment, gateways: &[ValidatorId]) -> Vec<ValidatorId> {
    gateways.iter().copied().filter(|&gateway| env.is_reachable(gateway)).collect()
}

impl Dissemination {
    /// Sends a batch of the local producer into every region, and whole to `recipients`.
    pub(super) fn send_to_regions(
        &mut self,
        env: &mut Environment,
        batch: &Arc<LaneBatch>,
        mut recipients: Vec<ValidatorId>,
    ) {
        let (topology, lane) = (env.tip.topology.clone(), batch.header.term.lane);
        let mut stripes = None;
        for gateways in topology.get_gateways(lane).values() {
            let gateways = filter_reachable(env, gateways);
            if batch.header.get_size_bytes() <= MAX_WHOLE_BATCH_BYTES
                || gateways.len() <= ROOT_COUNT
                || !env.is_remote(gateways[0])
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
            env.tip.topology.get_regional_gateways(stripe.term.lane, local_id),
        );
        roots.truncate(ROOT_COUNT);
        env.send_message(&roots, Vec::new(), Content::RelayedStripe(stripe.clone()));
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
        let gateways = env.tip.topology.get_regional_gateways(stripe.term.lane, env.tip.local_id);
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
