//! Unverified entries that are very large, or have an operation that a later release has added.

use std::io::{BufRead, BufReader, Write};

use dervanta_client::*;
use dervanta_types::marketplace::{AccountHistoryEntry, ListOptions, OtherEntry};
use dervanta_types::*;
use serde_json::{Value, json};

use crate::mock::*;

const ID: TransactionId = TransactionId([7; 32]);
const OTHER_ENTRY: OtherEntry = OtherEntry { id: Some(ID), height: Some(Height(1)) };

pub fn create_entry(operation_name: &str) -> Value {
    json!({
        "kind": "transaction", "id": ID, "height": 1, "sender": 1, "expiry": 9, "salt": 0,
        "operation": { operation_name: { "recipient": 2, "amount": "1" } },
        "outcome": Outcome::Applied(Created::Nothing), "max_fee": "1", "extensions": [],
        "fee": "1", "group": null,
    })
}

/// Returns a client of a node that answers every request with `body`.
pub async fn connect_constant_node(body: String) -> Client {
    connect_scripted_node(move |_| (200, body.clone())).await
}

/// Returns a client of a node that answers each request line with the status and body of `respond`.
async fn connect_scripted_node(respond: impl Fn(&str) -> (u16, String) + Send + 'static) -> Client {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let (status, body) = respond(&lines.next().unwrap_or_default());
            lines.find(String::is_empty);
            _ = write!(stream, "HTTP/1.1 {status} OK\r\nconnection: close\r\n\r\n{body}");
        }
    });
    let client = connect_client(&create_chain(5000), &[Fault::Honest]).await;
    client.get_state().await.unwrap();
    client.with_endpoints(vec![url]).unwrap()
}

async fn connect_list_node() -> Client {
    let entries = ["added", "transfer"].map(create_entry);
    connect_constant_node(json!({ "height": 1, "entries": entries }).to_string()).await
}

#[tokio::test]
async fn history_continues_after_a_later_operation() {
    let (client, list) = (connect_list_node().await, List::for_history(AccountId(1)));
    let entries = client.get_unverified_list(&list, ListOptions::default()).await.unwrap().entries;
    assert_eq!(entries[0], AccountHistoryEntry::Other(OTHER_ENTRY));
    assert_eq!(json!(entries[0])["kind"], "other");
    assert!(matches!(entries[1], AccountHistoryEntry::Transaction(_)));
}

#[tokio::test]
async fn history_has_returns() {
    let entry =
        json!({ "kind": "return", "height": 1, "draw": 2, "table": null, "prize": { "item": 3 } });
    let page = json!({ "height": 1, "entries": [entry] });
    let client = connect_scripted_node(move |line| match line.contains("returns=true") {
        true => (200, page.to_string()),
        false => (200, json!({ "height": 1, "entries": [] }).to_string()),
    })
    .await;
    let list = List::for_history(AccountId(1));
    let entries = client.get_unverified_list(&list, ListOptions::default()).await.unwrap().entries;
    assert_eq!(json!(entries), json!([entry]));
}

#[tokio::test]
async fn list_of_a_block_and_a_lookup_report_a_later_operation() {
    let (client, list) = (connect_list_node().await, List::for_block(Height(1)));
    let entries = client.get_unverified_list(&list, ListOptions::default()).await.unwrap().entries;
    assert_eq!(entries[0], ExecutedTransaction::Other(OTHER_ENTRY));
    assert!(matches!(entries[1], ExecutedTransaction::Known(_)));
    let client = connect_constant_node(create_entry("added").to_string()).await;
    assert_eq!(client.get_unverified_transaction(ID).await.as_ref(), Ok(&entries[0]));
}

#[tokio::test]
async fn subscription_continues_after_a_later_operation() {
    let messages = [(0, "added"), (1, "transfer")].map(|(index, name)| {
        let id =
            EventId { height: Height(1), index: EventTopic::Transaction.get_first_index() + index };
        format!("id: {id}\ndata: {}\n\n", create_entry(name))
    });
    let client = connect_constant_node(messages.concat()).await;
    let filter =
        EventFilter { topics: vec![EventTopic::Transaction], accounts: vec![AccountId(1)] };
    let mut events =
        client.subscribe_events(filter, Some(EventId::create_end(Height(0)))).await.unwrap();
    assert_eq!(events.receive_event().await.unwrap().data, EventData::Other(OTHER_ENTRY));
    assert!(matches!(events.receive_event().await.unwrap().data, EventData::Transaction(_)));
}

#[tokio::test]
async fn reads_the_transaction_with_the_longest_json() {
    use dervanta_ledger_fixture::market::{build_amount_prize, build_table};

    let table = build_table(
        TableKind::FixedOdds,
        (0, 0),
        &[(1, build_amount_prize(0, 1)); MAX_OUTCOME_COUNT],
    );
    let step = GroupOperation { signer_index: 0, operation: table, reference_mask: 0 };
    let operations = vec![step; MAX_GROUP_LENGTH];
    let group = AtomicGroup { cosigners: Vec::new(), payer_index: 0, operations };
    let mut entry = create_entry("transfer");
    entry["extensions"] = json!([TransactionExtension::Group(group.into())]);
    let client = connect_constant_node(entry.to_string()).await;
    client.get_unverified_transaction(ID).await.unwrap().into_known().unwrap();
}
