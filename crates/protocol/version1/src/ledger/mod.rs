//! Accounts, items, draws and the history.

mod accounts;
mod bonds;
mod closing;
mod draws;
mod execution;
mod history;
mod items;
mod operations;
mod packed_rows;
mod replay_set;
mod snapshot;
mod table;

pub(crate) use self::execution::BlockContext;
pub use self::execution::ExecutedBlock;
use crate::types::{
    Account, AccountId, BondTotals, Draw, DrawId, Height, HistoryEntry, Item, LedgerSummary,
    Purchase, TransactionId,
};

use crate::ledger::accounts::AccountTable;
use crate::ledger::draws::Draws;
use crate::ledger::history::History;
use crate::ledger::items::ItemTable;
use crate::ledger::replay_set::ReplaySet;
use crate::ledger::table::Store;

/// The state after some block.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) accounts: AccountTable,
    pub(crate) items: ItemTable,
    pub(crate) draws: Draws,
    pub(crate) replay_set: ReplaySet,
    pub(crate) history: History,
    pub(crate) bonds: BondTotals,
}

impl Ledger {
    /// Returns the commitment to the whole state.
    pub fn get_summary(&self) -> LedgerSummary {
        LedgerSummary {
            account_count: self.accounts.get_record_count(),
            item_count: self.items.get_record_count(),
            draw_count: self.draws.get_table().get_record_count(),
            accounts: self.accounts.get_root(),
            items: self.items.get_root(),
            draws: self.draws.get_table().get_root(),
            history: self.history.get_root(),
            replay_set_hash: self.replay_set.compute_hash(),
            bonds: self.bonds,
        }
    }

    /// Returns the height of the last executed block, or 0 at genesis.
    pub fn get_height(&self) -> Height {
        self.history.get_height()
    }

    /// Returns the accounts, by ID.
    pub fn get_accounts(&self) -> &[Account] {
        self.accounts.get_store()
    }

    /// Returns the items, ascending by ID.
    pub fn iter_items(&self) -> impl Iterator<Item = Item> {
        self.items.get_store().iter_records()
    }

    /// Returns every draw that was ever created, by ID.
    pub fn get_draws(&self) -> &[Draw] {
        self.draws.get_table().get_store()
    }

    /// Returns the expiry and the ID of each included, unexpired transaction, ascending.
    pub fn iter_replay_entries(&self) -> impl Iterator<Item = (Height, TransactionId)> {
        self.replay_set.iter_entries()
    }

    /// Returns one entry for each block. Height `h` has index `h - 1`.
    pub fn get_history(&self) -> &[HistoryEntry] {
        self.history.get_entries()
    }

    /// Returns the account `id`, if it exists.
    pub(crate) fn get_account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get_store().get_record(id.to_index())
    }

    /// Returns the ticket list of the draw `id`, if it is open or closed.
    pub fn get_purchases(&self, id: DrawId) -> Option<&[Purchase]> {
        self.draws.get_ticket_lists().get(&id).map(Vec::as_slice)
    }
}
