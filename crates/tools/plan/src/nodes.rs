//! The seeded choice of the nodes to which a step applies.

use dervanta_crypto::hash_parts;
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_devnet::configuration::Configuration;
use dervanta_types::compute_quorum;
use serde::{Deserialize, Serialize};

/// Absorbs floating-point error in a product that is mathematically an integer.
pub(crate) const ROUNDING_MARGIN: f64 = 1e-6;

/// Node indices.
pub type Nodes = Vec<usize>;

/// A set of nodes, for a network of any size. A fraction of the genesis validators is rounded down.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selector {
    /// The first nodes of the fault order, without the archives.
    Fraction(f64),
    /// The nodes of that order between two fractions.
    Range([f64; 2]),
    /// The genesis validators in these regions.
    Regions(Vec<u8>),
    /// The nodes with these indices.
    Indices(Nodes),
    /// Every genesis validator.
    All,
    /// The archive nodes.
    Archives,
    /// Up to 30% of the nodes, without which every group still has its threshold.
    Minority,
    /// The nodes outside the minority.
    Majority,
    /// The fewest nodes without which there is no quorum.
    BlockingSet,
    /// The nodes of the current iteration of a rolling phase.
    Slice,
    /// The first node of a set.
    First(Box<Selector>),
    /// The first half of a set, rounded up.
    FirstHalf(Box<Selector>),
    /// The rest of that set.
    SecondHalf(Box<Selector>),
    /// The last node of the first half, if that half is the larger.
    Middle(Box<Selector>),
}

impl Selector {
    /// Returns the selector of which this one takes a part, or else this one.
    pub(crate) fn get_base(&self) -> &Self {
        match self {
            Self::First(set) | Self::FirstHalf(set) | Self::SecondHalf(set) | Self::Middle(set) => {
                set.get_base()
            }
            _ => self,
        }
    }
}

/// Returns the number of faulty nodes that the guarantees allow: 30%, rounded down.
pub fn count_tolerated_nodes(node_count: usize) -> usize {
    node_count * 3 / 10
}

/// Resolves selectors in one network. Every machine derives the same sets from the seed.
#[derive(Debug, Clone)]
pub struct NodeSets {
    seed: u64,
    /// The nodes other than the archives, in the order in which faults take them.
    fault_order: Nodes,
    minority: Nodes,
    majority: Nodes,
    /// The region of each node, or empty.
    regions: Vec<u8>,
    slice_index: usize,
}

impl NodeSets {
    /// `groups` holds the members and the threshold of each group. Archive nodes come last, because
    /// the history checker reads blocks from them.
    pub fn new(node_count: usize, groups: &[(Nodes, usize)], seed: u64) -> Self {
        let fault_order = shuffle_nodes("fault", seed, node_count);
        let archives = (0..ARCHIVE_NODE_COUNT.min(node_count)).rev();
        // A small group can lose its threshold to 30% of the network, which pauses a correct chain.
        let (mut minority, mut majority) = (Nodes::new(), Nodes::new());
        for candidate in fault_order.iter().copied().chain(archives) {
            let keeps_threshold = |(members, threshold): &(Nodes, usize)| {
                let is_remaining =
                    |member: &&usize| **member != candidate && !minority.contains(member);
                members.iter().filter(is_remaining).count() >= *threshold
            };
            let is_faulty = minority.len() < count_tolerated_nodes(node_count)
                && groups.iter().all(keeps_threshold);
            if is_faulty { &mut minority } else { &mut majority }.push(candidate);
        }
        Self { seed, fault_order, minority, majority, regions: Vec::new(), slice_index: 0 }
    }

    /// Gives the nodes their regions in `configuration`.
    #[must_use]
    pub fn with_regions(self, configuration: &Configuration) -> Self {
        let regions = (0..self.count_nodes()).map_while(|index| configuration.get_region(index));
        Self { regions: regions.collect(), ..self }
    }

    /// Returns the number of genesis validators.
    pub fn count_nodes(&self) -> usize {
        self.minority.len() + self.majority.len()
    }

    /// Returns the number of iterations of a rolling phase, each of the minority's size.
    pub fn count_slices(&self) -> usize {
        self.count_nodes().div_ceil(self.minority.len().max(1))
    }

    /// Makes [`Selector::Slice`] the slice with `slice_index`.
    pub fn select_slice(&mut self, slice_index: usize) {
        self.slice_index = slice_index;
    }

    /// Returns the nodes of `selector`.
    pub fn select_nodes(&self, selector: &Selector) -> Nodes {
        let select_part = |set, get_bounds: &dyn Fn(usize) -> [usize; 2]| {
            let nodes = self.select_nodes(set);
            let [start, end] = get_bounds(nodes.len());
            nodes.into_iter().take(end).skip(start).collect()
        };
        match selector {
            Selector::Fraction(fraction) => self.take_range(&self.fault_order, [0.0, *fraction]),
            Selector::Range(range) => self.take_range(&self.fault_order, *range),
            Selector::Regions(regions) => (0..self.regions.len())
                .filter(|&index| regions.contains(&self.regions[index]))
                .collect(),
            Selector::Indices(indices) => indices.clone(),
            Selector::All => [&self.minority[..], &self.majority].concat(),
            Selector::Archives => (0..ARCHIVE_NODE_COUNT.min(self.count_nodes())).collect(),
            Selector::Minority => self.minority.clone(),
            Selector::Majority => self.majority.clone(),
            Selector::BlockingSet => {
                select_part(&Selector::All, &|count| [0, count - compute_quorum(count) + 1])
            }
            Selector::Slice => {
                let length = self.minority.len().max(1);
                select_part(&Selector::All, &|_| {
                    [0, 1].map(|offset| (self.slice_index + offset) * length)
                })
            }
            Selector::First(set) => select_part(set, &|_| [0, 1]),
            Selector::FirstHalf(set) => select_part(set, &|count| [0, count.div_ceil(2)]),
            Selector::SecondHalf(set) => select_part(set, &|count| [count.div_ceil(2), count]),
            Selector::Middle(set) => select_part(set, &|count| [count / 2, count.div_ceil(2)]),
        }
    }

    /// Like [`Self::select_nodes`], but a fraction is independent of the crashed and lying nodes.
    pub(crate) fn select_side(&self, selector: &Selector) -> Nodes {
        match selector {
            Selector::Fraction(fraction) => {
                self.take_range(&self.shuffle_nodes("partition"), [0.0, *fraction])
            }
            _ => self.select_nodes(selector),
        }
    }

    pub(crate) fn shuffle_nodes(&self, purpose: &str) -> Nodes {
        shuffle_nodes(purpose, self.seed, self.count_nodes())
    }

    fn take_range(&self, order: &[usize], fractions: [f64; 2]) -> Nodes {
        let [start, end] = fractions.map(|fraction| scale_count(self.count_nodes(), fraction));
        order.iter().copied().take(end).skip(start).collect()
    }
}

/// Returns `fraction * count`, rounded down.
pub(crate) fn scale_count(count: usize, fraction: f64) -> usize {
    (fraction * count as f64 + ROUNDING_MARGIN) as usize
}

/// Returns the genesis validators that are not archive nodes, in a seeded order.
fn shuffle_nodes(purpose: &str, seed: u64, node_count: usize) -> Nodes {
    let mut nodes: Vec<_> = (ARCHIVE_NODE_COUNT..node_count).collect();
    nodes.sort_by_cached_key(|&node| {
        let parts = [purpose.as_bytes(), &seed.to_be_bytes(), &(node as u64).to_be_bytes()];
        hash_parts("dervanta/testnet-plan", &parts).0
    });
    nodes
}

#[cfg(test)]
mod tests {
    use super::Selector::*;
    use super::*;

    #[test]
    fn slices_and_halves_cover_every_node_once() {
        for node_count in 4..=30 {
            let mut sets = NodeSets::new(node_count, &[], 1);
            let expected = sets.select_nodes(&All);
            let [first, second, middle] =
                [FirstHalf, SecondHalf, Middle].map(|part| sets.select_nodes(&part(All.into())));
            assert_eq!(first[second.len()..], middle);
            assert_eq!([first, second].concat(), expected);
            let slices = (0..sets.count_slices()).flat_map(|slice_index| {
                sets.select_slice(slice_index);
                sets.select_nodes(&Slice)
            });
            assert_eq!(slices.collect::<Nodes>(), expected);
        }
    }

    #[test]
    fn minority_leaves_quorum_and_blocking_set_does_not() {
        for node_count in 4..=100 {
            let sets = NodeSets::new(node_count, &[], 1);
            let quorum = compute_quorum(node_count);
            assert!(
                !sets.select_nodes(&Minority).is_empty()
                    && sets.select_nodes(&Majority).len() >= quorum
            );
            assert_eq!(node_count - sets.select_nodes(&BlockingSet).len(), quorum - 1);
            assert!(
                sets.select_nodes(&BlockingSet).iter().all(|&index| index >= ARCHIVE_NODE_COUNT)
            );
        }
    }

    #[test]
    fn minority_leaves_every_group_its_threshold() {
        let groups = [(vec![2, 3, 4, 5], 3), (vec![6, 7, 8, 9], 4)];
        for seed in 0..20 {
            let mut minority = NodeSets::new(10, &groups, seed).select_nodes(&Minority);
            minority.sort_unstable();
            assert!(matches!(minority[..], [0, 1, 2..=5]), "{minority:?}");
        }
    }
}
