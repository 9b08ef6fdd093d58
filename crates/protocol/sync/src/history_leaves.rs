//! The leaf hashes of the history tree, which every node keeps for all heights.
//!
//! They yield the root and every path of any height, so no proof needs another height's record.

use std::ops::RangeInclusive;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleFrontier, MerkleRoot};
use dervanta_types::encoding::{Versioned, deserialize_bounded_list};
use dervanta_types::{Height, HistoryEntry, HistoryRecord, LeafProof, hash_leaf_value};
use serde::{Deserialize, Serialize};

/// Number of heights in a page. Page `i` starts at height `i * LEAF_PAGE_LENGTH + 1`.
pub const LEAF_PAGE_LENGTH: u64 = 1024;

/// The hash of one height's history entry, with the frontier of all earlier ones.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HistoryLeaf {
    /// The frontier before the leaf.
    pub frontier: MerkleFrontier,
    /// The hash of the leaf.
    pub hash: Hash,
}

impl From<&HistoryRecord> for HistoryLeaf {
    fn from(record: &HistoryRecord) -> Self {
        Self { frontier: record.frontier.clone(), hash: hash_leaf_value(&record.entry) }
    }
}

impl HistoryLeaf {
    /// Returns the history root of the leaf's height.
    pub fn into_root(mut self) -> MerkleRoot {
        self.frontier.append_leaf(self.hash);
        self.frontier.get_root()
    }
}

/// Proves the entry of `record` under the history root of `root_height`. It calls `load_leaf` for a
/// logarithmic number of higher heights.
pub fn prove_record(
    record: &HistoryRecord,
    root_height: Height,
    mut load_leaf: impl FnMut(Height) -> Option<HistoryLeaf>,
) -> Option<LeafProof<HistoryEntry>> {
    let leaf_index = record.frontier.get_leaf_count();
    let path = MerkleFrontier::prove_leaf(leaf_index, root_height.0, |index| {
        let leaf = if index == leaf_index { record.into() } else { load_leaf(Height(index + 1))? };
        Some((leaf.frontier, leaf.hash))
    })?;
    Some(LeafProof { leaf: record.entry.clone(), path })
}

/// One or more consecutive leaves of one page. The root of its last height authenticates all of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedRun")]
pub struct LeafRun {
    /// The frontier before the first leaf.
    frontier: MerkleFrontier,
    hashes: Vec<Hash>,
}

#[derive(Deserialize)]
struct EncodedRun {
    frontier: MerkleFrontier,
    #[serde(deserialize_with = "deserialize_bounded_list::<{ LEAF_PAGE_LENGTH as usize }, _, _>")]
    hashes: Vec<Hash>,
}

impl TryFrom<EncodedRun> for LeafRun {
    type Error = &'static str;

    fn try_from(EncodedRun { frontier, hashes }: EncodedRun) -> Result<Self, Self::Error> {
        let max_length = LEAF_PAGE_LENGTH - frontier.get_leaf_count() % LEAF_PAGE_LENGTH;
        if !(1..=max_length).contains(&(hashes.len() as u64)) {
            return Err("the run of history leaves is empty or exceeds its page");
        }
        Ok(Self { frontier, hashes })
    }
}

impl Versioned for LeafRun {
    const FORMAT_VERSION: u8 = 1;
}

impl From<HistoryLeaf> for LeafRun {
    fn from(HistoryLeaf { frontier, hash }: HistoryLeaf) -> Self {
        Self { frontier, hashes: vec![hash] }
    }
}

impl LeafRun {
    /// Returns the heights of the leaves.
    pub fn get_heights(&self) -> RangeInclusive<u64> {
        let previous_height = self.frontier.get_leaf_count();
        previous_height + 1..=previous_height + self.hashes.len() as u64
    }

    /// Returns the height of the last leaf.
    pub fn get_last_height(&self) -> Height {
        Height(*self.get_heights().end())
    }

    /// Returns the index of the run's page.
    pub fn get_page_index(&self) -> u64 {
        self.frontier.get_leaf_count() / LEAF_PAGE_LENGTH
    }

    /// Returns whether the run has every leaf of its page.
    pub fn is_whole_page(&self) -> bool {
        self.hashes.len() as u64 == LEAF_PAGE_LENGTH
    }

    /// Returns the prefix that ends at `last_height`, if the run includes that height.
    pub fn into_prefix(mut self, last_height: Height) -> Option<Self> {
        self.get_heights().contains(&last_height.0).then(|| {
            self.hashes.truncate((last_height.0 - self.frontier.get_leaf_count()) as usize);
            self
        })
    }

    /// Returns the last leaf.
    pub fn compute_last_leaf(&self) -> HistoryLeaf {
        let (&hash, earlier_hashes) = self.hashes.split_last().expect("no run is empty");
        let mut frontier = self.frontier.clone();
        earlier_hashes.iter().for_each(|&hash| frontier.append_leaf(hash));
        HistoryLeaf { frontier, hash }
    }

    /// Returns the history root of the height before the first leaf.
    pub(crate) fn compute_previous_root(&self) -> MerkleRoot {
        self.frontier.get_root()
    }

    /// Adds the leaves of `other`, and returns `true`, if both form one run of one page.
    pub fn merge_run(&mut self, other: &Self) -> bool {
        let [lower, upper] = match self.get_heights().start() <= other.get_heights().start() {
            true => [&*self, other],
            false => [other, &*self],
        };
        let offset = (upper.get_heights().start() - lower.get_heights().start()) as usize;
        if lower.get_page_index() != upper.get_page_index() || offset > lower.hashes.len() {
            return false;
        }
        let mut run = lower.clone();
        run.hashes.extend(upper.hashes.iter().skip(lower.hashes.len() - offset));
        *self = run;
        true
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::merkle::{MerkleTree, hash_leaf};
    use dervanta_types::encoding::{decode, encode};

    use super::*;

    fn create_run(heights: RangeInclusive<u64>) -> LeafRun {
        let (hash_height, mut frontier) =
            (|height: u64| hash_leaf(&height.to_le_bytes()), MerkleFrontier::default());
        (1..*heights.start()).for_each(|height| frontier.append_leaf(hash_height(height)));
        LeafRun { frontier, hashes: heights.map(hash_height).collect() }
    }

    #[test]
    fn merges_only_connected_runs_of_one_page() {
        for (heights, expected) in [
            (900..=998, None),
            (900..=999, Some(900..=1024)),
            (990..=1010, Some(990..=1024)),
            (1005..=1010, Some(1000..=1024)),
            (1025..=1030, None),
        ] {
            let mut run = create_run(1000..=1024);
            let is_merged = run.merge_run(&create_run(heights));
            assert_eq!(is_merged.then_some(run), expected.map(create_run));
        }
    }

    #[test]
    fn prefix_yields_the_root_of_its_last_height() {
        let run = create_run(5..=40).into_prefix(Height(21)).unwrap();
        let expected_root = MerkleTree::from_leaves(create_run(1..=21).hashes).get_root();
        assert_eq!(run.compute_last_leaf().into_root(), expected_root);
        assert_eq!([4, 22].map(|height| run.clone().into_prefix(Height(height))), [None, None]);
    }

    #[test]
    fn decodes_no_run_that_is_empty_or_exceeds_its_page() {
        let empty_run = LeafRun { hashes: Vec::new(), ..create_run(1..=1) };
        let runs = [create_run(1..=1024), create_run(1024..=1025), empty_run];
        assert_eq!(runs.map(|run| decode::<LeafRun>(&encode(&run)).is_ok()), [true, false, false]);
    }
}
