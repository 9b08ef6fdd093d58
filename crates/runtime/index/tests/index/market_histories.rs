//! Each change of an item's owner, and each prize of a play, is in the histories of its accounts.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use dervanta_api::{AccountEventRequest, IndexBackend, PageRequest};
use dervanta_index::ChainSource;
use dervanta_ledger_fixture::market::*;
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_types::marketplace::{AccountHistoryEntry, PrizeEntry, ReturnEntry, WinningPlay};
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::expectations::get_transaction;
use crate::fixture::{CHAIN_ID, build_draw, build_ticket_purchase};
use crate::support::Node;

/// In block 1, account 0 buys an item of account 1 for 0 units, and one of account 2 with a full commission.
fn create_chain(seed: u64) -> Arc<TestChain> {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    chain.execute_operations(&[
        (0, build_asset(None)),
        (0, build_asset_mint(1, 1_000, 0)),
        (1, build_market_listing(1, (1, 0), None, None)),
        (2, build_market_listing(2, (1, 9), None, build_commission(5, MAX_SHARE_PPM))),
        (0, build_market_purchase(1, 1, 0)),
        (0, build_market_purchase(2, 1, 9)),
    ]);
    let mut workload = MarketWorkload::new(seed);
    (0..60).for_each(|_| chain.execute_block(workload.generate_block(&chain.read_ledger())));
    chain
}

fn read_histories(node: &Node) -> Vec<Vec<AccountHistoryEntry>> {
    let read_history =
        |account| node.read_list(Some(Height(1)), |index, page| index.read_history(account, page));
    node.list_accounts().into_iter().map(read_history).collect()
}

fn read_event_transactions(node: &Node, account: AccountId) -> BTreeSet<TransactionId> {
    let (mut ids, end) = (BTreeSet::new(), EventId::create_end(node.chain.get_height()));
    let mut last_id = EventId::create_end(Height(0));
    while last_id < end {
        let (accounts, topics) = (Arc::from([account]), vec![EventTopic::Transaction]);
        let request = AccountEventRequest { accounts, topics, ids: last_id.get_next()..=end };
        let page = node.read_when_ready(|index| index.read_account_events(&request)).unwrap();
        for (_, data) in page.events {
            let EventData::Transaction(transaction) = data else { panic!("unexpected {data:?}") };
            ids.insert(transaction.id);
        }
        last_id = page.last_id;
    }
    ids
}

/// Returns the owners that each transaction has changed, by a comparison of states instead of the trace.
fn scan_ownership_changes(chain: &TestChain) -> Vec<(AccountId, TransactionId)> {
    let mut changes = Vec::new();
    for (parent, (transactions, _)) in chain.states.read().iter().zip(&*chain.blocks.lock()) {
        let ledgers = Vec::from_iter((0..=transactions.len()).map(|count| {
            let mut state = parent.clone();
            state.execute_block(&transactions[..count]);
            state.ledger
        }));
        for (pair, transaction) in ledgers.windows(2).zip(transactions) {
            for index in 0..pair[1].get_summary().item_count {
                let [old, new] = [0, 1].map(|side| Some(pair[side].get_item(ItemId(index))?.owner));
                let owners = [old, new].into_iter().flatten().filter(|_| old != new);
                let id = || transaction.body.compute_id(&CHAIN_ID);
                changes.extend(owners.filter_map(|owner| Some((owner.get_account()?, id()))));
            }
        }
    }
    changes
}

/// Returns the prizes of the plays of `account`, newest first.
fn scan_play_prizes(chain: &TestChain, account: AccountId) -> Vec<PrizeEntry> {
    let mut prizes = Vec::new();
    for ledger in chain.states.read().iter().map(|state| &state.ledger) {
        let height = ledger.get_height();
        let plays = ledger.iter_settled_plays().zip(0..);
        for (settled, play_index) in plays.filter(|play| play.0.play.recipient == account) {
            let (table, draw) = (settled.play.table, PrizeEntry::NO_DRAW);
            let play = Some(WinningPlay { table, height: Height(height.0 - 1), play_index });
            prizes.extend(settled.results.iter().zip(0..).filter_map(|(result, ticket)| {
                Some(PrizeEntry { height, draw, ticket, prize: result.prize?, play })
            }));
        }
    }
    prizes.into_iter().rev().collect()
}

#[test]
fn histories_have_every_change_of_an_owner_and_every_prize_of_a_play() {
    let (mut change_count, mut prize_count) = (0, 0);
    for seed in 0..3 {
        let (chain, directory) = (create_chain(seed), TempDir::new().unwrap());
        let (node, changes) =
            (Node::start(&chain, directory.path()), scan_ownership_changes(&chain));
        for (account, history) in node.list_accounts().into_iter().zip(read_histories(&node)) {
            let transactions = history.iter().filter_map(get_transaction);
            let ids = BTreeSet::from_iter(transactions.map(|transaction| transaction.id));
            for (_, id) in changes.iter().filter(|change| change.0 == account) {
                assert!(ids.contains(id), "the history of account {account} lacks {id}");
                change_count += 1;
            }
            assert_eq!(read_event_transactions(&node, account), ids);
            let prizes = Vec::from_iter(history.into_iter().filter_map(|entry| match entry {
                AccountHistoryEntry::Prize(prize) if prize.play.is_some() => Some(prize),
                _ => None,
            }));
            assert_eq!(prizes, scan_play_prizes(&chain, account));
            prize_count += prizes.len();
        }
    }
    assert!(change_count > 100 && prize_count > 20, "{change_count}, {prize_count}");
}

/// Returns the history of `account` without its returned prizes, and those, both oldest first.
fn read_returns(node: &Node, account: AccountId) -> (Vec<AccountHistoryEntry>, Vec<ReturnEntry>) {
    let [mut plain_entries, entries] = [false, true].map(|has_returns| {
        node.read_list(Some(Height(1)), |index, page| {
            index.read_history(account, PageRequest { has_returns, ..page })
        })
    });
    let (mut others, mut returns) = (Vec::new(), Vec::new());
    for entry in entries.into_iter().rev() {
        match entry {
            AccountHistoryEntry::Return(entry) => returns.push(entry),
            entry => others.push(entry),
        }
    }
    plain_entries.reverse();
    assert_eq!(others, plain_entries);
    (others, returns)
}

#[test]
fn history_has_the_return_of_each_unsold_prize() {
    const CLOSE_HEIGHT: u64 = 3;
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    let (directory, creator) = (TempDir::new().unwrap(), AccountId(0));
    let first_item = chain.read_ledger().get_summary().item_count;
    let [won_item, unsold_item, table_item] = [0, 1, 2].map(|offset| ItemId(first_item + offset));
    chain.execute_operations(&[(0, build_royalty_collection(3, 0)), (0, build_editions(0, 3, 0))]);
    let prizes = [Prize::Item(won_item), Prize::Item(unsold_item), Prize::Coins(Amount(7))];
    let outcomes = [(1, TablePrize::Item(table_item)), (2, build_amount_prize(0, 4))];
    chain.execute_operations(&[
        (0, build_draw(1, 5, CLOSE_HEIGHT, &prizes)),
        (0, build_ticket_purchase(0, 1)),
        (0, build_table(TableKind::Series, (0, 1), &outcomes)),
        (0, build_table_closure(0)),
    ]);
    (0..=CLOSE_HEIGHT).for_each(|_| chain.execute_block(Vec::new()));

    let (others, returns) = read_returns(&Node::start(&chain, directory.path()), creator);
    assert!(
        matches!(others.last(), Some(AccountHistoryEntry::Prize(entry)) if entry.prize == prizes[0])
    );
    let (draw, table) = (Some(DrawId(0)), Some(TableId(0)));
    assert_eq!(
        Vec::from_iter(returns.iter().map(|entry| (entry.draw, entry.table, entry.prize))),
        [
            (None, table, Prize::Item(table_item)),
            (None, table, Prize::Coins(Amount(8))),
            (draw, None, prizes[1]),
            (draw, None, prizes[2]),
        ]
    );
}

#[test]
fn history_explains_each_item_that_leaves_an_escrow_without_a_transaction() {
    let mut return_count = 0;
    for seed in 0..3 {
        let (chain, directory) = (create_chain(seed), TempDir::new().unwrap());
        let node = Node::start(&chain, directory.path());
        let mut explained = BTreeSet::new();
        for account in (0..chain.read_ledger().get_summary().account_count).map(AccountId) {
            let (others, returns) = read_returns(&node, account);
            return_count += returns.len();
            let wins = others.iter().filter_map(|entry| match entry {
                AccountHistoryEntry::Prize(entry) => Some((entry.height, entry.prize)),
                _ => None,
            });
            for (height, prize) in
                wins.chain(returns.iter().map(|entry| (entry.height, entry.prize)))
            {
                let Prize::Item(item) = prize else { continue };
                assert!(explained.insert((height, item)), "item {item} has two entries");
            }
        }
        for states in chain.states.read().windows(2) {
            let (before, after) = (&states[0].ledger, &states[1].ledger);
            for item in (0..before.get_summary().item_count).map(ItemId) {
                let [old, new] = [before, after].map(|ledger| ledger.get_item(item).unwrap().owner);
                let is_released = match old {
                    Owner::Table(_) => new != old,
                    Owner::Draw(id) => {
                        new != old
                            && after
                                .get_draw(id)
                                .is_some_and(|draw| draw.status != DrawStatus::Cancelled)
                    }
                    _ => false,
                };
                assert!(
                    !is_released || explained.contains(&(after.get_height(), item)),
                    "item {item}"
                );
            }
        }
    }
    assert!(return_count > 10, "{return_count}");
}

/// Removes the keys that the first release of protocol version 4 did not write, and returns their number.
fn remove_new_keys(directory: &Path) -> usize {
    let database = fjall::Database::builder(directory.join("index")).open().unwrap();
    let keyspace = database.keyspace("history", Default::default).unwrap();
    let create_sale_key = |seller: u32, transaction_index: u32| {
        let slot = (1 << 31) + transaction_index;
        [&[4][..], &seller.to_be_bytes(), &1_u64.to_be_bytes(), &slot.to_be_bytes()].concat()
    };
    let is_new = |key: &[u8]| {
        let is_play_prize = matches!(key[0], 3 | 4) && key[key.len() - 4] >> 6 == 1;
        is_play_prize || key == [22] || key == create_sale_key(1, 4) || key == create_sale_key(2, 5)
    };
    let keys = keyspace.iter().map(|entry| entry.key().unwrap());
    let keys = Vec::from_iter(keys.filter(|key| is_new(key)));
    keys.iter().for_each(|key| keyspace.remove(key.clone()).unwrap());
    database.persist(fjall::PersistMode::SyncAll).unwrap();
    keys.len()
}

/// Removes the returned prizes, and the key of their height.
fn remove_returns(directory: &Path) {
    let database = fjall::Database::builder(directory.join("index")).open().unwrap();
    let keyspace = database.keyspace("history", Default::default).unwrap();
    let is_return = |key: &[u8]| matches!(key[0], 3 | 4) && key[key.len() - 4] >> 5 == 1;
    let keys = keyspace.iter().map(|entry| entry.key().unwrap());
    let keys = Vec::from_iter(keys.filter(|key| is_return(key) || **key == [23]));
    keys.iter().for_each(|key| keyspace.remove(key.clone()).unwrap());
    database.persist(fjall::PersistMode::SyncAll).unwrap();
}

fn list_returns(node: &Node, chain: &TestChain) -> Vec<ReturnEntry> {
    let accounts = (0..chain.read_ledger().get_summary().account_count).map(AccountId);
    let read_entries = |account| {
        node.read_list(Some(Height(1)), |index, page| {
            index.read_history(account, PageRequest { has_returns: true, ..page })
        })
    };
    Vec::from_iter(accounts.flat_map(read_entries).filter_map(|entry| match entry {
        AccountHistoryEntry::Return(entry) => Some(entry),
        _ => None,
    }))
}

#[test]
fn older_history_gains_the_returns_of_each_block_that_the_node_can_execute() {
    for base_height in [0, 10].map(Height) {
        let (chain, directory) = (create_chain(0), TempDir::new().unwrap());
        let mut expected = list_returns(&Node::start(&chain, directory.path()), &chain);
        expected.retain(|entry| entry.height > base_height);
        assert!(!expected.is_empty());
        remove_returns(directory.path());

        chain.availability.lock().base_height = base_height;
        let node = Node::start(&chain, directory.path());
        node.wait_until(|| list_returns(&node, &chain) == expected);
    }
}

#[test]
fn older_history_gains_the_returns_above_a_lost_block_and_the_others_after_its_repair() {
    let (chain, directory) = (create_chain(0), TempDir::new().unwrap());
    let expected = list_returns(&Node::start(&chain, directory.path()), &chain);
    // The first return follows height 5, and the next snapshot has height 10.
    let later_returns =
        Vec::from_iter(expected.iter().filter(|entry| entry.height > Height(10)).cloned());
    assert!((1..expected.len()).contains(&later_returns.len()));
    remove_returns(directory.path());

    chain.availability.lock().damaged_height = Some(Height(6));
    let node = Node::start(&chain, directory.path());
    node.wait_until(|| list_returns(&node, &chain) == later_returns);
    drop(node);

    for damaged_height in [None, Some(Height(1))] {
        chain.availability.lock().damaged_height = damaged_height;
        let node = Node::start(&chain, directory.path());
        node.wait_until(|| list_returns(&node, &chain) == expected);
        drop(node);
        remove_returns(directory.path());
    }
}

#[test]
fn completes_an_older_history_without_its_blocks() {
    let (chain, directory) = (create_chain(0), TempDir::new().unwrap());
    let expected = read_histories(&Node::start(&chain, directory.path()));
    let accounts = (0..expected.len() as u32).map(AccountId);
    let prize_count: usize = accounts.map(|id| scan_play_prizes(&chain, id).len()).sum();
    assert!(prize_count > 0);
    assert_eq!(remove_new_keys(directory.path()), 2 * prize_count + 3);

    chain.availability.lock().base_height = chain.get_height();
    assert_eq!(read_histories(&Node::start(&chain, directory.path())), expected);
}
