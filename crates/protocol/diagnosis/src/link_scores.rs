//! What validators report about the links to their grid neighbours.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_overlay::list_line_peers;
use dervanta_types::{Bitmap, ValidatorId};

/// Returns the row and then the column of `id`, which is the order of a link report's bitmap.
pub(super) fn list_grid_neighbours(
    validators: &[ValidatorId],
    id: ValidatorId,
) -> Vec<ValidatorId> {
    list_line_peers(validators, id).unwrap_or_default().concat()
}

pub(super) struct LinkScores {
    validators: Arc<[ValidatorId]>,
    /// The number of reports that include a validator, minus the number that omit it.
    scores: BTreeMap<ValidatorId, i32>,
}

impl LinkScores {
    pub fn new(validators: Arc<[ValidatorId]>) -> Self {
        Self { validators, scores: BTreeMap::new() }
    }

    /// Counts the `available_neighbours` of `reporter`.
    pub fn add_report(&mut self, reporter: ValidatorId, available_neighbours: &Bitmap) {
        let neighbours = list_grid_neighbours(&self.validators, reporter);
        for (position, id) in neighbours.into_iter().enumerate() {
            *self.scores.entry(id).or_default() +=
                if available_neighbours.contains(position) { 1 } else { -1 };
        }
    }

    /// Returns whether most of the reporting neighbours of `id` include it.
    pub fn is_available(&self, id: ValidatorId) -> bool {
        self.scores.get(&id).is_some_and(|&score| score > 0)
    }
}
