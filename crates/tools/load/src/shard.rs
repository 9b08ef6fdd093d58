//! The part of a load that one of several generators offers.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// One of `count` disjoint parts of the accounts, the nodes and the rate.
///
/// An item belongs to the shard of its owner, and a draw to that of its creator. Each shard trades
/// only with its own accounts, so no request competes with one of another shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard {
    index: u32,
    count: u32,
}

impl Shard {
    /// The only shard of a load that is not divided.
    pub const WHOLE: Self = Self { index: 0, count: 1 };
    /// Maximum number of shards.
    pub const MAX_COUNT: u32 = 1024;

    /// Fails unless `index < count <= MAX_COUNT`.
    pub fn new(index: u32, count: u32) -> Result<Self> {
        let max_count = Self::MAX_COUNT;
        ensure!(
            index < count && count <= max_count,
            "load index is {index} and load count is {count}; expected index < count <= {max_count}"
        );
        Ok(Self { index, count })
    }

    /// Returns the index, from 0.
    pub fn get_index(self) -> u32 {
        self.index
    }

    /// Returns the number of shards.
    pub fn get_count(self) -> u32 {
        self.count
    }

    /// Returns whether the account or node `index` belongs to this shard.
    pub fn contains_index(self, index: u32) -> bool {
        index % self.count == self.index
    }

    /// Returns how many of the indices `0..total` belong to this shard.
    pub fn compute_share(self, total: u32) -> u32 {
        total.saturating_sub(self.index).div_ceil(self.count)
    }

    /// Returns the rank of `index`, which belongs to this shard.
    pub fn get_rank(self, index: u32) -> usize {
        (index / self.count) as usize
    }

    /// Returns the index that has `rank` among those of this shard.
    pub fn get_index_at_rank(self, rank: u32) -> u32 {
        rank * self.count + self.index
    }
}
