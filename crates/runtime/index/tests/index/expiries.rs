//! Listings, offers and grants leave and join the lists as the ledger refuses and accepts them.

use dervanta_api::{IndexBackend, MarketIndex};
use dervanta_ledger_fixture::market::*;
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_types::market_api::OfferFilter;
use dervanta_types::marketplace::{ListingFilter, ListingOrder};
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::fixture::ROUND_INTERVAL_MS;
use crate::support::Node;

const EXPIRY_HEIGHT: u64 = 50;
const EXPIRY_TIME_MS: u64 = EXPIRY_HEIGHT * ROUND_INTERVAL_MS;
const TARGET: OfferTarget = OfferTarget::Item(ItemId(1));

/// Returns the lengths of the lists that have the listing, the offer and the grant.
fn count_entries(node: &Node) -> [usize; 4] {
    let count_listings = |order| {
        let (asset, sort) = (Some(AssetId::COIN), Some(order));
        let filter = ListingFilter { asset, sort, ..ListingFilter::default() };
        node.read_list(None, |index, page| index.read_listings(filter, page)).len()
    };
    let filter = OfferFilter::Best(TARGET, AssetId::COIN);
    [
        count_listings(ListingOrder::Id),
        count_listings(ListingOrder::PriceAscending),
        node.read_list(None, |index, page| index.read_offers(filter, page)).len(),
        node.read_list(None, |index, page| index.read_grants(AccountId(0), page)).len(),
    ]
}

#[test]
fn lists_agree_with_the_ledger_while_the_closing_time_lags() {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    let version = chain.states.read()[0].ledger.get_account_grants(AccountId(0)).version;
    chain.execute_operations(&[
        (1, build_market_listing(1, (0, 30), Some(EXPIRY_HEIGHT), None)),
        (0, build_offer((TARGET, 1), (0, 60), EXPIRY_HEIGHT, None)),
        (0, build_grant(build_grant_terms(&[], &[], EXPIRY_HEIGHT), version)),
    ]);
    let directory = TempDir::new().unwrap();
    let node = Node::start(&chain, directory.path());
    assert_eq!(count_entries(&node), [1; 4]);
    let closing_time_ms = 2 * ROUND_INTERVAL_MS;
    // The timestamp falls twice.
    for offset_ms in [-1, 0, 9, -1, 0, -9] {
        let timestamp_ms = EXPIRY_TIME_MS.strict_add_signed(offset_ms);
        let mut state = chain.states.read().last().unwrap().clone();
        let operations = [(0, build_market_purchase(1, 0, 30))];
        let purchases = state.build_block(&operations);
        let block = state.clone().execute_deferred_block(timestamp_ms, closing_time_ms, &purchases);
        let is_for_sale = get_failure(block.results.receipts[0].outcome).is_none();
        assert_eq!(is_for_sale, offset_ms < 0);

        let results = state.execute_deferred_block(timestamp_ms, closing_time_ms, &[]).results;
        chain.blocks.lock().push((Vec::new(), results.into()));
        chain.states.write().push(state);
        let new_directory = TempDir::new().unwrap();
        for node in [&node, &Node::start(&chain, new_directory.path())] {
            assert_eq!(count_entries(node), [usize::from(is_for_sale); 4], "offset_ms {offset_ms}");
        }
    }
}

#[test]
fn grant_that_the_list_omits_does_not_count_toward_the_limit() {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    let version = chain.states.read()[0].ledger.get_account_grants(AccountId(0)).version;
    let create_grant = |height| (0, build_grant(build_grant_terms(&[], &[], height), version));
    chain.execute_operations(&vec![create_grant(EXPIRY_HEIGHT); MAX_LIVE_GRANT_COUNT as usize]);
    let directory = TempDir::new().unwrap();
    let node = Node::start(&chain, directory.path());
    let mut state = chain.states.read().last().unwrap().clone();
    let grants = state.build_block(&[create_grant(2 * EXPIRY_HEIGHT)]);
    let results =
        state.execute_deferred_block(EXPIRY_TIME_MS, 2 * ROUND_INTERVAL_MS, &grants).results;
    assert_eq!(get_failure(results.receipts[0].outcome), None);
    chain.blocks.lock().push((grants, results.into()));
    chain.states.write().push(state);
    assert_eq!(count_entries(&node)[3], 1);
}
