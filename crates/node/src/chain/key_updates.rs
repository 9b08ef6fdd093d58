//! Pages of the key log.

use dervanta_types::api::KeyUpdatePage;
use dervanta_types::{Height, KeyUpdate};

use super::Chain;

/// Maximum number of logged updates in one page.
const MAX_PAGE_UPDATE_COUNT: usize = 256;
/// A page ends with the update that reaches this number of keys.
const MAX_PAGE_KEY_COUNT: usize = 2048;

impl Chain {
    /// Returns the first key updates above `after`.
    pub fn get_key_updates(&self, after: Height) -> KeyUpdatePage {
        let state = self.read_state();
        let (height, log) = (state.tip.height, state.membership.get_key_log());
        let pruned_height = log.get_pruned_height();
        let mut page = KeyUpdatePage { height, pruned_height, updates: vec![], next_after: None };
        let mut key_count = 0;
        for update in log.iter_updates_after(after) {
            if page.updates.len() == MAX_PAGE_UPDATE_COUNT || key_count >= MAX_PAGE_KEY_COUNT {
                page.next_after = page.updates.last().map(KeyUpdate::get_height);
                return page;
            }
            key_count += update.count_keys();
            page.updates.push(update.clone());
        }
        // The log lags the state by a block, in which clients already receive that state.
        let changes = log.get_pending_changes();
        if !changes.is_empty()
            && height > after
            && state.membership.is_tip_group_logged()
            && let Ok(state) = self.get_certified_state(&state)
        {
            page.updates.push(KeyUpdate { state, changes: changes.to_vec() });
        }
        page
    }
}
