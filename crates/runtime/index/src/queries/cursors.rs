//! The heights that cursors carry.
//!
//! A node below the height of a page would omit the entries that have joined the list since its own
//! height. So the cursor of a list that is ordered by ID has that page's height in its high half.
//! A price or proceeds fill that half in a rank, so its cursor has the height in the unused bits of the ID.

use dervanta_api::PageRequest;
use dervanta_types::Height;
use dervanta_types::marketplace::Cursor;

use crate::history::Position;

/// Marks the cursor of a rank that holds a height. No ID has this bit.
const HEIGHT_FLAG: u128 = 1 << 62;
/// The bits between [`HEIGHT_FLAG`] and an ID of 32 bits.
const HEIGHT_MASK: u128 = HEIGHT_FLAG - (1 << u32::BITS);

/// Returns the cursor of `rank`, whose low half is an ID, after a page at `height`. It omits the
/// height if that is 2^30 or more, or if the ID is 2^32 or more.
pub(super) fn encode_rank_cursor(height: Height, rank: u128) -> Cursor {
    let height_bits = u128::from(height.0) << u32::BITS;
    let has_space = rank & HEIGHT_MASK == 0 && height_bits <= HEIGHT_MASK;
    Cursor(if has_space { rank | HEIGHT_FLAG | height_bits } else { rank })
}

/// Returns the arguments of [`encode_rank_cursor`], with 0 for an omitted height.
pub(super) fn decode_rank_cursor(Cursor(value): Cursor) -> (Height, u128) {
    if value & HEIGHT_FLAG == 0 {
        return (Height(0), value);
    }
    (Height(((value & HEIGHT_MASK) >> u32::BITS) as u64), value & !(HEIGHT_FLAG | HEIGHT_MASK))
}

/// Returns the height that the cursor of a list in the order of ranks requires.
pub(super) fn get_rank_cursor_height(page: PageRequest) -> Height {
    page.list.cursor.map_or(Height(0), |cursor| decode_rank_cursor(cursor).0)
}

/// Returns the cursor of `id` after a page at `height`.
pub(super) fn encode_id_cursor(height: Height, id: u64) -> Cursor {
    Cursor(u128::from(height.0) << u64::BITS | u128::from(id))
}

/// Returns the arguments of [`encode_id_cursor`].
pub(super) fn decode_id_cursor(Cursor(value): Cursor) -> (Height, u64) {
    (Height((value >> u64::BITS) as u64), value as u64)
}

/// Returns the height that the cursor of a list in the order of IDs requires.
pub(super) fn get_id_cursor_height(page: PageRequest) -> Height {
    page.list.cursor.map_or(Height(0), |cursor| decode_id_cursor(cursor).0)
}

/// Returns the height that the cursor of a list of past events requires.
pub(super) fn get_event_cursor_height(page: PageRequest) -> Height {
    page.list.cursor.and_then(Position::from_cursor).map_or(Height(0), |position| position.height)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_cursor_keeps_every_rank_and_each_height_that_fits() {
        let max_height = (1 << 30) - 1;
        for prefix in [0, u128::MAX << 63] {
            for (height, id, expected_height) in [
                (1, 0, 1),
                (max_height, u128::from(u32::MAX), max_height),
                (max_height + 1, 7, 0),
                (1, 1 << 32, 0),
                (1, (1 << 53) - 1, 0),
            ] {
                let cursor = encode_rank_cursor(Height(height), prefix | id);
                assert_eq!(decode_rank_cursor(cursor), (Height(expected_height), prefix | id));
            }
        }
    }
}
