//! Transactions by block, ID and account.

use dervanta_ledger::{BalanceChange, TraceEvent};
use dervanta_types::encoding::decode;
use dervanta_types::marketplace::{AccountHistoryEntry, TransactionEntry};
use dervanta_types::*;

use super::error::HistoryResult;
use super::keys::{FIRST_TRANSACTION_SLOT, List, Position};
use super::reader::{EventPage, HistoryReader, collect_page};
use super::writer::BlockWriter;

impl BlockWriter {
    pub(super) fn add_transactions(&mut self, transactions: &[TransactionEntry]) {
        for (transaction, slot) in transactions.iter().zip(FIRST_TRANSACTION_SLOT..) {
            self.insert_value(List::Events, slot, transaction);
            self.insert_value(List::IdPrefix(transaction.id), slot, &());
        }
    }

    /// Files a transaction under its signers, and under each account that its `events` changed.
    pub(super) fn add_participants(
        &mut self,
        index: u32,
        transaction: &TransactionEntry,
        events: &[TraceEvent],
    ) {
        let cosigners = transaction.extensions.iter().flat_map(|extension| match extension {
            TransactionExtension::Group(group) => &group.cosigners[..],
            _ => &[],
        });
        let cosigners = cosigners.filter_map(|cosigner| cosigner.get_account());
        let mut accounts = Vec::from_iter(
            cosigners
                .chain([transaction.sender])
                .chain(events.iter().flat_map(list_subjects).flatten()),
        );
        accounts.sort_unstable();
        accounts.dedup();
        for account in accounts {
            self.insert_value(List::History(account), FIRST_TRANSACTION_SLOT + index, &());
        }
    }
}

/// Returns the accounts whose balances, items, plays or keys `event` changes. A new account is always
/// credited, even with 0 coins.
fn list_subjects(event: &TraceEvent) -> [Option<AccountId>; 2] {
    let account = match event {
        TraceEvent::Ownership(change) => {
            return [change.previous_owner, Some(change.owner)].map(|owner| owner?.get_account());
        }
        TraceEvent::Balance(BalanceChange {
            cause: BalanceCause::Royalty | BalanceCause::Commission,
            amount: 0,
            ..
        }) => None,
        TraceEvent::Balance(change) | TraceEvent::Holding(_, change) => Some(change.account),
        TraceEvent::Operation { operation: Operation::Market(operation), .. } => {
            match **operation {
                MarketOperation::Play(request) => Some(request.recipient),
                _ => None,
            }
        }
        TraceEvent::Operation { operation: Operation::RecoverAccount { account, .. }, .. } => {
            Some(*account)
        }
        _ => None,
    };
    [account, None]
}

impl HistoryReader<'_> {
    pub fn list_history(
        &self,
        account: AccountId,
        start: Option<Position>,
        limit: usize,
        has_returns: bool,
    ) -> EventPage<AccountHistoryEntry> {
        let entries = self.scan_backwards(List::History(account), start).filter(|entry| {
            has_returns || !entry.as_ref().is_ok_and(|(position, _)| position.is_return())
        });
        collect_page(entries, limit, |position, _| {
            let value = self.store.load_value(List::Events, position)?;
            Ok(if position.is_transaction() {
                AccountHistoryEntry::Transaction(decode_transaction(&value)?)
            } else if position.is_return() {
                AccountHistoryEntry::Return(decode(&value)?)
            } else {
                AccountHistoryEntry::Prize(self.decode_prize(position.slot, &value)?)
            })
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
            let transaction = decode_transaction(&self.store.load_value(List::Events, entry?.0)?)?;
            if transaction.id == id {
                return Ok(Some(transaction));
            }
        }
        Ok(None)
    }

    pub(super) fn load_transaction(
        &self,
        height: Height,
        index: u32,
    ) -> HistoryResult<TransactionEntry> {
        decode_transaction(
            &self.store.load_value(List::Events, Position::for_transaction(height, index))?,
        )
    }
}

/// Decodes an event. One of the first release lacks the last four fields, which are then empty.
fn decode_transaction(value: &[u8]) -> HistoryResult<TransactionEntry> {
    Ok(decode(value).or_else(|_| decode(&[value, &[0; 4]].concat()))?)
}
