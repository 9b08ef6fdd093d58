//! Keeps the links to the collectors open, so that no share or aggregate waits for a dial.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Replica;
use crate::HeightContext;
use crate::roles::{EpochSeed, Population, select_share_collectors};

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
        let epoch_length = env.parameters.epoch_length;
        let remaining_height_count = epoch_length - round.height.0 % epoch_length;
        let [epoch, later_epoch] = EpochSeed::list_seeds(&env.chain_id, &round.context);
        let HeightContext { validators, active_groups, role_candidates: candidates, .. } =
            &round.context;
        let own_groups = active_groups.iter().filter(|group| group.members.contains(&env.local_id));
        let mut peers = BTreeSet::new();
        for group in own_groups {
            let collectors =
                select_share_collectors(group, &env.parameters, validators, candidates);
            if collectors.contains(&env.local_id) {
                group.keys.request_share_keys();
            }
            peers.extend(collectors);
        }
        let population = Population { ids: validators.get_ids(), candidates };
        peers.extend(epoch.list_collector_links(env.local_id, population));
        if remaining_height_count <= LOOKAHEAD_MS.div_ceil(env.parameters.round_interval_ms) {
            let population = Population { ids: &self.overlay.next_validators, candidates };
            peers.extend(later_epoch.list_collector_links(env.local_id, population));
        }
        env.prepare_links(&Vec::from_iter(peers));
    }
}
