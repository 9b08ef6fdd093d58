//! The market's lists, statements and events, compared with the ledger.

use std::sync::Arc;

use dervanta_api::{AccountEventRequest, IndexBackend, MarketIndex};
use dervanta_index::ChainSource;
use dervanta_ledger::{Ledger, RecordChange};
use dervanta_ledger_fixture::market::*;
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_types::market_api::*;
use dervanta_types::marketplace::{DrawFilter, ListingFilter, ListingOrder, RecordEntry};
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::support::Node;

pub fn list_ids<R>(entries: Vec<RecordEntry<R>>) -> Vec<u64> {
    entries.into_iter().map(|entry| entry.id).collect()
}

/// Returns the IDs of the matching `records`, descending.
fn select_ids<R>(
    records: impl Iterator<Item = RecordChange<R>>,
    is_match: impl Fn(u64, &R) -> bool,
) -> Vec<u64> {
    let records = records.filter(|change| is_match(change.id, change.new.as_ref().unwrap()));
    Vec::from_iter(records.map(|change| change.id)).into_iter().rev().collect()
}

fn iter_accounts(ledger: &Ledger) -> impl Iterator<Item = AccountId> {
    (0..ledger.get_summary().account_count).map(AccountId)
}

/// Runs a random market, and calls `check_node` every 20 blocks.
fn run_market(mut check_node: impl FnMut(&Node, &Ledger)) {
    let (chain, mut workload) =
        (TestChain::from_fixture(0, MarketWorkload::create_fixture()), MarketWorkload::new(1));
    let directory = TempDir::new().unwrap();
    let mut node = None;
    for _ in 0..4 {
        (0..20).for_each(|_| chain.execute_block(workload.generate_block(&chain.read_ledger())));
        check_node(
            node.get_or_insert_with(|| Node::start(&chain, directory.path())),
            &chain.read_ledger(),
        );
    }
}

#[test]
fn lists_the_records_of_each_account() {
    let mut entry_counts = [0; 7];
    run_market(|node, ledger| {
        for account in iter_accounts(ledger) {
            let (creator, min_grant) =
                (Some(account), ledger.get_account_grants(account).min_grant);
            let open_tables = TableFilter { creator, status: Some(TableStatus::Open) };
            let collections = (0..ledger.get_summary().collections.leaf_count).map(CollectionId);
            let lists = [
                (
                    list_ids(node.read_list(None, |index, page| index.read_assets(creator, page))),
                    select_ids(ledger.diff_assets(None), |_, asset| asset.issuer == account)
                        .iter()
                        .map(|index| index + 1)
                        .collect(),
                ),
                (
                    list_ids(
                        node.read_list(None, |index, page| index.read_holdings(account, page)),
                    ),
                    ledger
                        .iter_holdings(account, AssetId::COIN)
                        .map(|holding| holding.key.asset.0.into())
                        .collect(),
                ),
                (
                    list_ids(
                        node.read_list(None, |index, page| index.read_tables(open_tables, page)),
                    ),
                    select_ids(ledger.diff_tables(None), |_, table| {
                        (table.creator, table.status) == (account, TableStatus::Open)
                    }),
                ),
                (
                    list_ids(node.read_list(None, |index, page| {
                        index.read_offers(OfferFilter::Bidder(account), page)
                    })),
                    select_ids(ledger.diff_offers(None), |_, offer| offer.bidder == account),
                ),
                (
                    list_ids(node.read_list(None, |index, page| index.read_grants(account, page))),
                    select_ids(ledger.diff_grants(None), |id, grant| {
                        grant.account == account
                            && id >= min_grant.0.into()
                            && grant.terms.expiry_time_ms > node.chain.read_timed_ledger().1
                    }),
                ),
                (
                    list_ids(node.read_list(None, |index, page| {
                        index.read_draws(DrawFilter { creator, status: None }, page)
                    })),
                    select_ids(ledger.diff_draws(None), |_, draw| draw.creator == account),
                ),
                (
                    collections
                        .clone()
                        .flat_map(|id| {
                            list_ids(node.read_list(None, |index, page| {
                                index.read_owned_editions(account, id, page)
                            }))
                            .into_iter()
                            .rev()
                        })
                        .collect(),
                    collections
                        .flat_map(|id| {
                            select_ids(ledger.diff_items(None), |_, item| {
                                (item.owner, item.get_collection())
                                    == (Owner::Account(account), Some(id))
                            })
                        })
                        .collect(),
                ),
            ];
            for (list_index, (actual, expected)) in lists.into_iter().enumerate() {
                assert_eq!(actual, expected, "list {list_index} of account {account}");
                entry_counts[list_index] += actual.len();
            }
        }
    });
    assert!(!entry_counts.contains(&0), "{entry_counts:?}");
}

#[test]
fn lists_and_proves_every_play_and_every_change_of_a_holding() {
    let (mut play_count, mut row_count) = (0, 0);
    run_market(|node, ledger| {
        for account in iter_accounts(ledger) {
            let (mut events, end) = (Vec::new(), EventId::create_end(ledger.get_height()));
            let mut last_id = EventId::create_end(Height(0));
            while last_id < end {
                let (accounts, topics) =
                    (Arc::from([account]), vec![EventTopic::Holding, EventTopic::Play]);
                let request =
                    AccountEventRequest { accounts, topics, ids: last_id.get_next()..=end };
                let page =
                    node.read_when_ready(|index| index.read_account_events(&request)).unwrap();
                events.extend(page.events.into_iter().map(|(_, data)| data));
                last_id = page.last_id;
            }
            let plays = node.read_list(Some(Height(1)), |index, page| {
                index.read_plays(PlayFilter::Recipient(account), page)
            });
            let states = node.chain.states.read().clone();
            let settled_plays = states.iter().flat_map(|state| state.ledger.iter_settled_plays());
            assert_eq!(
                plays.len(),
                settled_plays.filter(|settled| settled.play.recipient == account).count()
            );
            for play in plays.iter().filter(|play| play.height.0 + 2 <= ledger.get_height().0) {
                let id = PlayId { height: play.height, index: play.play_index };
                let proof = node.index.read_settlement(id).unwrap().play;
                assert_eq!(proof.leaf[0].results, play.results);
                assert_eq!(
                    Some(proof),
                    states[id.height.to_index() + 1].ledger.prove_settled_play(id.index)
                );
                play_count += 1;
            }
            let mut expected_events = Vec::from_iter(plays.into_iter().map(EventData::Play));
            for Holding { key, balance, .. } in ledger.iter_holdings(account, AssetId::COIN) {
                let (mut cursor, mut sum) = (None, 0);
                loop {
                    let request = node.create_request(cursor);
                    let page = node
                        .index
                        .read_statement(account, key.asset, Default::default(), request)
                        .unwrap();
                    for row in page.entries {
                        (sum, row_count) = (sum + row.amount.0, row_count + 1);
                        assert_eq!((row.asset, row.balance.0.into()), (key.asset, sum));
                        expected_events.push(EventData::Holding(row.into()));
                    }
                    cursor = page.next_cursor;
                    if cursor.is_none() {
                        assert_eq!((page.closing_balance, sum), (balance, balance.0.into()));
                        break;
                    }
                }
            }
            assert_eq!(events.len(), expected_events.len());
            assert!(expected_events.iter().all(|event| events.contains(event)));
        }
    });
    assert!(play_count > 20 && row_count > 100, "{play_count}, {row_count}");
}

#[test]
fn orders_offers_by_their_proceeds_and_omits_expired_listings() {
    let chain = TestChain::from_fixture(0, MarketWorkload::create_fixture());
    let [old_item, new_item] = [0, 1].map(|offset| {
        OfferTarget::Item(ItemId(chain.read_ledger().get_summary().item_count + offset))
    });
    let collection = OfferTarget::Collection(CollectionId(0));
    chain.execute_operations(&[
        (0, build_asset(None)),
        (0, build_asset_mint(1, 1_000, 0)),
        (0, build_royalty_collection(9, 500_000)),
        (0, build_editions(0, 1, 1)),
        (0, build_offer((collection, 1), (0, 200), 99, build_commission(0, 400_000))),
        (0, build_offer((old_item, 1), (0, 60), 99, None)),
        (0, build_offer((collection, 1), (0, 100), 99, None)),
        (0, build_offer((collection, 1), (1, 900), 99, None)),
        (0, build_editions(0, 1, 1)),
        (1, build_market_listing(1, (0, 30), Some(3), None)),
        (2, Operation::ListItem { item: ItemId(2), price: Amount(20) }),
        (3, build_market_listing(3, (0, 10), None, build_commission(5, 1))),
        (4, build_market_listing(4, (1, 15), None, None)),
    ]);
    let directory = TempDir::new().unwrap();
    let node = Node::start(&chain, directory.path());
    for (target, asset, expected) in [
        (old_item, 0, &[2, 1, 0][..]),
        (collection, 0, &[2, 0]),
        (old_item, 1, &[3]),
        (new_item, 0, &[]),
    ] {
        let filter = OfferFilter::Best(target, AssetId(asset));
        assert_eq!(
            list_ids(node.read_list(None, |index, page| index.read_offers(filter, page))),
            expected
        );
    }
    let list_items = |asset: Option<u32>, order| {
        let filter =
            ListingFilter { asset: asset.map(AssetId), sort: Some(order), ..Default::default() };
        list_ids(node.read_list(None, |index, page| index.read_listings(filter, page)))
    };
    assert_eq!(list_items(None, ListingOrder::Id), [2]);
    assert_eq!(list_items(Some(1), ListingOrder::Id), [4]);
    assert_eq!(list_items(Some(0), ListingOrder::PriceAscending), [3, 2, 1]);
    assert_eq!(list_items(Some(0), ListingOrder::PriceDescending), [1, 2, 3]);
    (0..2).for_each(|_| chain.execute_operations(&[]));
    assert_eq!(list_items(Some(0), ListingOrder::Id), [2, 3]);
}
