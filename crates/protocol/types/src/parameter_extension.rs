//! The parameters that protocol version 4 and later versions add.
//!
//! A chain stores only the values that its genesis states, by name. A further parameter therefore
//! changes no encoding, chain ID or state root, and needs no migration. Its default is a protocol
//! rule, since it applies to every chain that states no value.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A parameter that a [`ParameterExtension`] can state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExtensionParameter {
    /// Its key.
    pub name: &'static str,
    /// The permitted values. They are below 2^53, so that JSON holds them exactly.
    pub range: RangeInclusive<u64>,
}

impl ExtensionParameter {
    /// Every parameter that this release knows.
    pub const ALL: &[Self] = &[Self::JUMP_HOLD_LENGTH, Self::MIN_SHARD_SIZE, Self::SAMPLE_INTERVAL];
    /// Number of blocks for which a jump of the timestamp does not count toward the confirmed time.
    pub const JUMP_HOLD_LENGTH: Self = Self { name: "jump_hold_length", range: 1..=1_000_000 };
    /// Lowest number of validators in one of several verification shards.
    pub const MIN_SHARD_SIZE: Self = Self { name: "min_shard_size", range: 1..=1_000_000 };
    /// Number of heights between two samples of the commit votes.
    pub const SAMPLE_INTERVAL: Self = Self { name: "sample_interval", range: 1..=10_000 };
}

/// The stated values of [`ExtensionParameter`]s. A client hashes an unknown name like any other.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ParameterExtension(BTreeMap<String, u64>);

impl ParameterExtension {
    /// Returns the value of `parameter`, unless its default applies.
    pub fn get_value(&self, parameter: &ExtensionParameter) -> Option<u64> {
        self.0.get(parameter.name).copied()
    }

    /// States `value` for `parameter`.
    #[must_use]
    pub fn with_value(mut self, parameter: &ExtensionParameter, value: u64) -> Self {
        self.0.insert(parameter.name.to_owned(), value);
        self
    }

    /// Returns a stated name that is not in [`ExtensionParameter::ALL`].
    pub fn find_unknown_name(&self) -> Option<&str> {
        let mut names = self.0.keys().map(String::as_str);
        names.find(|&name| ExtensionParameter::ALL.iter().all(|known| known.name != name))
    }

    /// Returns whether every parameter has its default.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
