//! Decides how long pruning waits for the marketplace index.

use dervanta_types::Height;

/// Pruning waits for the index until that has fallen behind a synced node by this many heights.
pub(super) const MAX_INDEX_LAG_HEIGHTS: u64 = 8192;

/// The part of the index's lag that does not show a stalled or overloaded index.
#[derive(Clone, Copy)]
pub(super) struct IndexLag {
    start_height: Height,
    /// The heights from before the start and from catch-ups that the index has yet to make up.
    catch_up_heights: u64,
}

impl IndexLag {
    pub fn new(start_height: Height) -> Self {
        Self { start_height, catch_up_heights: start_height.0 }
    }

    /// Records a block that the node has executed while it was not synced. Those arrive faster than
    /// one in each round, so they outrun any index.
    pub fn add_catch_up_block(&mut self) {
        self.catch_up_heights += 1;
    }

    /// Returns the one of `stored_heights` that an index at `indexed_height` needs, unless the index
    /// lags too far behind `tip_height`. A catch-up extends the limit only with `has_free_space`.
    pub fn select_base(
        &mut self,
        stored_heights: &[Height],
        indexed_height: Height,
        tip_height: Height,
        has_free_space: bool,
    ) -> Option<Height> {
        // An index that is disabled or not open yet reports height 0. It may need the oldest state.
        let base = stored_heights.iter().rfind(|&&height| height <= indexed_height);
        let base_height = *base.or(stored_heights.first())?;
        let lag = tip_height.0.checked_sub(indexed_height.max(base_height).0)?;
        self.catch_up_heights = self.catch_up_heights.min(lag);
        let catch_up_heights = if has_free_space { self.catch_up_heights } else { 0 };
        // An index that was disabled before this start needs time to catch up.
        let new_lag =
            (lag - catch_up_heights).min(tip_height.0.saturating_sub(self.start_height.0));
        (new_lag <= MAX_INDEX_LAG_HEIGHTS).then_some(base_height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_retained(lag: &mut IndexLag, indexed_height: u64, tip_height: u64) -> bool {
        let (indexed_height, tip_height) = (Height(indexed_height), Height(tip_height));
        let base = lag.select_base(&[480, 90_000].map(Height), indexed_height, tip_height, true);
        base == Some(Height(480))
    }

    /// Returns the lag of a node that has started at 500 and caught up to 20,500.
    fn create_caught_up_lag() -> IndexLag {
        let mut lag = IndexLag::new(Height(500));
        (0..20_000).for_each(|_| lag.add_catch_up_block());
        lag
    }

    #[test]
    fn lag_of_a_disabled_or_enabled_index_counts_from_the_start() {
        for (indexed_height, last_height) in [(0, 12_892), (500, 12_892), (5000, 13_192)] {
            let mut lag = IndexLag::new(Height(4700));
            assert!(is_retained(&mut lag, indexed_height, indexed_height.max(4700)));
            assert!(is_retained(&mut lag, indexed_height, last_height));
            assert!(!is_retained(&mut lag, indexed_height, last_height + 1));
        }
    }

    #[test]
    fn catch_up_keeps_the_base_of_an_index_that_keeps_pace_afterwards() {
        // The second node has restarted after its catch-up.
        for mut lag in [create_caught_up_lag(), IndexLag::new(Height(20_500))] {
            for distance in (0..50_000).step_by(1000) {
                assert!(is_retained(&mut lag, 500 + distance, 20_500 + distance), "{distance}");
            }
        }
    }

    #[test]
    fn index_that_stalls_after_a_catch_up_loses_its_base() {
        for indexed_height in [500, 15_000, 20_500] {
            let mut lag = create_caught_up_lag();
            assert!(is_retained(&mut lag, indexed_height, 20_500));
            assert!(is_retained(&mut lag, indexed_height, 28_692));
            assert!(!is_retained(&mut lag, indexed_height, 28_693));
        }
    }

    #[test]
    fn catch_up_does_not_fill_the_disk() {
        let mut lag = create_caught_up_lag();
        assert_eq!(lag.select_base(&[Height(480)], Height(500), Height(20_500), false), None);
    }
}
