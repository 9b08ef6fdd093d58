//! The heights that cursors carry.
//!
//! A node below the height of a page would omit the entries that have joined the list since its own
//! height. So the cursor of a list that is ordered by ID has that page's height in its high half.
//! A price or a rank fills that half in the other lists of records.

use dervanta_api::PageRequest;
use dervanta_types::Height;
use dervanta_types::marketplace::Cursor;

use crate::history::Position;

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
