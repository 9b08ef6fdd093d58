//! The seeded choice of the nodes that a schedule makes faulty.

use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_types::compute_quorum;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::step::Nodes;

/// Returns the number of faulty nodes that the guarantees allow: 30%, rounded down.
pub(super) fn count_tolerated_nodes(node_count: usize) -> usize {
    node_count * 3 / 10
}

/// An order of the nodes, in which faults take the first ones.
pub(super) struct Plan {
    order: Nodes,
    minority_count: usize,
}

impl Plan {
    /// `groups` holds the members and the threshold of each group. Archive nodes come last, because
    /// the history checker reads blocks from them.
    pub fn new(node_count: usize, groups: &[(Nodes, usize)], seed: u64) -> Self {
        let mut candidates: Nodes = (0..node_count).rev().collect();
        candidates[..node_count - ARCHIVE_NODE_COUNT].shuffle(&mut ChaCha8Rng::seed_from_u64(seed));

        // A small group can lose its threshold to 30% of the network, which pauses a correct chain.
        let (mut minority, mut majority) = (Nodes::new(), Nodes::new());
        for candidate in candidates {
            let keeps_threshold = |(members, threshold): &(Nodes, usize)| {
                let is_remaining =
                    |member: &&usize| **member != candidate && !minority.contains(member);
                members.iter().filter(is_remaining).count() >= *threshold
            };
            let is_faulty = minority.len() < count_tolerated_nodes(node_count)
                && groups.iter().all(keeps_threshold);
            if is_faulty { &mut minority } else { &mut majority }.push(candidate);
        }
        Self { minority_count: minority.len(), order: [minority, majority].concat() }
    }

    pub fn list_all(&self) -> Nodes {
        self.order.clone()
    }

    /// Returns up to 30% of the nodes, without which every group still has its threshold.
    pub fn list_minority(&self) -> Nodes {
        self.order[..self.minority_count].to_vec()
    }

    /// Returns the nodes outside the minority.
    pub fn list_majority(&self) -> Nodes {
        self.order[self.minority_count..].to_vec()
    }

    /// Returns the fewest nodes without which there is no quorum.
    pub fn list_blocking_set(&self) -> Nodes {
        self.order[..=self.order.len() - compute_quorum(self.order.len())].to_vec()
    }
}

/// Splits `nodes` in two. The first half is the larger.
pub(super) fn split_nodes(mut nodes: Nodes) -> (Nodes, Nodes) {
    let second_half = nodes.split_off(nodes.len().div_ceil(2));
    (nodes, second_half)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minority_leaves_quorum_and_blocking_set_does_not() {
        for node_count in 4..=100 {
            let plan = Plan::new(node_count, &[], 1);
            let quorum = compute_quorum(node_count);
            assert!(!plan.list_minority().is_empty() && plan.list_majority().len() >= quorum);
            assert_eq!(node_count - plan.list_blocking_set().len(), quorum - 1);
            assert!(plan.list_blocking_set().iter().all(|&index| index >= ARCHIVE_NODE_COUNT));
        }
    }

    #[test]
    fn minority_leaves_every_group_its_threshold() {
        let groups = [(vec![2, 3, 4, 5], 3), (vec![6, 7, 8, 9], 4)];
        for seed in 0..20 {
            let mut minority = Plan::new(10, &groups, seed).list_minority();
            minority.sort_unstable();
            assert!(matches!(minority[..], [0, 1, 2..=5]), "{minority:?}");
        }
    }
}
