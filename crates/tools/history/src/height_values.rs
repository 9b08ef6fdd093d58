//! The values of which each height has exactly one.

use std::collections::HashMap;
use std::fmt::Display;

use dervanta_types::Height;

use super::ViolationKind;

/// A value of which each height has exactly one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Field {
    /// The beacon.
    Beacon,
    /// The ID of the final block.
    BlockId,
    /// That block's timestamp.
    Timestamp,
    /// The root of the state after that block.
    StateRoot,
}

/// The first report of each value, with its source.
pub struct HeightValues<S>(HashMap<(Height, Field), (String, S)>);

impl<S> Default for HeightValues<S> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<S: Copy + Display> HeightValues<S> {
    /// Returns whether `field` of `height` has a report.
    pub fn has_value(&self, height: Height, field: Field) -> bool {
        self.0.contains_key(&(height, field))
    }

    /// Returns the kind and the description of a conflict between `value` and the first report.
    pub fn insert_value(
        &mut self,
        source: S,
        height: Height,
        field: Field,
        value: impl Display,
    ) -> Option<(ViolationKind, String)> {
        let value = value.to_string();
        let (first_value, first_source) =
            self.0.entry((height, field)).or_insert_with(|| (value.clone(), source));
        let kind = match field {
            Field::Beacon => ViolationKind::ConflictingBeacon,
            Field::BlockId | Field::Timestamp => ViolationKind::ConflictingBlock,
            Field::StateRoot => ViolationKind::ConflictingState,
        };
        (*first_value != value).then(|| {
            let detail = format!(
                "{field:?} of height {height} is {value}; {first_source} has {first_value}"
            );
            (kind, detail)
        })
    }
}
