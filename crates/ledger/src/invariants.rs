//! The invariants that execution assumes and preserves.

use std::collections::BTreeSet;

use dervanta_crypto::Hash;
use dervanta_types::{
    AccountId, Draw, DrawId, DrawStatus, FormError, Height, Item, ItemId, MAX_EXPIRY_DISTANCE,
    MAX_NAME_BYTES, MAX_PURCHASE_COUNT, Operation, Owner, Prize, Purchase, TransactionId,
};

use crate::Ledger;
use crate::draws::is_unsettled;
use crate::table::{MAX_RECORD_COUNT, Store};

/// Reason that a genesis allocation or a snapshot is not a valid state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum StateError {
    #[error("{table} table has {record_count} records; the maximum is {MAX_RECORD_COUNT}")]
    TooManyRecords { table: &'static str, record_count: usize },
    #[error("total supply {total_coins} exceeds the maximum {}", u64::MAX)]
    SupplyOverflow { total_coins: u128 },
    #[error("{role} account {account} does not exist")]
    UnknownAccount { role: &'static str, account: AccountId },
    #[error("name of item {item} has {size_bytes} bytes; the maximum is {MAX_NAME_BYTES}")]
    NameTooLong { item: ItemId, size_bytes: usize },
    #[error("item {item} is not both an unlisted item owned by draw {draw} and one of its prizes")]
    EscrowMismatch { item: ItemId, draw: DrawId },
    #[error("draw {draw} has invalid terms: {cause}")]
    InvalidTerms { draw: DrawId, cause: FormError },
    #[error("status of draw {draw} is inconsistent with its counts or with height {height}")]
    InvalidStatus { draw: DrawId, height: Height },
    #[error("ticket list of draw {draw} does not match the draw's record")]
    TicketListMismatch { draw: DrawId },
    #[error("transaction {id} with expiry {expiry} cannot be in the replay set at height {height}")]
    ExpiryOutOfRange { id: TransactionId, expiry: Height, height: Height },
}

impl Ledger {
    /// Checks the whole state, in linear time. A ledger that passes executes any block without a
    /// panic, and passes again afterwards.
    pub fn check_invariants(&self) -> Result<(), StateError> {
        let total_coins = self.compute_total_coins();
        if total_coins > u128::from(u64::MAX) {
            return Err(StateError::SupplyOverflow { total_coins });
        }

        // Each prize consumes its entry, so that prizes and escrowed items correspond one to one.
        let mut escrows = BTreeSet::new();
        for (item, id) in self.items.get_store().iter_records().zip((0..).map(ItemId)) {
            self.check_item(id, &item)?;
            if let Owner::Draw(draw) = item.owner {
                escrows.insert((id, draw));
            }
        }
        let may_await_budget = self.draws.is_sold_out_budget_exhausted();
        for (draw, id) in self.draws.get_table().get_store().iter().zip((0..).map(DrawId)) {
            self.check_draw(id, draw, may_await_budget)?;
            for prize in draw.terms.prizes.iter().filter(|_| is_unsettled(draw)) {
                if let Prize::Item(item) = *prize
                    && !escrows.remove(&(item, id))
                {
                    return Err(StateError::EscrowMismatch { item, draw: id });
                }
            }
        }
        if let Some(&(item, draw)) = escrows.first() {
            return Err(StateError::EscrowMismatch { item, draw });
        }

        for (&id, purchases) in self.draws.get_ticket_lists() {
            self.check_ticket_list(id, purchases)?;
        }
        self.check_replay_set()
    }

    fn check_account(&self, role: &'static str, account: AccountId) -> Result<(), StateError> {
        let exists = account.0 < self.accounts.get_record_count();
        exists.then_some(()).ok_or(StateError::UnknownAccount { role, account })
    }

    fn check_item(&self, id: ItemId, item: &Item) -> Result<(), StateError> {
        if item.name.len() > MAX_NAME_BYTES {
            return Err(StateError::NameTooLong { item: id, size_bytes: item.name.len() });
        }
        self.check_account("issuer", item.issuer)?;
        match (item.owner, item.price) {
            (Owner::Account(owner), _) => self.check_account("owner", owner),
            (Owner::Draw(draw), Some(_)) => Err(StateError::EscrowMismatch { item: id, draw }),
            (Owner::Draw(_), None) => Ok(()),
        }
    }

    fn check_draw(
        &self,
        id: DrawId,
        draw: &Draw,
        may_await_budget: bool,
    ) -> Result<(), StateError> {
        self.check_account("creator", draw.creator)?;
        let creation = Operation::CreateDraw(Box::new(draw.terms.clone()));
        creation.check_form().map_err(|cause| StateError::InvalidTerms { draw: id, cause })?;

        let height = self.get_height();
        let is_status_valid = match &draw.status {
            DrawStatus::Open => draw.count_remaining_tickets() > 0 || may_await_budget,
            DrawStatus::Closed { closing_height } => *closing_height == height,
            DrawStatus::Settled { closing_height, winners } => {
                let winner_count = draw.terms.prizes.len().min(draw.ticket_count as usize);
                *closing_height < height && winners.len() == winner_count
            }
            DrawStatus::Cancelled => draw.ticket_count == 0,
        };
        let is_valid = is_status_valid
            && draw.ticket_count <= draw.terms.ticket_cap
            && draw.purchase_count <= MAX_PURCHASE_COUNT;
        is_valid.then_some(()).ok_or(StateError::InvalidStatus { draw: id, height })
    }

    /// The summary covers a ticket list only through the draw's `ticket_list_hash`, so this check
    /// is what makes equal summaries imply equal states.
    fn check_ticket_list(&self, id: DrawId, purchases: &[Purchase]) -> Result<(), StateError> {
        let (mut ticket_count, mut list_hash) = (0_u128, Hash::ZERO);
        for purchase in purchases {
            self.check_account("buyer", purchase.buyer)?;
            ticket_count += u128::from(purchase.ticket_count);
            list_hash = purchase.extend_list_hash(&list_hash);
        }
        let is_valid = self.draws.get_draw(id).is_ok_and(|draw| {
            is_unsettled(draw)
                && purchases.iter().all(|purchase| purchase.ticket_count > 0)
                && purchases.len() == draw.purchase_count as usize
                && ticket_count == u128::from(draw.ticket_count)
                && list_hash == draw.ticket_list_hash
        });
        is_valid.then_some(()).ok_or(StateError::TicketListMismatch { draw: id })
    }

    fn check_replay_set(&self) -> Result<(), StateError> {
        let height = self.get_height();
        let valid_expiries = height.0 + 1..=height.0 + MAX_EXPIRY_DISTANCE;
        match self.replay_set.iter_entries().find(|entry| !valid_expiries.contains(&entry.0.0)) {
            Some((expiry, id)) => Err(StateError::ExpiryOutOfRange { id, expiry, height }),
            None => Ok(()),
        }
    }
}
