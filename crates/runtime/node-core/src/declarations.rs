//! Chooses the region and the capacity that the node declares.

use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::Chain;
use dervanta_context::find_local_id;
use dervanta_membership::Identity;
use dervanta_overlay::{BYTES_PER_MBIT, RegionChoice, RegionContext, RegionFinder};
use dervanta_types::api::AccessStatus;
use dervanta_types::{Capacity, Declaration, Region, ValidatorId, ValidatorOperation};
use tracing::info;

use crate::interface::{Host, Output};

pub(crate) struct Declarer {
    identity: Arc<Identity>,
    configured_region: Option<Region>,
    /// It exists while the node is in the validator set, and has no configured region.
    finder: Option<RegionFinder>,
    /// What the chain held at the last poll.
    declaration: Option<Declaration>,
}

impl Declarer {
    pub fn new(identity: Arc<Identity>, configured_region: Option<Region>) -> Self {
        Self { identity, configured_region, finder: None, declaration: None }
    }

    pub fn handle_round_trip(&mut self, peer: ValidatorId, round_trip: Option<Duration>) {
        if let Some(finder) = &mut self.finder {
            finder.handle_round_trip(peer, round_trip);
        }
    }

    /// Requests the round trips that the choice of a region needs.
    pub fn poll_finder(&mut self, chain: &Chain, host: &dyn Host) {
        let state = chain.head.read_state();
        let membership = &state.membership;
        let local_id = find_local_id(membership, &self.identity);
        let validators = membership.get_validator_set(membership.get_height().get_next());
        if self.configured_region.is_some() || !validators.contains(&local_id) {
            self.finder = None;
        } else if let Some(is_dialable) = host.is_dialable().filter(|_| chain.head.is_synced()) {
            let context = RegionContext {
                parameters: membership.get_parameters(),
                validators,
                get_declaration: &|id| membership.get_declaration(id).unwrap_or_default(),
                is_dialable,
            };
            let finder =
                self.finder.get_or_insert_with(|| RegionFinder::new(state.chain_id, local_id));
            for peer in finder.poll_requests(chain.head.get_clock().get_monotonic_time(), &context)
            {
                host.post_output(Output::MeasureRoundTrip(peer));
            }
        }
    }

    /// Publishes the node's access status, and logs a declaration that the chain has executed.
    pub fn publish_status(&mut self, chain: &Chain, host: &dyn Host) {
        let membership = &chain.head.read_state().membership;
        let declaration = membership.get_declaration(find_local_id(membership, &self.identity));
        let previous = std::mem::replace(&mut self.declaration, declaration);
        if let Some(Declaration { region, capacity, .. }) = declaration
            && previous.is_some_and(|previous| Some(previous) != declaration)
        {
            let (region, capacity) = (region.0, capacity.0);
            info!(
                event = "declaration_changed",
                region, capacity, "the chain holds a new declaration"
            );
        }
        chain.diagnosis.set_access_status(AccessStatus {
            region: declaration.map(|declaration| declaration.region),
            capacity: declaration.map(|declaration| declaration.capacity),
            uplink_mbit_per_second: Some(get_uplink_mbit_per_second(host)),
            dialable: host.is_dialable(),
        });
    }

    /// Returns the declarations that the node would make. The chain may hold them already.
    pub fn list_operations(&self, host: &dyn Host) -> [Option<ValidatorOperation>; 2] {
        let choice = (self.configured_region.map(RegionChoice::Join))
            .or_else(|| self.finder.as_ref()?.get_choice());
        let region = choice.map(|choice| match choice {
            RegionChoice::Join(region) => ValidatorOperation::SetRegion(region),
            RegionChoice::Start => ValidatorOperation::StartRegion,
        });
        let declared = self.declaration.unwrap_or_default().capacity;
        let capacity = match host.is_dialable() {
            Some(false) => Some(Capacity(0)),
            // After a restart, the default rate would undo the declaration of a slow uplink.
            Some(true) if host.is_uplink_measured() || declared == Capacity(0) => {
                Some(choose_capacity(declared, get_uplink_mbit_per_second(host)))
            }
            _ => None,
        };
        let capacity = capacity.filter(|&capacity| capacity != declared);
        [region, capacity.map(ValidatorOperation::SetCapacity)]
    }
}

fn get_uplink_mbit_per_second(host: &dyn Host) -> u32 {
    u32::try_from(host.get_uplink_bytes_per_second() / BYTES_PER_MBIT).unwrap_or(u32::MAX)
}

/// Keeps a `declared` capacity below the full one while `mbit_per_second` is within a quarter of it.
fn choose_capacity(declared: Capacity, mbit_per_second: u32) -> Capacity {
    let measured = Capacity(mbit_per_second.min(Capacity::FULL.0.into()) as u8);
    let is_similar = measured.max(declared) < Capacity::FULL
        && measured.0.abs_diff(declared.0) <= declared.0 / 4;
    if is_similar { declared } else { measured }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn declares_a_capacity_again_only_after_a_large_change() {
        for (declared, mbit_per_second, expected) in
            [(50, 900, 50), (50, 45, 45), (24, 20, 24), (24, 10, 10), (45, 100, 50), (0, 2, 2)]
        {
            assert_eq!(choose_capacity(Capacity(declared), mbit_per_second), Capacity(expected));
        }
    }
}
