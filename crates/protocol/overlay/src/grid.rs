//! The overlay: validators form a grid, and each links to its row and its column.

use dervanta_types::ValidatorId;

/// Small sets get fewer, longer rows, so that no tolerated number of faults can isolate a node.
const MIN_ROW_LENGTH: usize = 8;
/// Number of equal runs of cells in row order. Rows are sorted by region, so a role with one holder
/// in each sector is near every validator, and a false region gains no role.
pub const SECTOR_COUNT: usize = 8;

/// Geometry of the grid over the positions of a validator set.
///
/// Positions fill the grid column by column, so row lengths differ by at most one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grid {
    position_count: usize,
    row_count: usize,
}

impl Grid {
    /// Returns the grid of a set of `position_count` validators.
    pub fn new(position_count: usize) -> Self {
        let row_count = position_count.isqrt().min(position_count / MIN_ROW_LENGTH).max(1);
        Self { position_count, row_count }
    }

    /// Returns the row of `position`.
    pub fn get_row(&self, position: usize) -> usize {
        position % self.row_count
    }

    /// Returns the column of `position`.
    pub fn get_column(&self, position: usize) -> usize {
        position / self.row_count
    }

    /// Returns the position in a cell, or `None` if the cell is empty.
    pub fn get_position(&self, row: usize, column: usize) -> Option<usize> {
        Some(column * self.row_count + row).filter(|&position| position < self.position_count)
    }

    /// Returns the positions in `row`, by column.
    pub fn iter_row(&self, row: usize) -> impl ExactSizeIterator<Item = usize> + use<> {
        (row..self.position_count).step_by(self.row_count)
    }

    /// Returns the positions in `column`, by row.
    pub fn iter_column(&self, column: usize) -> impl Iterator<Item = usize> + use<> {
        column * self.row_count..((column + 1) * self.row_count).min(self.position_count)
    }

    /// Returns all positions, row by row.
    pub fn iter_rows(&self) -> impl Iterator<Item = usize> + use<> {
        let grid = *self;
        (0..self.row_count).flat_map(move |row| grid.iter_row(row))
    }

    /// Returns the sector of `position`, which is below [`SECTOR_COUNT`].
    pub fn get_sector(&self, position: usize) -> usize {
        let row = self.get_row(position);
        let long_row_count = self.position_count % self.row_count;
        let row_start = row * (self.position_count / self.row_count) + row.min(long_row_count);
        (row_start + self.get_column(position)) * SECTOR_COUNT / self.position_count
    }

    /// Returns the positions in `sector`, row by row. It can be empty only if the grid has fewer
    /// than [`SECTOR_COUNT`] positions.
    pub fn iter_sector(&self, sector: usize) -> impl Iterator<Item = usize> + use<> {
        let [start, end] =
            [sector, sector + 1].map(|index| (index * self.position_count).div_ceil(SECTOR_COUNT));
        self.iter_rows().skip(start).take(end - start)
    }
}

/// Returns the others in the row and in the column of `local_id`, or `None` if it is not in `ids`.
pub fn list_line_peers(
    ids: &[ValidatorId],
    local_id: ValidatorId,
) -> Option<[Vec<ValidatorId>; 2]> {
    let position = ids.iter().position(|&id| id == local_id)?;
    let grid = Grid::new(ids.len());
    let get_peer = |other: usize| (other != position).then(|| ids[other]);
    Some([
        grid.iter_row(grid.get_row(position)).filter_map(get_peer).collect(),
        grid.iter_column(grid.get_column(position)).filter_map(get_peer).collect(),
    ])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_rows_into_equal_consecutive_sectors() {
        for position_count in (1..200).chain([9_999, 10_000, 10_080]) {
            let grid = Grid::new(position_count);
            let sectors: Vec<Vec<_>> =
                (0..SECTOR_COUNT).map(|sector| grid.iter_sector(sector).collect()).collect();
            assert_eq!(sectors.concat(), Vec::from_iter(grid.iter_rows()));
            for (sector, positions) in sectors.iter().enumerate() {
                assert!(positions.iter().all(|&position| grid.get_sector(position) == sector));
            }
            let sizes = position_count / SECTOR_COUNT..=position_count.div_ceil(SECTOR_COUNT);
            assert!(sectors.iter().all(|sector| sizes.contains(&sector.len())));
        }
    }
}
