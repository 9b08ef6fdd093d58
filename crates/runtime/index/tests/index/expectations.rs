//! Compares every list of an index with a brute-force scan of the chain.

use dervanta_api::IndexBackend;
use dervanta_index::ChainSource;
use dervanta_types::marketplace::*;
use dervanta_types::*;

use crate::chain::TestChain;
use crate::fixture::CHAIN_ID;
use crate::support::Node;

/// An event and the accounts that it concerns.
type Event = (Vec<AccountId>, AccountHistoryEntry);

fn scan_table<R>(get_record: impl Fn(u64) -> Option<R>) -> Vec<RecordEntry<R>> {
    (0..).map_while(|id| Some(RecordEntry { id, record: get_record(id)? })).collect()
}

fn filter_records<R: Clone>(
    entries: &[RecordEntry<R>],
    is_selected: impl Fn(&R) -> bool,
) -> Vec<RecordEntry<R>> {
    entries.iter().filter(|entry| is_selected(&entry.record)).cloned().collect()
}

fn scan_draws(ledger: &dervanta_ledger::Ledger) -> Vec<RecordEntry<Draw>> {
    let read_draw = |id| Some(RecordEntry { id, record: ledger.get_draw(DrawId(id))? });
    (0..ledger.get_summary().draw_count).filter_map(read_draw).collect()
}

/// Returns the events of `height` in execution order.
pub fn scan_events(chain: &TestChain, height: Height) -> Vec<Event> {
    let states = chain.states.read();
    let (old_state, ledger) = (&states[height.to_index() - 1], &states[height.to_index()].ledger);
    let mut events = Vec::new();
    for RecordEntry { id, record } in scan_draws(ledger) {
        if let DrawStatus::Settled { closing_height, winners } = record.status
            && closing_height.get_next() == height
        {
            for (winner, prize) in winners.into_iter().zip(record.terms.prizes) {
                let entry = PrizeEntry { height, draw: DrawId(id), ticket: winner.ticket, prize };
                events.push((vec![winner.account], AccountHistoryEntry::Prize(entry)));
            }
        }
    }
    let (transactions, results) = chain.blocks.lock()[height.to_index() - 1].clone();
    for &Receipt { transaction_id: id, outcome, fee, .. } in &results.receipts {
        let has_id = |transaction: &Transaction| transaction.body.compute_id(&CHAIN_ID) == id;
        let index = transactions.iter().position(has_id).unwrap();
        let TransactionBody { sender, expiry, salt, max_fee, operation, extensions } =
            transactions[index].body.clone();
        let other_account = match (&operation, outcome) {
            (_, Outcome::Failed(_)) => sender,
            (_, Outcome::Applied(Created::Account(account))) => account,
            (Operation::Transfer { recipient, .. }, _) => *recipient,
            (Operation::TransferItem { recipient, .. }, _) => *recipient,
            (Operation::BuyItem { item, .. }, _) => {
                let mut state = old_state.clone();
                state.execute_block(&transactions[..index]);
                let Owner::Account(seller) = state.get_item(item.0).owner else { panic!() };
                seller
            }
            _ => sender,
        };
        let entry = TransactionEntry {
            id,
            height,
            sender,
            expiry,
            salt,
            operation,
            outcome,
            max_fee,
            extensions,
            fee,
        };
        events.push((vec![sender, other_account], AccountHistoryEntry::Transaction(entry)));
    }
    events
}

pub fn get_transaction(entry: &AccountHistoryEntry) -> Option<TransactionEntry> {
    match entry {
        AccountHistoryEntry::Transaction(transaction) => Some(transaction.clone()),
        AccountHistoryEntry::Prize(_) => None,
    }
}

fn get_purchase(entry: &AccountHistoryEntry) -> Option<TicketEntry> {
    let TransactionEntry { id, height, operation, outcome, .. } = get_transaction(entry)?;
    match (operation, outcome) {
        (
            Operation::BuyTickets { draw, ticket_count },
            Outcome::Applied(Created::Tickets { first_ticket }),
        ) => Some(TicketEntry { draw, first_ticket, ticket_count, height, transaction_id: id }),
        _ => None,
    }
}

impl Node {
    pub fn check_records(&self) {
        let ledger = self.chain.read_ledger().clone();
        let accounts = scan_table(|id| ledger.get_account(AccountId(id as u32)));
        let key = accounts[0].record.public_key;
        let expected = filter_records(&accounts, |account| account.public_key == key);
        assert_eq!(self.read_list(None, |index, page| index.read_accounts(&key, page)), expected);

        let items = scan_table(|id| ledger.get_item(ItemId(id)));
        let expected = filter_records(&items, |item| item.price.is_some());
        assert_eq!(self.read_list(None, |index, page| index.read_listings(page)), expected);
        for owner in accounts.iter().map(|account| AccountId(account.id as u32)) {
            let expected = filter_records(&items, |item| item.owner == Owner::Account(owner));
            assert_eq!(self.read_list(None, |index, page| index.read_items(owner, page)), expected);
        }

        let mut draws = scan_draws(&ledger);
        draws.reverse();
        assert_eq!(self.read_list(None, |index, page| index.read_draws(None, page)), draws);
        for stage in DrawStage::ALL {
            let expected = filter_records(&draws, |draw| DrawStage::from(&draw.status) == stage);
            let actual = self.read_list(None, |index, page| index.read_draws(Some(stage), page));
            assert_eq!(actual, expected);
        }
    }

    pub fn check_history(&self, first_height: Height) {
        let mut events = Vec::new();
        for height in (first_height.0..=self.chain.get_height().0).map(Height) {
            let block_events = scan_events(&self.chain, height);
            let expected: Vec<_> =
                block_events.iter().filter_map(|(_, entry)| get_transaction(entry)).collect();
            let actual = self.read_list(Some(first_height), |index, page| {
                index.read_block_transactions(height, page)
            });
            assert_eq!(actual, expected);
            for transaction in expected {
                let actual = self.read_when_ready(|index| {
                    index.read_transaction(transaction.id, None, self.chain.get_height())
                });
                assert_eq!(actual, Ok(transaction));
            }
            events.extend(block_events);
        }
        let account_count = self.chain.read_ledger().get_summary().account_count;
        for account in (0..account_count).map(AccountId) {
            let history: Vec<_> = (events.iter().rev())
                .filter(|(accounts, _)| accounts.contains(&account))
                .map(|(_, entry)| entry.clone())
                .collect();
            let first_height = Some(first_height);
            let actual =
                self.read_list(first_height, |index, page| index.read_history(account, page));
            assert_eq!(actual, history, "account {account}");
            let actual =
                self.read_list(first_height, |index, page| index.read_tickets(account, page));
            assert_eq!(actual, Vec::from_iter(history.iter().filter_map(get_purchase)));
        }
    }
}
