//! Keeps the links to the collectors open, so that no share or aggregate waits for a dial.

use std::time::Duration;

use dervanta_types::Height;

use super::Replica;

/// Below the time after which the transport closes an idle connection.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// The links of an epoch are renewed from this long before its start.
const LOOKAHEAD_MS: u64 = 15_000;

impl Replica {
    pub(super) fn maintain_collector_links(&mut self) {
        let (env, round) = (&mut self.env, &self.round);
        if !round.is_live
            || self.link_retry.poll_attempt(&mut env.clock, RENEWAL_INTERVAL).is_none()
        {
            return;
        }
        let later_height =
            Height(round.height.0 + LOOKAHEAD_MS.div_ceil(env.parameters.round_interval_ms));
        let [epoch, later_epoch] =
            [round.height, later_height].map(|height| env.compute_epoch_seed(height));
        let (validators, groups) =
            (round.context.validators.get_ids(), &round.context.active_groups);
        let mut peers = epoch.list_collector_links(env.local_id, validators, groups);
        if later_epoch != epoch {
            let validators = &self.overlay.next_validators;
            peers.extend(later_epoch.list_collector_links(env.local_id, validators, groups));
        }
        env.prepare_links(&Vec::from_iter(peers));
    }
}
