//! The standing links of the data path, as a function of the validator set and its regions.
//!
//! Every choice is a hash of a position in the set. The beacon assigns positions after a
//! validator's keys are final, so nobody chooses its neighbours, and a join or exit moves few links.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use dervanta_overlay::Grid;
use dervanta_types::{LANE_COUNT, Region, RoleCandidates, ValidatorId};

/// Number of validators through which a lane enters a region. Each gets one stripe of a batch.
pub(crate) const GATEWAY_COUNT: usize = 10;

/// Each ring gives a node two mesh links.
const REGIONAL_RING_COUNT: u64 = 8;
const GLOBAL_RING_COUNT: u64 = 4;
const RING_COUNT: u64 = REGIONAL_RING_COUNT + GLOBAL_RING_COUNT;

/// Returns the sort key of `position` in the ordering `salt`: the SplitMix64 output function.
fn hash_position(position: usize, salt: u64) -> u64 {
    let mut value =
        (salt << 32 | position as u64).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// A validator set with its declared regions.
#[derive(Debug)]
pub struct Topology {
    members: Vec<(ValidatorId, Region)>,
    positions: HashMap<ValidatorId, usize>,
    candidates: RoleCandidates,
    gateways: [BTreeMap<Region, Vec<ValidatorId>>; LANE_COUNT],
}

impl Topology {
    /// `members` are in position order, and all are capable.
    pub fn new(members: Vec<(ValidatorId, Region)>) -> Self {
        Self::with_candidates(members, RoleCandidates::default())
    }

    /// A region's gateways are capable if it has enough such `members`, and otherwise live.
    pub fn with_candidates(
        members: Vec<(ValidatorId, Region)>,
        candidates: RoleCandidates,
    ) -> Self {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for (position, &(id, region)) in members.iter().enumerate() {
            let class = (!candidates.is_capable(id), !candidates.is_live(id));
            regions.entry(region).or_default().push((class, position));
        }
        let gateways = std::array::from_fn(|lane| {
            let get_key =
                |&(class, position): &_| (class, hash_position(position, RING_COUNT + lane as u64));
            BTreeMap::from_iter(regions.iter_mut().map(|(&region, entries)| {
                let count = entries.len().min(GATEWAY_COUNT);
                entries.select_nth_unstable_by_key(count - 1, get_key);
                entries[..count].sort_unstable_by_key(get_key);
                (
                    region,
                    entries[..count].iter().map(|&(_, position)| members[position].0).collect(),
                )
            }))
        });
        let positions = members.iter().map(|&(id, _)| id).zip(0..).collect();
        Self { members, positions, candidates, gateways }
    }

    /// Returns the argument of [`Self::new`].
    pub fn get_members(&self) -> &[(ValidatorId, Region)] {
        &self.members
    }

    /// Returns the candidates for gateways and for the inner nodes of trees.
    pub fn get_candidates(&self) -> &RoleCandidates {
        &self.candidates
    }

    /// Returns the region of `id`, or `None` if it is not in the set.
    pub fn get_region(&self, id: ValidatorId) -> Option<Region> {
        Some(self.members[*self.positions.get(&id)?].1)
    }

    /// Returns, for each region, the validators through which `lane` enters it, in order.
    pub fn get_gateways(&self, lane: u8) -> &BTreeMap<Region, Vec<ValidatorId>> {
        &self.gateways[usize::from(lane) % LANE_COUNT]
    }

    /// Returns the gateways of `lane` in the region of `id`.
    pub fn get_regional_gateways(&self, lane: u8, id: ValidatorId) -> &[ValidatorId] {
        self.get_region(id).map_or(&[], |region| &self.get_gateways(lane)[&region])
    }

    /// Returns the peers with which `id` exchanges batches. The relation is symmetric.
    pub fn list_mesh_peers(&self, id: ValidatorId) -> BTreeSet<ValidatorId> {
        let mut peers = BTreeSet::new();
        let Some(&own_position) = self.positions.get(&id) else { return peers };
        let own_region = self.members[own_position].1;
        for ring in 0..RING_COUNT {
            let own_key = hash_position(own_position, ring);
            let distances = (self.members.iter().enumerate())
                .filter(|&(position, &(_, region))| {
                    position != own_position
                        && (ring >= REGIONAL_RING_COUNT || region == own_region)
                })
                .map(|(index, &(peer, _))| {
                    (hash_position(index, ring).wrapping_sub(own_key), peer)
                });
            let nearest = [distances.clone().min(), distances.max()];
            peers.extend(nearest.into_iter().flatten().map(|(_, peer)| peer));
        }
        peers
    }

    /// Returns whether `id` and `peer` are in the same row or column of the grid.
    pub(crate) fn shares_grid_line(&self, id: ValidatorId, peer: ValidatorId) -> bool {
        let grid = Grid::new(self.members.len());
        self.positions.get(&id).zip(self.positions.get(&peer)).is_some_and(|(&first, &second)| {
            grid.get_row(first) == grid.get_row(second)
                || grid.get_column(first) == grid.get_column(second)
        })
    }

    /// Returns the validators that share a grid line with both `source` and `target`: up to two.
    pub fn list_relays(&self, source: ValidatorId, target: ValidatorId) -> Vec<ValidatorId> {
        let (Some(&from), Some(&to)) = (self.positions.get(&source), self.positions.get(&target))
        else {
            return Vec::new();
        };
        let grid = Grid::new(self.members.len());
        [(from, to), (to, from)]
            .into_iter()
            .filter_map(|(row, column)| {
                grid.get_position(grid.get_row(row), grid.get_column(column))
            })
            .filter(|&position| position != from && position != to)
            .map(|position| self.members[position].0)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_topology(validator_count: u32) -> Topology {
        let members = (0..validator_count).map(|id| (ValidatorId(id), Region((id % 8) as u8)));
        Topology::new(members.collect())
    }

    #[test]
    fn gateways_are_capable_and_otherwise_live() {
        // Each region has 6 absent, 6 incapable and 6 capable validators.
        let [absent_ids, incapable_ids] = [0..48, 48..96].map(|ids| ids.map(ValidatorId).collect());
        let candidates = RoleCandidates::new(absent_ids, incapable_ids);
        let topology = Topology::with_candidates(create_topology(144).members, candidates);
        for gateways in topology.gateways.iter().flat_map(BTreeMap::values) {
            let classes = Vec::from_iter(gateways.iter().map(|id| id.0 / 48));
            assert_eq!(classes, [2, 2, 2, 2, 2, 2, 1, 1, 1, 1]);
        }
    }

    #[test]
    fn links_are_symmetric_and_a_join_moves_few() {
        let (topology, next_topology) = (create_topology(400), create_topology(401));
        let mut changed_count = 0;
        for id in (0..400).map(ValidatorId) {
            let peers = topology.list_mesh_peers(id);
            assert!((16..=24).contains(&peers.len()), "{id} has {} peers", peers.len());
            assert!(peers.iter().all(|&peer| topology.list_mesh_peers(peer).contains(&id)));
            changed_count += usize::from(peers != next_topology.list_mesh_peers(id));
        }
        assert!((1..=24).contains(&changed_count), "{changed_count} meshes changed");
    }
}
