//! The standing links of the data path, as a function of the validator set and its regions.
//!
//! Every choice is a hash of a position in the set. The beacon assigns positions after a
//! validator's keys are final, so nobody chooses its neighbours, and a join or exit moves few links.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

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

/// What follows from the members alone, and thus lasts for an epoch.
#[derive(Debug)]
struct Layout {
    members: Vec<(ValidatorId, Region)>,
    positions: HashMap<ValidatorId, usize>,
    /// For each lane, the members of each region in the order in which they become gateways.
    gateway_rankings: [BTreeMap<Region, Vec<ValidatorId>>; LANE_COUNT],
}

impl Layout {
    fn new(members: Vec<(ValidatorId, Region)>) -> Self {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for (position, &(_, region)) in members.iter().enumerate() {
            regions.entry(region).or_default().push(position);
        }
        let gateway_rankings = std::array::from_fn(|lane| {
            let salt = RING_COUNT + lane as u64;
            BTreeMap::from_iter(regions.iter_mut().map(|(&region, positions)| {
                positions.sort_by_cached_key(|&position| hash_position(position, salt));
                (region, positions.iter().map(|&position| members[position].0).collect())
            }))
        });
        let positions = members.iter().map(|&(id, _)| id).zip(0..).collect();
        Self { members, positions, gateway_rankings }
    }
}

/// Returns the first of `ranking`: the capable ones, then the live ones, and then any others.
fn select_gateways(ranking: &[ValidatorId], candidates: &RoleCandidates) -> Vec<ValidatorId> {
    let get_class =
        |id| usize::from(!candidates.is_capable(id)) + usize::from(!candidates.is_live(id));
    let iter_class = |class| ranking.iter().copied().filter(move |&id| get_class(id) == class);
    (0..3).flat_map(iter_class).take(GATEWAY_COUNT).collect()
}

/// A validator set with its declared regions.
#[derive(Debug)]
pub struct Topology {
    layout: Arc<Layout>,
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
        Self::from_layout(Arc::new(Layout::new(members)), candidates)
    }

    /// Returns the topology of the same members with `candidates`, without a pass over them.
    pub fn replace_candidates(&self, candidates: RoleCandidates) -> Self {
        Self::from_layout(self.layout.clone(), candidates)
    }

    fn from_layout(layout: Arc<Layout>, candidates: RoleCandidates) -> Self {
        let gateways = layout.gateway_rankings.each_ref().map(|rankings| {
            let select = |(&region, ids): (_, &Vec<_>)| (region, select_gateways(ids, &candidates));
            rankings.iter().map(select).collect()
        });
        Self { layout, candidates, gateways }
    }

    /// Returns the argument of [`Self::new`].
    pub fn get_members(&self) -> &[(ValidatorId, Region)] {
        &self.layout.members
    }

    /// Returns the candidates for gateways and for the inner nodes of trees.
    pub fn get_candidates(&self) -> &RoleCandidates {
        &self.candidates
    }

    /// Returns the region of `id`, or `None` if it is not in the set.
    pub fn get_region(&self, id: ValidatorId) -> Option<Region> {
        Some(self.layout.members[*self.layout.positions.get(&id)?].1)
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
        let Some(&own_position) = self.layout.positions.get(&id) else { return peers };
        let own_region = self.layout.members[own_position].1;
        for ring in 0..RING_COUNT {
            let own_key = hash_position(own_position, ring);
            let distances = (self.layout.members.iter().enumerate())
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
        let grid = Grid::new(self.layout.members.len());
        self.layout.positions.get(&id).zip(self.layout.positions.get(&peer)).is_some_and(
            |(&first, &second)| {
                grid.get_row(first) == grid.get_row(second)
                    || grid.get_column(first) == grid.get_column(second)
            },
        )
    }

    /// Returns the validators that share a grid line with both `source` and `target`: up to two.
    pub fn list_relays(&self, source: ValidatorId, target: ValidatorId) -> Vec<ValidatorId> {
        let (Some(&from), Some(&to)) =
            (self.layout.positions.get(&source), self.layout.positions.get(&target))
        else {
            return Vec::new();
        };
        let grid = Grid::new(self.layout.members.len());
        [(from, to), (to, from)]
            .into_iter()
            .filter_map(|(row, column)| {
                grid.get_position(grid.get_row(row), grid.get_column(column))
            })
            .filter(|&position| position != from && position != to)
            .map(|position| self.layout.members[position].0)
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
        let topology =
            Topology::with_candidates(create_topology(144).get_members().to_vec(), candidates);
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
