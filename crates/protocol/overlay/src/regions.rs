//! Numbers new regions, and arranges a validator set so that the hop along a row stays within one region.

use dervanta_crypto::Sampler;
use dervanta_types::{REGION_COUNT, Region, ValidatorId};

use crate::Grid;

/// The number of validators that have declared each region.
#[derive(Debug, Default)]
pub struct RegionSizes([usize; REGION_COUNT]);

impl FromIterator<Region> for RegionSizes {
    fn from_iter<T: IntoIterator<Item = Region>>(regions: T) -> Self {
        let mut sizes = Self::default();
        regions.into_iter().for_each(|region| sizes.0[usize::from(region.0)] += 1);
        sizes
    }
}

impl RegionSizes {
    /// Returns the number of a new region, and counts its first validator.
    ///
    /// That is the lowest unused number, or else a random one of at most the mean size. Faulty
    /// validators can occupy every number, and could make any small region the smallest.
    pub fn assign_number(&mut self, sampler: &mut Sampler) -> Region {
        let (numbers, validator_count) = (1..REGION_COUNT, self.0.iter().sum::<usize>());
        let number = numbers.clone().find(|&number| self.0[number] == 0).unwrap_or_else(|| {
            let is_small = |&number: &usize| self.0[number] * numbers.len() <= validator_count;
            let numbers = Vec::from_iter(numbers.clone().filter(is_small));
            numbers[sampler.sample_below(numbers.len() as u64) as usize]
        });
        self.0[number] += 1;
        Region(number as u8)
    }
}

/// Permutes `ids`, which are in position order, so that regions ascend along the rows.
///
/// Only a validator outside its region's cells moves. It swaps with a random validator of that
/// region, so nobody chooses its neighbours. `sampler` must be unknown until the regions are final.
pub fn sort_rows_by_region(
    ids: &mut [ValidatorId],
    get_region: impl Fn(ValidatorId) -> Region,
    sampler: &mut Sampler,
) {
    let grid = Grid::new(ids.len());
    let positions: Vec<_> = grid.iter_rows().collect();
    let mut regions: Vec<_> = ids.iter().map(|&id| get_region(id)).collect();
    regions.sort_unstable();
    let cells = positions.iter().copied().zip(regions.iter().copied());
    let mismatched_cells: Vec<_> =
        cells.filter(|&(position, region)| get_region(ids[position]) != region).collect();
    let mut moved_ids: Vec<_> =
        mismatched_cells.iter().map(|&(position, _)| ids[position]).collect();
    moved_ids.sort_by_key(|&id| get_region(id));
    mismatched_cells.iter().zip(moved_ids).for_each(|(&(position, _), id)| ids[position] = id);
    for (position, region) in mismatched_cells {
        let start_index = regions.partition_point(|&other| other < region);
        let cell_count = regions.partition_point(|&other| other <= region) - start_index;
        ids.swap(
            position,
            positions[start_index + sampler.sample_below(cell_count as u64) as usize],
        );
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Hash;

    use super::*;

    fn get_region(id: ValidatorId) -> Region {
        Region((id.0 % 8) as u8)
    }

    #[test]
    fn sorts_rows_and_moves_few_validators_after_an_exit() {
        let mut sampler = Sampler::new(Hash::ZERO);
        let mut ids: Vec<_> = (0..1000).map(ValidatorId).collect();
        sort_rows_by_region(&mut ids, get_region, &mut sampler);
        for exit_position in (0..900).step_by(45) {
            ids.swap_remove(exit_position);
            let mut previous_ids = ids.clone();
            sort_rows_by_region(&mut ids, get_region, &mut sampler);
            let moved_count = ids.iter().zip(&previous_ids).filter(|(new, old)| new != old).count();
            assert!(moved_count <= 2 * 8, "moved_count is {moved_count}");

            let grid = Grid::new(ids.len());
            let positions = grid.iter_rows();
            assert!(positions.map(|position| get_region(ids[position])).is_sorted());
            previous_ids.retain(|id| !ids.contains(id));
            assert_eq!(previous_ids, []);
        }
    }
}
