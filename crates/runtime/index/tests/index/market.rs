//! The lists and statements of a chain with assets, commissions, prize tables and offers.

use dervanta_api::IndexBackend;
use dervanta_index::ChainSource;
use dervanta_ledger_fixture::market::*;
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_types::marketplace::{ListingFilter, MAX_LIST_LIMIT, TicketResult, TradeKind};
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::fixture::*;
use crate::support::Node;

const FIRST_HEIGHT: Option<Height> = Some(Height(1));

#[test]
fn statements_and_trades_follow_a_random_market() {
    let (chain, mut workload) =
        (TestChain::from_fixture(0, MarketWorkload::create_fixture()), MarketWorkload::new(1));
    (0..60).for_each(|_| chain.execute_block(workload.generate_block(&chain.read_ledger())));
    let directory = TempDir::new().unwrap();
    let node = Node::start(&chain, directory.path());
    let rows = node.check_statements(Height(1));
    for cause in [
        BalanceCause::Commission,
        BalanceCause::OfferEscrow,
        BalanceCause::PlayPurchase,
        BalanceCause::PlayPrize,
        BalanceCause::TableEscrow,
    ] {
        assert!(rows.iter().any(|row| row.cause == cause), "{cause:?}");
    }
    let ledger = chain.read_ledger();
    for (id, owner, _) in ledger.iter_item_holdings() {
        let trades = node.read_list(FIRST_HEIGHT, |index, request| index.read_trades(id, request));
        if let (Owner::Account(owner), Some(trade)) = (owner, trades.first()) {
            assert_eq!(trade.owner, owner, "item {id}");
        }
        assert!(trades.windows(2).all(|pair| pair[0].previous_owner == pair[1].owner), "item {id}");
    }
}

#[test]
fn no_list_states_an_asset_as_coins_or_omits_a_commission() {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    let rules = [DrawRule::Asset(AssetId(1)), build_tier_rule(1, 70, 0)];
    chain.execute_operations(&[
        (0, build_asset(None)),
        (0, build_asset_mint(1, 1_000, 0)),
        (1, build_market_listing(1, (1, 200), None, None)),
        (2, build_market_listing(2, (0, 200), None, build_commission(5, 50_000))),
        (3, build_market_listing(3, (1, 200), None, None)),
        (0, build_market_purchase(1, 1, 200)),
        (0, build_market_purchase(2, 0, 200)),
        (0, add_draw_rules(build_draw(0, 1, 9, &[]), &rules)),
        (4, build_asset_tickets(0, 1, 1, 0)),
    ]);
    chain.execute_operations(&[]);
    let directory = TempDir::new().unwrap();
    let node = Node::start(&chain, directory.path());
    for (item, asset, commission) in [(1, 1, 0), (2, 0, 10)] {
        let trade = node
            .read_list(FIRST_HEIGHT, |index, request| index.read_trades(ItemId(item), request))[0];
        let (asset, price, commission) = (AssetId(asset), Amount(200), Amount(commission));
        let payment = SalePayment { asset, price, royalty: Amount(0), commission };
        assert_eq!(
            (trade.kind, trade.price, trade.payment),
            (TradeKind::MarketSale, None, Some(payment))
        );
    }
    let tickets = &node
        .read_list(FIRST_HEIGHT, |index, request| index.read_tickets(AccountId(4), request))[0];
    assert_eq!((tickets.result, tickets.won_coins), (TicketResult::Won, Amount(0)));
    assert_eq!(tickets.won_assets, [AssetAmount { asset: AssetId(1), amount: Amount(70) }]);
    assert_eq!(
        node.read_list(None, |index, request| index
            .read_listings(ListingFilter::default(), request)),
        []
    );
}

#[test]
fn sums_the_prizes_of_tickets_by_asset() {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    let rules = [DrawRule::Asset(AssetId(1)), build_tier_rule(300, 3, 0)];
    chain.execute_operations(&[
        (0, build_asset(None)),
        (0, build_asset_mint(1, 1_000, 0)),
        (0, add_draw_rules(build_draw(0, 300, 9, &[]), &rules)),
        (4, build_asset_tickets(0, 300, 1, 0)),
    ]);
    chain.execute_operations(&[]);
    let directory = TempDir::new().unwrap();
    let node = Node::start(&chain, directory.path());
    let tickets =
        node.read_list(FIRST_HEIGHT, |index, request| index.read_tickets(AccountId(4), request));
    assert_eq!(tickets[0].prize_count, 300);
    assert_eq!(tickets[0].won_assets, [AssetAmount { asset: AssetId(1), amount: Amount(900) }]);
}

#[test]
fn ends_a_page_of_large_transactions_at_its_size_limit() {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    // Account 1 lacks the asset, so each creation fails.
    let outcomes = vec![(u32::MAX, build_amount_prize(u32::MAX, u64::MAX)); MAX_OUTCOME_COUNT];
    let creation = build_table(TableKind::FixedOdds, (0, 1), &outcomes);
    let create_transaction = |salt| build_transaction(1, 1, salt, creation.clone());
    chain.execute_block((0..MAX_LIST_LIMIT as u64).map(create_transaction).collect());
    let directory = TempDir::new().unwrap();
    let node = Node::start(&chain, directory.path());
    let (mut request, mut lengths) = (node.create_request(None), Vec::new());
    request.list.limit = MAX_LIST_LIMIT;
    while lengths.is_empty() || request.list.cursor.is_some() {
        let page = node.read_when_ready(|index| index.read_history(AccountId(1), request)).unwrap();
        assert!(serde_json::to_vec(&page).unwrap().len() < (1 << 20) + (64 << 10));
        lengths.push(page.entries.len());
        request.list.cursor = page.next_cursor;
    }
    assert!(lengths.len() > 1 && lengths.iter().sum::<usize>() == MAX_LIST_LIMIT, "{lengths:?}");
}
