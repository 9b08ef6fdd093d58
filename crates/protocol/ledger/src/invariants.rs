//! The invariants that execution assumes and preserves.

use std::collections::BTreeSet;

use dervanta_types::*;

use crate::Ledger;
use crate::draws::StoredDraw;
use crate::items::{ItemRow, PlainItem, PlainName, find_unstored_field};
use crate::shared_table::SharedRecord;

/// Reason that a genesis allocation or a snapshot is not a valid state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum InvariantError {
    #[error("a table has more records than IDs")]
    TooManyRecords,
    #[error("total supply {total_coins} exceeds the maximum {}", u64::MAX)]
    SupplyOverflow { total_coins: u128 },
    #[error("{role} account {account} does not exist")]
    UnknownAccount { role: &'static str, account: AccountId },
    #[error("{0} must be empty in this protocol version")]
    UnexpectedValue(&'static str),
    #[error("name of item {item} has {size_bytes} bytes; the maximum is {MAX_NAME_BYTES}")]
    NameTooLong { item: ItemId, size_bytes: usize },
    #[error("item {item} is not both an unlisted item owned by draw {draw} and one of its prizes")]
    EscrowMismatch { item: ItemId, draw: DrawId },
    #[error("item {item} is not a minted edition of collection {collection} and its issuer")]
    InvalidEdition { item: ItemId, collection: CollectionId },
    #[error("collection {0} is missing, has invalid terms, or exceeds its supply_cap")]
    InvalidCollection(CollectionId),
    #[error("account {account} has a key change above height {height}")]
    FutureKeyChange { account: AccountId, height: Height },
    #[error("draw {draw} has invalid terms: {cause}")]
    InvalidTerms { draw: DrawId, cause: FormError },
    #[error("status of draw {draw} is inconsistent with its counts or with height {height}")]
    InvalidStatus { draw: DrawId, height: Height },
    #[error("ticket list of draw {draw} does not match the draw's record")]
    TicketListMismatch { draw: DrawId },
    #[error("{kind} {index} is malformed, or inconsistent with the other records")]
    InvalidMarketRecord { kind: &'static str, index: u64 },
    #[error("IDs with expiry {expiry} are unordered, or cannot be included at height {height}")]
    InvalidReplayBucket { expiry: Height, height: Height },
}

/// A record with fields that the tables do not store.
pub(crate) trait CheckedRecord {
    /// Fails unless those fields are empty.
    fn check_fields(&self) -> Result<(), InvariantError> {
        Ok(())
    }
}

fn require_empty(field: &'static str, is_empty: bool) -> Result<(), InvariantError> {
    is_empty.then_some(()).ok_or(InvariantError::UnexpectedValue(field))
}

impl CheckedRecord for Account {}
impl CheckedRecord for Holding {}
impl<R: SharedRecord> CheckedRecord for R {}
impl CheckedRecord for Draw {}

impl CheckedRecord for Item {
    fn check_fields(&self) -> Result<(), InvariantError> {
        find_unstored_field(self)
            .map_or(Ok(()), |field| Err(InvariantError::UnexpectedValue(field)))
    }
}

impl Ledger {
    /// Checks the whole state, in linear time. A ledger that passes executes any block without a
    /// panic, and passes again afterwards.
    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        let total_coins = self.compute_total_coins();
        if total_coins > u128::from(u64::MAX) {
            return Err(InvariantError::SupplyOverflow { total_coins });
        }

        self.check_key_records()?;
        (0..self.collections.get_record_count())
            .try_for_each(|index| self.check_collection(CollectionId(index)))?;

        // Each prize consumes its entry, so that prizes and escrowed items correspond one to one.
        let (mut escrows, mut table_items) = (BTreeSet::new(), BTreeSet::new());
        let is_valid_named_item = |PlainItem { owner, issuer, name, .. }| {
            matches!(name, PlainName::Interned(_))
                && self.accounts.check_existence(owner.max(issuer)).is_ok()
                && self.items.get_layout().get_name_bytes(name) <= MAX_NAME_BYTES
        };
        for (index, item) in self.items.iter_rows_except(is_valid_named_item) {
            self.check_item(ItemId(index), &item)?;
            if let Owner::Draw(draw) = item.owner {
                escrows.insert((ItemId(index), draw));
            } else if let Owner::Table(table) = item.owner {
                table_items.insert((ItemId(index), table));
            }
        }
        for (id, draw) in self.draws.iter_draws() {
            self.check_draw(id, &draw.record)?;
            if draw.record.is_finished() {
                continue;
            }
            self.check_ticket_list(id, &draw)?;
            for prize in &draw.record.terms.prizes {
                if let Prize::Item(item) = *prize
                    && !escrows.remove(&(item, id))
                {
                    return Err(InvariantError::EscrowMismatch { item, draw: id });
                }
            }
        }
        if let Some(&(item, draw)) = escrows.first() {
            return Err(InvariantError::EscrowMismatch { item, draw });
        }
        self.check_market(table_items)?;
        self.check_replay_set()
    }

    pub(crate) fn check_account(
        &self,
        role: &'static str,
        account: AccountId,
    ) -> Result<(), InvariantError> {
        let result = self.accounts.check_existence(account);
        result.map_err(|_| InvariantError::UnknownAccount { role, account })
    }

    fn check_key_records(&self) -> Result<(), InvariantError> {
        let height = self.height;
        match self
            .get_key_records()
            .get_records()
            .iter()
            .find(|(_, keys)| keys.change.height > height)
        {
            Some((&account, _)) => Err(InvariantError::FutureKeyChange { account, height }),
            None => Ok(()),
        }
    }

    fn check_collection(&self, id: CollectionId) -> Result<(), InvariantError> {
        let collection = self.collections.get_collection(id).filter(|collection| {
            collection.terms.check_form().is_ok()
                && collection.minted_count <= collection.terms.supply_cap
        });
        self.check_account(
            "issuer",
            collection.ok_or(InvariantError::InvalidCollection(id))?.issuer,
        )
    }

    fn check_item(&self, id: ItemId, item: &ItemRow) -> Result<(), InvariantError> {
        let size_bytes = self.items.get_layout().read_name(item, str::len);
        if size_bytes > MAX_NAME_BYTES {
            return Err(InvariantError::NameTooLong { item: id, size_bytes });
        }
        self.check_account("issuer", item.issuer)?;
        if let Some(Edition { collection, serial }) = item.get_edition()
            && (self.collections.get_collection(collection))
                .is_none_or(|record| record.issuer != item.issuer || serial >= record.minted_count)
        {
            return Err(InvariantError::InvalidEdition { item: id, collection });
        }
        self.check_listing(id, item)?;
        match (item.owner, item.price) {
            (Owner::Account(owner), _) => self.check_account("owner", owner),
            (Owner::Draw(draw), Some(_)) => Err(InvariantError::EscrowMismatch { item: id, draw }),
            (Owner::Table(_), price) => require_empty("price of a prize", price.is_none()),
            (Owner::Draw(_), None) | (Owner::Burned, _) => Ok(()),
        }
    }

    fn check_draw(&self, id: DrawId, draw: &Draw) -> Result<(), InvariantError> {
        self.check_account("creator", draw.creator)?;
        // Version 1 allowed more prizes than tickets.
        let terms = DrawTerms { ticket_cap: u32::MAX, ..draw.terms.clone() };
        terms
            .check_form(draw.get_creator_rules())
            .map_err(|cause| InvariantError::InvalidTerms { draw: id, cause })?;

        let height = self.height;
        let is_status_valid = match &draw.status {
            DrawStatus::Open => true,
            DrawStatus::Closed { closing_height } => {
                *closing_height == height && !draw.is_below_minimum()
            }
            DrawStatus::Refunded { closing_height } => {
                *closing_height <= height && draw.is_below_minimum()
            }
            DrawStatus::Settled { closing_height, winners } => {
                let winner_count = draw.count_prizes().min(draw.count_drawn_tickets() as usize);
                *closing_height < height && winners.len() == winner_count
            }
            DrawStatus::Cancelled => draw.ticket_count == 0,
        };
        let is_valid = is_status_valid
            && draw.status_height <= height
            && draw.ticket_count <= draw.terms.ticket_cap
            && draw.purchase_count <= MAX_PURCHASE_COUNT;
        is_valid.then_some(()).ok_or(InvariantError::InvalidStatus { draw: id, height })
    }

    fn check_ticket_list(&self, id: DrawId, draw: &StoredDraw) -> Result<(), InvariantError> {
        let StoredDraw { record, tickets, .. } = draw;
        let (mut ticket_count, mut purchase_count) = (0_u64, 0);
        for purchase in tickets.iter_purchases(0).take_while(|entry| entry.ticket_count > 0) {
            self.check_account("buyer", purchase.buyer)?;
            ticket_count += u64::from(purchase.ticket_count);
            purchase_count += 1;
        }
        let format = TicketListFormat::Tree;
        let is_valid = record.ticket_list_format == format
            && record.purchase_count == purchase_count
            && u64::from(record.ticket_count) == ticket_count
            && record.ticket_list_hash == format.hash_purchases(tickets.iter_purchases(0));
        is_valid.then_some(()).ok_or(InvariantError::TicketListMismatch { draw: id })
    }

    fn check_replay_set(&self) -> Result<(), InvariantError> {
        let height = self.height;
        for (expiry, bucket) in self.replay_set.get_buckets().iter_leaves(0) {
            if !bucket.runs.iter().all(|run| expiry > height.0 && run.entries.is_sorted()) {
                return Err(InvariantError::InvalidReplayBucket { expiry: Height(expiry), height });
            }
        }
        Ok(())
    }
}
