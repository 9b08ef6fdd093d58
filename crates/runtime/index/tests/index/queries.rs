//! Answers, cursors and errors of an intact index.

use std::collections::BTreeSet;

use dervanta_api::{IndexBackend, MarketIndex, PageRequest};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_index::ChainSource;
use dervanta_types::api::ErrorCode::*;
use dervanta_types::marketplace::*;
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::{GENESIS_LISTING, TestChain};
use crate::expectations::{get_transaction, scan_events};
use crate::fixture::{Fixture, build_listing, build_ticket_purchase, build_transaction};
use crate::support::{Node, PAGE_LIMIT, get_error_code};

#[test]
fn matches_brute_force_scan() {
    let mut stages = BTreeSet::new();
    for seed in 0..6 {
        let (chain, directory) = (TestChain::new(seed), TempDir::new().unwrap());
        let node = Node::start(&chain, directory.path());
        for block_count in [0, 1, 1, 2, 1, 9, 1, 1, 20, 1, 3, 1, 1, 30] {
            node.execute_random_blocks(block_count);
            node.check_records();
            let draws = node.read_list(None, |index, page| index.read_draws(None.into(), page));
            stages.extend(draws.iter().map(|draw| DrawStage::from(&draw.record.status)));
        }
        node.check_history(Height(1));
    }
    assert_eq!(stages, DrawStage::ALL.into());
}

#[test]
fn attributes_each_sale_within_a_block_to_its_seller() {
    let (chain, directory) = (TestChain::new(0), TempDir::new().unwrap());
    let purchase = Operation::BuyItem { item: GENESIS_LISTING, price: Amount(7) };
    let operations =
        [(2, purchase.clone()), (2, build_listing(GENESIS_LISTING.0, 7)), (3, purchase)];
    chain.execute_operations(&operations);
    let node = Node::start(&chain, directory.path());
    let list_senders = |account| -> Vec<_> {
        let history =
            node.read_list(Some(Height(1)), |index, page| index.read_history(account, page));
        history.iter().filter_map(get_transaction).map(|entry| entry.sender.0).collect()
    };
    assert_eq!(list_senders(AccountId(1)), [2]);
    assert_eq!(list_senders(AccountId(2)), [3, 2, 2]);
    assert_eq!(list_senders(AccountId(3)), [3]);
}

#[test]
fn continues_pages_while_blocks_arrive() {
    let (chain, directory) = (TestChain::new(1), TempDir::new().unwrap());
    chain.states.write()[0].parameters.recent_draw_bytes = u32::MAX;
    let node = Node::start(&chain, directory.path());
    node.execute_random_blocks(30);
    let read_history = |index: &_, page| IndexBackend::read_history(index, AccountId(0), page);
    let read_draws = |index: &_, page| IndexBackend::read_draws(index, None.into(), page);
    let history = node.read_list(Some(Height(1)), read_history);
    let draw_ids: Vec<_> = node.read_list(None, read_draws).iter().map(|draw| draw.id).collect();
    let history_cursor = read_history(&node.index, node.create_request(None)).unwrap().next_cursor;
    let draw_cursor = read_draws(&node.index, node.create_request(None)).unwrap().next_cursor;

    node.execute_random_blocks(10);
    assert!(node.read_list(Some(Height(1)), read_history).len() > history.len());
    assert!(node.read_list(None, read_draws).len() > draw_ids.len());
    let second_page = PAGE_LIMIT..2 * PAGE_LIMIT;
    let page = read_history(&node.index, node.create_request(history_cursor)).unwrap();
    assert_eq!(page.entries, history[second_page.clone()]);
    let page = read_draws(&node.index, node.create_request(draw_cursor)).unwrap();
    assert_eq!(Vec::from_iter(page.entries.iter().map(|draw| draw.id)), draw_ids[second_page]);
}

#[test]
fn lagging_node_refuses_the_cursor_of_a_later_page() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [node, lagging_node] =
        [0, 1].map(|index| Node::start(&TestChain::new(0), directories[index].path()));
    let owner = AccountId(node.chain.read_ledger().get_summary().account_count);
    let mints = vec![(0, Operation::MintItem { name: "item".into() }); 3 * PAGE_LIMIT];
    node.chain.execute_operations(&mints);
    let read_items = |node: &Node, owner, cursor| {
        node.index.read_items(owner, node.create_request(cursor)).map(|page| page.entries)
    };
    let page =
        node.read_when_ready(|index| index.read_items(AccountId(0), node.create_request(None)));
    let cursor = page.unwrap().next_cursor;
    lagging_node.check_records();
    // The node cannot deny `owner` either.
    for owner in [AccountId(0), owner] {
        assert_eq!(get_error_code(read_items(&lagging_node, owner, cursor)), HeightNotReached);
    }
    let result = lagging_node.index.read_draws(None.into(), lagging_node.create_request(cursor));
    assert_eq!(get_error_code(result), HeightNotReached);
    let history_request = lagging_node.create_request(Some(Cursor(1 << 32)));
    let result = lagging_node.index.read_history(owner, history_request);
    assert_eq!(get_error_code(result), HeightNotReached);

    lagging_node.chain.execute_operations(&mints);
    let entries = lagging_node.read_when_ready(|_| read_items(&lagging_node, AccountId(0), cursor));
    assert_eq!(entries.unwrap(), read_items(&node, AccountId(0), cursor).unwrap());
}

#[test]
fn reports_lag_until_a_block_is_repaired() {
    let (chain, directory) = (TestChain::new(2), TempDir::new().unwrap());
    chain.availability.lock().damaged_height = Some(Height(20));
    let node = Node::start(&chain, directory.path());
    node.execute_random_blocks(40);
    node.wait_until(|| node.index.get_history_height() == Some(Height(19)));
    node.check_records();
    let request = node.create_request(None);
    let error = node.index.read_history(AccountId(0), request).unwrap_err();
    assert_eq!(error.code, HeightNotReached);
    assert_eq!(error.message, "the index lags at height 19; expected 40");
    let stale_request = PageRequest { min_height: Height(0), ..request };
    assert_eq!(node.index.read_history(AccountId(0), stale_request).unwrap().height, Height(19));
    let result = node.index.read_block_transactions(Height(20), stale_request);
    assert_eq!(get_error_code(result), HeightNotReached);
    assert_eq!(*chain.retention_height.lock(), Some(Height(16)));

    chain.availability.lock().damaged_height = None;
    node.check_history(Height(1));
}

#[test]
fn distinguishes_unknown_not_final_and_pruned() {
    let (chain, directory) = (TestChain::new(3), TempDir::new().unwrap());
    chain.execute_random_blocks(80);
    chain.availability.lock().base_height = Height(10);
    let node = Node::start(&chain, directory.path());
    node.check_history(Height(11));
    let (index, request) = (&node.index, node.create_request(None));

    assert_eq!(index.read_block_transactions(Height(0), request).unwrap().entries, []);
    assert_eq!(get_error_code(index.read_block_transactions(Height(10), request)), Pruned);
    assert_eq!(get_error_code(index.read_block_transactions(Height(81), request)), NotFinal);
    let unknown_account = AccountId(chain.read_ledger().get_summary().account_count);
    assert_eq!(get_error_code(index.read_items(unknown_account, request)), NotFound);
    assert_eq!(get_error_code(index.read_tickets(unknown_account, request)), NotFound);
    assert_eq!(get_error_code(index.read_history(unknown_account, request)), NotFound);
    let unknown_key = AccountKey::Public(Ed25519PublicKey([9; 32]));
    assert_eq!(node.read_list(None, |index, page| index.read_accounts(unknown_key, page)), []);

    // This ID shares the indexed prefix of an executed one.
    let events = scan_events(&chain, Height(11));
    let mut id = events.iter().find_map(|(_, entry)| get_transaction(entry)).unwrap().id;
    id.0[31] ^= 1;
    let get_lookup_error = |expiry: Option<u64>| {
        get_error_code(index.read_transaction(id, expiry.map(Height), Height(0)))
    };
    let codes = [None, Some(70), Some(71), Some(80), Some(81)].map(get_lookup_error);
    assert_eq!(codes, [Pruned, Pruned, NotFound, NotFound, NotFinal]);
    chain.availability.lock().pending_id = Some(id);
    assert_eq!(get_lookup_error(None), NotFinal);
}

#[test]
fn answers_a_history_request_completely_or_states_its_first_height() {
    let (chain, directory) = (TestChain::new(3), TempDir::new().unwrap());
    chain.execute_random_blocks(40);
    chain.availability.lock().base_height = Height(10);
    let node = Node::start(&chain, directory.path());
    let (index, account) = (&node.index, AccountId(0));
    let list_history = |height| {
        node.read_list(Some(Height(height)), |index, page| index.read_history(account, page))
    };
    let (entries, recent_entries) = (list_history(11), list_history(30));
    assert!((1..entries.len()).contains(&recent_entries.len()));
    assert!(entries.starts_with(&recent_entries));
    assert_eq!(list_history(41), []);

    for from_height in [None, Some(Height(0)), Some(Height(10))] {
        let page = PageRequest { range: HistoryRange { from_height }, ..node.create_request(None) };
        let period = StatementPeriod { from_height, to_height: None };
        for error in [
            index.read_history(account, page).unwrap_err(),
            index.read_tickets(account, page).unwrap_err(),
            index.read_trades(ItemId(0), page).unwrap_err(),
            index.read_statement(account, AssetId::COIN, period, page).unwrap_err(),
            index.read_transaction(TransactionId([7; 32]), None, Height(0)).unwrap_err(),
        ] {
            assert_eq!((error.code, error.first_height), (Pruned, Some(Height(11))));
        }
    }
}

#[test]
fn rejects_cursors_outside_a_list() {
    let (chain, directory) = (TestChain::new(4), TempDir::new().unwrap());
    chain.execute_random_blocks(12);
    chain.availability.lock().base_height = Height(5);
    let node = Node::start(&chain, directory.path());
    node.check_history(Height(6));
    let (index, account) = (&node.index, AccountId(0));
    let request = |value| node.create_request(Some(Cursor(value)));
    assert_eq!(get_error_code(index.read_holdings(account, request(1 << 32))), InvalidRequest);
    assert_eq!(get_error_code(index.read_history(account, request(u128::MAX))), InvalidRequest);
    assert_eq!(get_error_code(index.read_history(account, request(5 << 32))), Pruned);
    assert_eq!(get_error_code(index.read_tickets(account, request(13 << 32))), HeightNotReached);
    for cursor in [7 << 32, 8 << 32 | 1 << 31] {
        let result = index.read_block_transactions(Height(7), request(cursor));
        assert_eq!(get_error_code(result), InvalidRequest);
    }
}

#[test]
fn ends_a_page_of_draws_at_the_limit_of_winners() {
    let (chain, directory) = (TestChain::new(0), TempDir::new().unwrap());
    let (name, ticket_price, ticket_cap) = ("draw".to_owned(), Amount(0), 7000);
    let terms =
        DrawTerms { name, ticket_price, ticket_cap, close_time_ms: u64::MAX, prizes: Vec::new() };
    let tier = PrizeTier { winner_count: ticket_cap, amount: Amount(0), revenue_share_ppm: 0 };
    let creation = Operation::CreateDrawWithRules {
        terms: terms.into(),
        rules: vec![DrawRule::PrizeTier(tier)],
    };
    let operations =
        (0..3).flat_map(|draw| [creation.clone(), build_ticket_purchase(draw, ticket_cap)]);
    chain.execute_block(
        operations
            .zip(0..)
            .map(|(operation, salt)| build_transaction(0, 1, salt, operation))
            .collect(),
    );
    chain.execute_block(Vec::new());
    let node = Node::start(&chain, directory.path());
    let page = node
        .read_when_ready(|index| index.read_draws(None.into(), node.create_request(None)))
        .unwrap();
    assert_eq!((page.entries.len(), page.next_cursor), (2, Some(Cursor(2 << 64))));
    let tickets =
        node.read_list(Some(Height(1)), |index, page| index.read_tickets(AccountId(0), page));
    assert_eq!(Vec::from_iter(tickets.iter().map(|entry| entry.prize_count)), [ticket_cap; 3]);
}

#[test]
fn lagging_node_refuses_the_cursor_of_a_price() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [node, lagging_node] = [0, 1].map(|index| {
        Node::start(&TestChain::from_fixture(0, Fixture::new()), directories[index].path())
    });
    let listings = [(0, build_listing(0, 8)), (1, build_listing(1, 9))];
    node.chain.execute_operations(&listings);
    let filter = ListingFilter { sort: Some(ListingOrder::PriceAscending), ..Default::default() };
    let mut request = node.create_request(None);
    request.list.limit = 1;
    let page = node.read_when_ready(|index| index.read_listings(filter, request)).unwrap();
    lagging_node.check_records();
    let request = lagging_node.create_request(page.next_cursor);
    let error = lagging_node.index.read_listings(filter, request).unwrap_err();
    assert_eq!(error.code, HeightNotReached);

    lagging_node.chain.execute_operations(&listings);
    let page = lagging_node.read_when_ready(|index| index.read_listings(filter, request));
    assert_eq!(Vec::from_iter(page.unwrap().entries.iter().map(|entry| entry.id)), [1]);
}
