//! What a validator declares about its location and its machine.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Number of regions that a validator can declare.
pub const REGION_COUNT: usize = 16;

/// A declared location, below [`REGION_COUNT`]. It affects only the routing of messages.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Region(pub u8);

impl Region {
    /// The region of a validator that has declared none.
    pub const UNDECLARED: Self = Self(0);
}

/// The uplink that a validator offers for roles, in Mbit/s up to [`Self::FULL`]. It is 0 if peers
/// cannot dial the validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Capacity(pub u8);

impl Capacity {
    /// Enough for a producer, gateway or collector. A validator has it until it declares less.
    pub const FULL: Self = Self(50);
}

impl Default for Capacity {
    fn default() -> Self {
        Self::FULL
    }
}

/// What a validator has last declared about its location and its machine.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Declaration {
    /// Its region.
    pub region: Region,
    /// Whether the chain, and not the validator, has chosen the number of `region`.
    pub has_started_region: bool,
    /// Its capacity.
    pub capacity: Capacity,
}
