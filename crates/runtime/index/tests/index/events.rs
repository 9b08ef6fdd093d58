//! The events of accounts, against their histories and statements and the blocks' results.

use std::collections::BTreeMap;

use dervanta_api::{AccountEventRequest, IndexBackend};
use dervanta_index::ChainSource;
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::expectations::{get_transaction, scan_events};
use crate::support::Node;

fn create_id(height: Height, topic: EventTopic, offset: u32) -> EventId {
    EventId { height, index: topic.get_first_index() + offset }
}

fn scan_account_events(node: &Node, accounts: &[AccountId]) -> BTreeMap<EventId, EventData> {
    let mut events = BTreeMap::new();
    let blocks = node.chain.blocks.lock().clone();
    for (_, results) in blocks {
        let height = results.height;
        for (change, offset) in results.draw_changes.iter().zip(0..) {
            let draw =
                node.chain.states.read()[height.to_index()].ledger.get_draw(change.draw).unwrap();
            let lists = results
                .settled_draws
                .iter()
                .filter(|settled| settled.draw == change.draw && change.status == draw.status);
            let buyers =
                lists.flat_map(|settled| &settled.purchases).map(|purchase| purchase.buyer);
            if buyers.chain([draw.creator]).any(|account| accounts.contains(&account)) {
                events.insert(
                    create_id(height, EventTopic::Draw, offset),
                    EventData::Draw(DrawEvent::new(height, change)),
                );
            }
        }
        let entries = scan_events(&node.chain, height).into_iter();
        for ((participants, transaction), offset) in
            entries.filter_map(|(ids, entry)| Some((ids, get_transaction(&entry)?))).zip(0..)
        {
            if participants.iter().any(|account| accounts.contains(account)) {
                events.insert(
                    create_id(height, EventTopic::Transaction, offset),
                    EventData::Transaction(transaction.into()),
                );
            }
        }
    }
    for row in node.check_statements(Height(1)) {
        if row.height > Height(0) && accounts.contains(&row.account) {
            events.insert(
                create_id(row.height, EventTopic::Balance, row.index),
                EventData::Balance(row.into()),
            );
        }
    }
    events
}

/// Returns the events of all pages, and the number of pages.
fn read_events(
    node: &Node,
    accounts: &[AccountId],
    topics: &[EventTopic],
    mut first_id: EventId,
) -> (Vec<(EventId, EventData)>, usize) {
    let (mut pages, last_id) = (Vec::new(), EventId::create_end(node.chain.get_height()));
    while first_id <= last_id {
        let request = AccountEventRequest {
            accounts: accounts.into(),
            topics: topics.into(),
            ids: first_id..=last_id,
        };
        let page = node.read_when_ready(|index| index.read_account_events(&request)).unwrap();
        first_id = page.last_id.get_next();
        pages.push(page.events);
    }
    (pages.concat(), pages.len())
}

#[test]
fn resumes_from_any_event_without_a_gap_or_a_duplicate() {
    let (chain, directory) = (TestChain::new(8), TempDir::new().unwrap());
    let node = Node::start(&chain, directory.path());
    node.execute_random_blocks(50);
    let first_id = create_id(Height(1), EventTopic::Beacon, 0);
    for (accounts, min_page_count) in
        [(vec![AccountId(3), AccountId(3), AccountId(9999)], 1), (node.list_accounts(), 5)]
    {
        let expected = Vec::from_iter(scan_account_events(&node, &accounts));
        let (actual, page_count) = read_events(&node, &accounts, &EventTopic::ALL, first_id);
        assert_eq!(actual, expected);
        assert!(page_count >= min_page_count, "{page_count}");
        for index in (0..expected.len()).step_by(expected.len() / 20) {
            let next_id = expected[index].0.get_next();
            assert_eq!(
                read_events(&node, &accounts, &EventTopic::ALL, next_id).0,
                expected[index + 1..]
            );
        }
        for topic in EventTopic::OF_ACCOUNTS {
            let expected = Vec::from_iter(
                expected.iter().filter(|event| event.0.get_topic() == topic).cloned(),
            );
            assert!(!expected.is_empty(), "{topic:?}");
            assert_eq!(read_events(&node, &accounts, &[topic], first_id).0, expected);
        }
    }
}
