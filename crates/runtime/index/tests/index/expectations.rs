//! Compares every list of an index with a brute-force scan of the chain.

use std::collections::HashSet;

use dervanta_api::IndexBackend;
use dervanta_index::ChainSource;
use dervanta_types::marketplace::*;
use dervanta_types::*;

use crate::chain::TestChain;
use crate::operations::{AppliedOperation, ScannedTransaction, scan_transactions};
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

fn get_recovery_key(account: &Account) -> Option<dervanta_crypto::Ed25519PublicKey> {
    account.key_change?.recovery_key
}

fn scan_draws(ledger: &dervanta_ledger::Ledger) -> Vec<RecordEntry<Draw>> {
    let read_draw = |id| Some(RecordEntry { id, record: ledger.get_draw(DrawId(id))? });
    (0..ledger.get_summary().draw_count).filter_map(read_draw).collect()
}

/// Returns the events of `height` in execution order.
pub fn scan_events(chain: &TestChain, height: Height) -> Vec<Event> {
    let ledger = &chain.states.read()[height.to_index()].ledger.clone();
    let mut events = Vec::new();
    for RecordEntry { id, record } in scan_draws(ledger) {
        if let DrawStatus::Settled { closing_height, winners } = record.status.clone()
            && closing_height.get_next() == height
        {
            for (winner, prize) in winners.into_iter().zip(record.iter_awarded_prizes()) {
                let (draw, ticket) = (DrawId(id), winner.ticket);
                let entry = PrizeEntry { height, draw, ticket, prize, play: None };
                events.push((vec![winner.account], AccountHistoryEntry::Prize(entry)));
            }
        }
    }
    for ScannedTransaction { entry, mut accounts, operations } in scan_transactions(chain, height) {
        for AppliedOperation { operation, created, sale, .. } in operations {
            accounts.extend(
                sale.into_iter()
                    .flat_map(|sale| [sale.seller].into_iter().chain(sale.royalty_recipient)),
            );
            match (operation, created) {
                (_, Created::Account(recipient))
                | (
                    Operation::Transfer { recipient, .. }
                    | Operation::TransferItem { recipient, .. }
                    | Operation::MintEditions { recipient, .. }
                    | Operation::RecoverAccount { account: recipient, .. },
                    _,
                ) => accounts.push(recipient),
                _ => {}
            }
        }
        events.push((accounts, AccountHistoryEntry::Transaction(entry)));
    }
    events
}

pub fn get_transaction(entry: &AccountHistoryEntry) -> Option<TransactionEntry> {
    match entry {
        AccountHistoryEntry::Transaction(transaction) => Some(transaction.clone()),
        _ => None,
    }
}

impl Node {
    pub fn check_records(&self) {
        let ledger = self.chain.read_ledger().clone();
        let accounts = scan_table(|id| ledger.get_account(AccountId(id as u32)));
        let keys = accounts
            .iter()
            .flat_map(|entry| [Some(entry.record.public_key), get_recovery_key(&entry.record)]);
        for key in HashSet::<_>::from_iter(keys.flatten()) {
            let read_accounts =
                |key| self.read_list(None, |index, page| index.read_accounts(key, page));
            let expected = filter_records(&accounts, |account| account.public_key == key);
            assert_eq!(read_accounts(AccountKey::Public(key)), expected);
            let expected =
                filter_records(&accounts, |account| get_recovery_key(account) == Some(key));
            assert_eq!(read_accounts(AccountKey::Recovery(key)), expected);
        }

        let items = scan_table(|id| ledger.get_item(ItemId(id)));
        self.check_listings(None, &items);
        let mut collections = scan_table(|id| ledger.get_collection(CollectionId(id)));
        collections.reverse();
        assert_eq!(
            self.read_list(None, |index, page| index.read_collections(None, page)),
            collections
        );
        for entry in &collections {
            let (id, issuer) = (CollectionId(entry.id), entry.record.issuer);
            let expected = filter_records(&collections, |collection| collection.issuer == issuer);
            assert_eq!(
                self.read_list(None, |index, page| index.read_collections(Some(issuer), page)),
                expected
            );
            let members = filter_records(&items, |item| {
                item.edition.is_some_and(|edition| edition.collection == id)
            });
            assert_eq!(
                self.read_list(None, |index, page| index.read_collection_items(id, page)),
                members
            );
            self.check_listings(Some(id), &members);
        }
        for owner in accounts.iter().map(|account| AccountId(account.id as u32)) {
            let expected = filter_records(&items, |item| item.owner == Owner::Account(owner));
            assert_eq!(self.read_list(None, |index, page| index.read_items(owner, page)), expected);
        }

        let mut draws = scan_draws(&ledger);
        draws.reverse();
        assert_eq!(self.read_list(None, |index, page| index.read_draws(None.into(), page)), draws);
        for stage in DrawStage::ALL {
            let expected = filter_records(&draws, |draw| DrawStage::from(&draw.status) == stage);
            let actual =
                self.read_list(None, |index, page| index.read_draws(Some(stage).into(), page));
            assert_eq!(actual, expected);
        }
    }

    fn check_listings(&self, collection: Option<CollectionId>, items: &[RecordEntry<Item>]) {
        let read_listings = |min_price, max_price, sort| {
            let filter = ListingFilter { collection, asset: None, min_price, max_price, sort };
            self.read_list(None, |index, page| index.read_listings(filter, page))
        };
        let mut expected = filter_records(items, |item| item.price.is_some());
        assert_eq!(read_listings(None, None, None), expected);
        expected.sort_by_key(|entry| entry.record.price);
        assert_eq!(read_listings(None, None, Some(ListingOrder::PriceAscending)), expected);
        let (min_price, max_price) = (Some(Amount(1)), Some(Amount(7)));
        expected.retain(|entry| (min_price..=max_price).contains(&entry.record.price));
        assert_eq!(read_listings(min_price, max_price, None), expected);
        expected.reverse();
        assert_eq!(
            read_listings(min_price, max_price, Some(ListingOrder::PriceDescending)),
            expected
        );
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
        }
        assert_eq!(self.get_first_height(), first_height);
        self.check_tickets_and_trades(first_height);
        self.check_statements(first_height);
        self.check_past_accounts(Height(first_height.0 - 1));
    }
}
