//! The holdings: a dense table whose records form a circular list in order of their keys.
//!
//! A tree with a leaf for each possible key would take kilobytes for an isolated holding. The list
//! proves an absence with one leaf instead.

use dervanta_types::{Amount, Holding, HoldingKey};

use super::Market;

impl Market {
    /// Returns the index of the holding with `key`.
    pub fn find_holding(&self, key: HoldingKey) -> Option<u64> {
        self.indices.holdings.get(&key).copied()
    }

    /// Returns the index of the holding that has or excludes `key`, unless the table is empty.
    pub fn find_nearest_holding(&self, key: HoldingKey) -> Option<u64> {
        let holdings = &self.indices.holdings;
        let entry = holdings.get_prev(&key).map(|(_, &index)| index);
        entry.or_else(|| holdings.get_max().map(|&(_, index)| index))
    }

    /// Returns the index of the holding with `key`, which it creates if necessary.
    pub fn open_holding(&mut self, key: HoldingKey) -> u64 {
        if let Some(index) = self.find_holding(key) {
            return index;
        }
        let next_key = self.find_nearest_holding(key).map_or(key, |index| {
            self.holdings.edit_row(index, |holding| std::mem::replace(&mut holding.next_key, key))
        });
        let index = (self.holdings.push_record(Holding { key, balance: Amount(0), next_key }))
            .expect("no memory holds MAX_ROW_COUNT holdings");
        self.indices.holdings.insert(key, index);
        index
    }
}
