//! The sides of a devnet's emulated partition, which an adversary in control of the network knows.

use std::collections::BTreeMap;
use std::path::Path;

use dervanta_types::ValidatorId;

/// The side of each validator that cannot reach all others.
#[derive(Debug, Default)]
pub struct Partition {
    side_indices: BTreeMap<ValidatorId, usize>,
}

impl Partition {
    /// Reads `../<validator ID>/<file name>` relative to the node's own partition file, for the IDs
    /// from 0 on. Validators that block the same peers are on one side.
    pub fn read_devnet_files(own_path: &Path) -> Self {
        let mut partition = Self::default();
        let nodes_directory = own_path.parent().and_then(Path::parent);
        let Some((directory, file_name)) = nodes_directory.zip(own_path.file_name()) else {
            return partition;
        };
        let mut sides = BTreeMap::new();
        for id in (0..).map(ValidatorId) {
            let Ok(bytes) = std::fs::read(directory.join(id.to_string()).join(file_name)) else {
                break;
            };
            let blocked_peers: Vec<u32> = serde_json::from_slice(&bytes).unwrap_or_default();
            if !blocked_peers.is_empty() {
                let side_count = sides.len();
                let side_index = *sides.entry(blocked_peers).or_insert(side_count);
                partition.side_indices.insert(id, side_index);
            }
        }
        partition
    }

    pub fn is_active(&self) -> bool {
        !self.side_indices.is_empty()
    }

    /// Returns the index of the side of `peer`, or `None` if it reaches every side.
    pub fn get_side_index(&self, peer: ValidatorId) -> Option<usize> {
        self.side_indices.get(&peer).copied()
    }
}
