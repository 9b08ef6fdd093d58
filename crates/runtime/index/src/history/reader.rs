//! Reads of the history as of one height.

use dervanta_types::encoding::decode;
use dervanta_types::marketplace::{AccountHistoryEntry, TicketEntry, TransactionEntry};
use dervanta_types::{AccountId, Created, Height, Operation, Outcome, TransactionId};

use super::HistoryStore;
use super::error::{HistoryError, HistoryResult};
use super::keys::{List, Position};

/// Entries, and the position of the one after them.
pub(crate) type EventPage<T> = HistoryResult<(Vec<T>, Option<Position>)>;

/// Events never change, so a bound on their height is a consistent snapshot.
pub(crate) struct HistoryReader<'a> {
    store: &'a HistoryStore,
    pub first_height: Height,
    pub height: Height,
}

impl<'a> HistoryReader<'a> {
    pub fn new(store: &'a HistoryStore) -> Self {
        Self { store, first_height: store.get_base_height().get_next(), height: store.get_height() }
    }

    pub fn list_history(
        &self,
        account: AccountId,
        start: Option<Position>,
        limit: usize,
    ) -> EventPage<AccountHistoryEntry> {
        collect_page(self.scan_backwards(List::History(account), start), limit, |position, _| {
            let value = self.load_event(position)?;
            Ok(if position.is_transaction() {
                AccountHistoryEntry::Transaction(decode_transaction(&value)?)
            } else {
                AccountHistoryEntry::Prize(decode(&value)?)
            })
        })
    }

    pub fn list_tickets(
        &self,
        buyer: AccountId,
        start: Option<Position>,
        limit: usize,
    ) -> EventPage<TicketEntry> {
        collect_page(self.scan_backwards(List::Tickets(buyer), start), limit, |position, _| {
            match decode_transaction(&self.load_event(position)?)? {
                TransactionEntry {
                    id: transaction_id,
                    height,
                    operation: Operation::BuyTickets { draw, ticket_count },
                    outcome: Outcome::Applied(Created::Tickets { first_ticket }),
                    ..
                } => Ok(TicketEntry { draw, first_ticket, ticket_count, height, transaction_id }),
                _ => Err(HistoryError::Inconsistent(format!("{position:?} is not a purchase"))),
            }
        })
    }

    /// Lists the transactions of one block from `start`, which is the position of a transaction.
    pub fn list_transactions(&self, start: Position, limit: usize) -> EventPage<TransactionEntry> {
        let events =
            self.store.scan_list(List::Events, start..=Position::for_block_end(start.height));
        collect_page(events, limit, |_, value| decode_transaction(value))
    }

    pub fn find_transaction(&self, id: TransactionId) -> HistoryResult<Option<TransactionEntry>> {
        for entry in self.scan_backwards(List::IdPrefix(id), None) {
            let transaction = decode_transaction(&self.load_event(entry?.0)?)?;
            if transaction.id == id {
                return Ok(Some(transaction));
            }
        }
        Ok(None)
    }

    /// `start` is at most at the reader's height.
    fn scan_backwards(
        &self,
        list: List,
        start: Option<Position>,
    ) -> impl Iterator<Item = HistoryResult<(Position, fjall::Slice)>> {
        let start = start.unwrap_or(Position::for_block_end(self.height));
        self.store.scan_list(list, Position::for_prize(Height(0), 0)..=start).rev()
    }

    fn load_event(&self, position: Position) -> HistoryResult<fjall::Slice> {
        let value = self
            .store
            .get_partition(position.height)
            .keyspace
            .get(List::Events.encode_key(position))?;
        value.ok_or_else(|| HistoryError::Inconsistent(format!("{position:?} has no event")))
    }
}

/// Decodes an event. One of protocol version 1 lacks the last three fields, which are then empty.
fn decode_transaction(value: &[u8]) -> HistoryResult<TransactionEntry> {
    Ok(decode(value).or_else(|_| decode(&[value, &[0; 3]].concat()))?)
}

fn collect_page<T>(
    mut entries: impl Iterator<Item = HistoryResult<(Position, fjall::Slice)>>,
    limit: usize,
    load_entry: impl Fn(Position, &[u8]) -> HistoryResult<T>,
) -> EventPage<T> {
    let page = (entries.by_ref().take(limit))
        .map(|entry| entry.and_then(|(position, value)| load_entry(position, &value)))
        .collect::<HistoryResult<_>>()?;
    Ok((page, entries.next().transpose()?.map(|(position, _)| position)))
}
