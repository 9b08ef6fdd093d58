//! Construction of a ledger from a stream of records.

use std::collections::BTreeMap;

use dervanta_types::{
    Account, Amount, BondTotals, Draw, DrawId, Height, Item, Purchase, TransactionId,
};

use crate::draws::{Draws, TicketLists};
use crate::items::ItemStore;
use crate::replay_set::{ReplaySet, SortedIds};
use crate::table::{MAX_RECORD_COUNT, Store, Table};
use crate::{Ledger, StateError};

/// Collects the genesis accounts and items. IDs count from 0 in order of addition.
///
/// Snapshots load through the same type, so every [`Ledger`] starts from a checked state.
#[derive(Default)]
pub struct LedgerBuilder {
    accounts: Vec<Account>,
    items: ItemStore,
    pub(crate) draws: Vec<Draw>,
    pub(crate) ticket_lists: TicketLists,
    pub(crate) replay_ids: BTreeMap<Height, SortedIds>,
    pub(crate) height: Height,
    pub(crate) bonds: BondTotals,
}

impl LedgerBuilder {
    /// Starts with no account and no item.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends `account`. Its key is trusted, since a weak-key check costs a point decompression.
    pub fn add_account(&mut self, account: Account) {
        self.accounts.push_record(account);
    }

    /// Appends `item`. Its owner and issuer must be accounts by the time of [`Self::build`].
    pub fn add_item(&mut self, item: Item) {
        self.items.push_record(item);
    }

    /// Appends `draw`, with its `purchases` if it is open or closed.
    pub fn add_draw(&mut self, draw: Draw, purchases: Option<Vec<Purchase>>) {
        self.ticket_lists.extend(purchases.map(|list| (DrawId(self.draws.len() as u32), list)));
        self.draws.push_record(draw);
    }

    /// Continues a chain at `height`. `replay_entries` ascend by expiry and ID.
    pub fn resume_at(
        &mut self,
        height: Height,
        bonds: BondTotals,
        replay_entries: impl Iterator<Item = (Height, TransactionId)>,
    ) {
        (self.height, self.bonds) = (height, bonds);
        replay_entries
            .for_each(|(expiry, id)| self.replay_ids.entry(expiry).or_default().push(id.0));
    }

    /// Sets the sum of the genesis validators' bonds. No account pays for them.
    pub fn set_bonded_coins(&mut self, amount: Amount) {
        self.bonds.bonded = amount;
    }

    /// Builds the Merkle trees and checks that the records are consistent.
    pub fn build(self) -> Result<Ledger, StateError> {
        check_record_count("account", &self.accounts)?;
        check_record_count("item", &self.items)?;
        check_record_count("draw", &self.draws)?;
        let ledger = Ledger {
            accounts: Table::new(self.accounts),
            items: Table::new(self.items),
            draws: Draws::new(self.draws, self.ticket_lists),
            replay_set: ReplaySet::new(self.replay_ids),
            height: self.height,
            bonds: self.bonds,
        };
        ledger.check_invariants()?;
        Ok(ledger)
    }
}

fn check_record_count(table: &'static str, store: &impl Store) -> Result<(), StateError> {
    match store.get_record_count() {
        0..=MAX_RECORD_COUNT => Ok(()),
        record_count => Err(StateError::TooManyRecords { table, record_count }),
    }
}
