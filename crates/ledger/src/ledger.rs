//! The ledger's state, and its reads and proofs.

use std::fmt;

use dervanta_types::{
    Account, AccountId, BondTotals, Draw, DrawId, Height, Item, ItemId, LedgerSummary, Purchase,
    RecordProof, TransactionId,
};

use crate::accounts::AccountTable;
use crate::draws::{Draws, compute_ticket_cost, is_unsettled, sum_coin_prizes};
use crate::items::ItemTable;
use crate::replay_set::ReplaySet;
use crate::table::Store;

/// The state after some block. Every proof verifies against [`Ledger::get_summary`].
#[derive(Clone)]
pub struct Ledger {
    pub(crate) accounts: AccountTable,
    pub(crate) items: ItemTable,
    pub(crate) draws: Draws,
    pub(crate) replay_set: ReplaySet,
    pub(crate) height: Height,
    pub(crate) bonds: BondTotals,
}

impl Ledger {
    /// Returns the commitment to the whole state.
    pub fn get_summary(&self) -> LedgerSummary {
        LedgerSummary {
            height: self.height,
            account_count: self.accounts.get_record_count(),
            item_count: self.items.get_record_count(),
            draw_count: self.draws.get_table().get_record_count(),
            accounts: self.accounts.get_root(),
            items: self.items.get_root(),
            draws: self.draws.get_table().get_root(),
            replay_set_hash: self.replay_set.compute_hash(),
            bonds: self.bonds,
        }
    }

    /// Returns the height of the last executed block, or 0 at genesis.
    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Returns the account `id`, if it exists.
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get_store().get_record(id.to_index())
    }

    /// Returns the item `id`, if it exists.
    pub fn get_item(&self, id: ItemId) -> Option<Item> {
        self.items.get_store().get_record(id.to_index())
    }

    /// Returns the draw `id`, if it exists.
    pub fn get_draw(&self, id: DrawId) -> Option<Draw> {
        self.draws.get_draw(id).ok().cloned()
    }

    /// Returns the ticket list of the draw `id`, if it is open or closed.
    pub fn get_purchases(&self, id: DrawId) -> Option<&[Purchase]> {
        self.draws.get_ticket_lists().get(&id).map(Vec::as_slice)
    }

    /// Returns the draws that the last block closed and the next one settles, ascending.
    pub fn iter_closed_draws(&self) -> impl Iterator<Item = DrawId> {
        self.draws.get_settlement_queue().iter().copied()
    }

    /// Proves the leaf that holds the account `id`, if it exists.
    pub fn prove_account(&self, id: AccountId) -> Option<RecordProof<Account>> {
        self.accounts.prove_record(id.to_index())
    }

    /// Proves the leaf that holds the item `id`, if it exists.
    pub fn prove_item(&self, id: ItemId) -> Option<RecordProof<Item>> {
        self.items.prove_record(id.to_index())
    }

    /// Proves the leaf that holds the draw `id`, if it exists.
    pub fn prove_draw(&self, id: DrawId) -> Option<RecordProof<Draw>> {
        self.draws.get_table().prove_record(id.to_index())
    }

    /// Returns whether the transaction `id` is in the replay set. It leaves the set at `expiry`, so
    /// the result is `false` whenever `expiry <= self.get_height()`.
    pub fn is_included(&self, id: &TransactionId, expiry: Height) -> bool {
        self.replay_set.contains_id(id, expiry)
    }

    /// Sums all balances, the coins that draws hold in escrow, and the bonded and forfeited coins.
    /// No block changes the result.
    pub fn compute_total_coins(&self) -> u128 {
        let accounts = self.accounts.get_store().iter();
        let balances = accounts.map(|account| u128::from(account.balance.0));
        let draws = self.draws.get_table().get_store().iter().filter(|draw| is_unsettled(draw));
        let escrows = draws.map(|draw| {
            sum_coin_prizes(&draw.terms) + compute_ticket_cost(&draw.terms, draw.ticket_count)
        });
        let bonds = [self.bonds.bonded, self.bonds.forfeited].map(|amount| u128::from(amount.0));
        // Only a state that fails `check_invariants` can saturate.
        balances.chain(escrows).chain(bonds).fold(0, u128::saturating_add)
    }
}

impl fmt::Debug for Ledger {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Ledger").field(&self.get_summary()).finish()
    }
}
