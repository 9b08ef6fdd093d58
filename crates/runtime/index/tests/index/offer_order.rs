//! The order of an item's offers follows its owner's proceeds, on every node.

use std::sync::Arc;

use dervanta_api::MarketIndex;
use dervanta_index::ChainSource;
use dervanta_ledger_fixture::market::*;
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_types::market_api::OfferFilter;
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::market_lists::list_ids;
use crate::support::Node;

/// Returns a chain on which the issuer, account 0, owns an item with a royalty of 50%. Offer 0 pays the
/// issuer 100 and others 50. Offer 1, for the collection, pays them 120 and 20.
fn create_chain() -> (Arc<TestChain>, ItemId) {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    let item = ItemId(chain.read_ledger().get_summary().item_count);
    let collection = OfferTarget::Collection(CollectionId(0));
    chain.execute_operations(&[
        (0, build_royalty_collection(9, 500_000)),
        (0, build_editions(0, 1, 0)),
        (2, build_offer((OfferTarget::Item(item), 1), (0, 100), 99, None)),
        (2, build_offer((collection, 1), (0, 200), 99, build_commission(3, 400_000))),
    ]);
    (chain, item)
}

fn list_offers(node: &Node, item: ItemId) -> Vec<u64> {
    let filter = OfferFilter::Best(OfferTarget::Item(item), AssetId::COIN);
    list_ids(node.read_list(None, |index, page| index.read_offers(filter, page)))
}

#[test]
fn orders_the_offers_for_an_issuer_without_the_royalty() {
    let ((chain, item), directory) = (create_chain(), TempDir::new().unwrap());
    let node = Node::start(&chain, directory.path());
    assert_eq!(list_offers(&node, item), [1, 0]);
    let read_page = |cursor| {
        let filter = OfferFilter::Best(OfferTarget::Item(item), AssetId::COIN);
        let mut request = node.create_request(cursor);
        request.list.limit = 1;
        node.read_when_ready(|index| index.read_offers(filter, request)).unwrap()
    };
    let cursor = read_page(None).next_cursor;

    chain.execute_operations(&[(0, Operation::TransferItem { item, recipient: AccountId(1) })]);
    assert_eq!(list_offers(&node, item), [0, 1]);
    let page = read_page(cursor);
    assert_eq!((list_ids(page.entries), page.next_cursor), (vec![0], None));
}

#[test]
fn lagging_node_refuses_the_cursor_of_an_offer() {
    let ((chain, item), directories) = (create_chain(), [(); 2].map(|()| TempDir::new().unwrap()));
    let node = Node::start(&chain, directories[0].path());
    let lagging_node = Node::start(&create_chain().0, directories[1].path());
    chain.execute_operations(&[(2, build_offer((OfferTarget::Item(item), 1), (0, 1), 99, None))]);
    let filter = OfferFilter::Best(OfferTarget::Item(item), AssetId::COIN);
    let mut request = node.create_request(None);
    request.list.limit = 2;
    let page = node.read_when_ready(|index| index.read_offers(filter, request)).unwrap();
    assert_eq!(list_offers(&lagging_node, item), [1, 0]);
    let request = lagging_node.create_request(Some(page.next_cursor.unwrap()));
    let error = lagging_node.index.read_offers(filter, request).unwrap_err();
    assert_eq!(error.code, api::ErrorCode::HeightNotReached);
}

#[test]
fn lists_no_offer_for_a_burned_item() {
    let ((chain, item), directory) = (create_chain(), TempDir::new().unwrap());
    let node = Node::start(&chain, directory.path());
    assert_eq!(list_offers(&node, item).len(), 2);
    chain.execute_operations(&[(0, Operation::BurnItem { item })]);
    assert_eq!(list_offers(&node, item), [0; 0]);
    drop(node);
    assert_eq!(list_offers(&Node::start(&chain, directory.path()), item), [0; 0]);
}
