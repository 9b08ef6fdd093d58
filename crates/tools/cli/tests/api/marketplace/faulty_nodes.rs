//! The SDK's reads and subscriptions when a node lies or is killed.

use std::time::Duration;

use axum::body::Bytes;
use axum::http::{Method, Uri};
use axum::{Json, Router, routing};
use dervanta_client::VerificationError::*;
use dervanta_client::{
    Client, ClientError, EventFilter, EventSubscription, SendOptions, Signer,
    create_http_client_builder,
};
use dervanta_types::marketplace::TicketResult;
use dervanta_types::*;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::{Marketplace, WAIT_TIMEOUT, connect_client, create_transfer};
use crate::events::create_draw;

const ACCOUNT: AccountId = AccountId(1);

impl Marketplace {
    fn get_endpoint(&self, index: usize) -> String {
        self.network.devnet.get_manifest().nodes[index].api_url.clone()
    }

    /// Starts a proxy of node 0 that applies `edit` to the value at `pointer` in each response, and
    /// that answers every subscription with `events`.
    async fn start_proxy(
        &self,
        pointer: &'static str,
        edit: fn(&mut Value),
        events: String,
    ) -> String {
        let (endpoint, client) =
            (self.get_endpoint(0), create_http_client_builder().build().unwrap());
        let forward_request = move |method: Method, uri: Uri, body: Bytes| async move {
            let response =
                client.request(method, format!("{endpoint}{uri}")).body(body).send().await.unwrap();
            let (status, mut value) = (response.status(), response.json::<Value>().await.unwrap());
            value.pointer_mut(pointer).into_iter().for_each(edit);
            (status, Json(value))
        };
        let router =
            Router::new().route("/v1/events", routing::get(events)).fallback(forward_request);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        url
    }
}

async fn receive_row(events: &mut EventSubscription) -> StatementRow {
    match tokio::time::timeout(WAIT_TIMEOUT, events.receive_event()).await.unwrap().unwrap().data {
        EventData::Balance(row) => *row,
        data => panic!("expected a balance event, found {data:?}"),
    }
}

fn create_filter() -> EventFilter {
    EventFilter { topics: vec![EventTopic::Balance], accounts: vec![ACCOUNT] }
}

#[tokio::test]
async fn client_rejects_false_answers_and_resumes_events_at_another_node() {
    let mut market = Marketplace::start().await;
    let height = market.execute_operation(0, create_transfer(1, 10)).await;
    market.execute_operation(0, create_draw(1, vec![Prize::Coins(Amount(5))])).await;
    market.execute_operation(2, Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 }).await;
    market.execute_operation(0, create_transfer(1, 20)).await;
    check_false_answers(&market, height).await;
    check_false_streams(&market).await;

    // Whichever index serves the subscription, one of the two kills ends its stream.
    let mut events = market.client.subscribe_events(create_filter(), None).await.unwrap();
    market.execute_operation(0, create_transfer(1, 30)).await;
    assert_eq!(receive_row(&mut events).await.amount.0, 30);
    for (node, amount) in [(0, 40), (1, 50)] {
        market.network.devnet.kill_node(node);
        market.execute_operation(0, create_transfer(1, amount)).await;
        assert_eq!(receive_row(&mut events).await.amount.0, i128::from(amount));
        market.network.devnet.restart_node(node).unwrap();
        market.network.devnet.wait_until_ready([node], WAIT_TIMEOUT).await.unwrap();
    }

    let (height, wait_timeout) = (Height(u64::MAX), Duration::from_millis(100));
    let result = market.client.wait_for_beacon(height, wait_timeout).await;
    assert_eq!(result, Err(ClientError::BeaconTimeout { height, wait_timeout }));
}

async fn check_false_answers(market: &Marketplace, height: Height) {
    let connect_proxy = async |pointer, edit: fn(&mut Value)| {
        connect_client(
            &market.network,
            vec![market.start_proxy(pointer, edit, String::new()).await],
        )
        .await
    };
    let get_cause =
        |error: ClientError| error.get_verification_error().cloned().ok_or(error).unwrap();

    let client = connect_proxy("/entries", |rows| drop(rows.as_array_mut().unwrap().pop())).await;
    let cause = get_cause(client.get_statement(ACCOUNT, Default::default()).await.unwrap_err());
    assert!(matches!(cause, StatementMismatch { .. }), "{cause}");
    let client = connect_proxy("/entries/1/amount", |amount| *amount = json!("11")).await;
    let cause = get_cause(client.get_statement(ACCOUNT, Default::default()).await.unwrap_err());
    assert_eq!(cause, InvalidStatementRow { height, index: 1 });

    for (pointer, expected) in [
        ("/proofs/0/leaf/1/balance", InvalidPath("record")),
        ("/summary/ledger/burned", PastStateMismatch(height)),
    ] {
        let client = connect_proxy(pointer, |amount| *amount = json!("777")).await;
        assert_eq!(
            get_cause(client.get_past_accounts(height, &[ACCOUNT]).await.unwrap_err()),
            expected
        );
    }

    let client =
        connect_proxy("/proof/leaves/0/leaf/purchases/0/ticket_count", |count| *count = json!(9))
            .await;
    assert_eq!(
        get_cause(client.get_tickets(DrawId(0), AccountId(2)).await.unwrap_err()),
        TicketListMismatch
    );
    assert_eq!(market.client.get_tickets(DrawId(0), ACCOUNT).await.unwrap().result, None);
}

/// A position in the future, a repeated position, and a line without an end each leave the
/// subscription where it was.
async fn check_false_streams(market: &Marketplace) {
    let start = EventId::create_end(Height(0));
    for text in ["id: 999999-4294967295\n\n".into(), "id: 0-1\n\n".into(), "x".repeat(2 << 20)] {
        let proxy = market.start_proxy("/absent", |_| {}, text).await;
        let client = connect_client(&market.network, vec![proxy.clone()]).await;
        let mut events = client.subscribe_events(create_filter(), Some(start)).await.unwrap();
        assert!(
            tokio::time::timeout(Duration::from_millis(500), events.receive_event()).await.is_err()
        );
        assert_eq!(events.get_last_id(), start);

        let client = connect_client(&market.network, vec![proxy, market.get_endpoint(1)]).await;
        let mut events = client.subscribe_events(create_filter(), Some(start)).await.unwrap();
        assert_eq!(receive_row(&mut events).await.amount.0, 10);
        let mut events =
            client.subscribe_events(create_filter(), Some(events.get_last_id())).await.unwrap();
        assert_eq!(receive_row(&mut events).await.amount.0, 20);
    }
}

/// Each read has a new client, which starts at a random one of `endpoints`.
async fn repeat_read(market: &Marketplace, endpoints: &[String], read: impl AsyncFn(Client)) {
    for _ in 0..8 {
        read(connect_client(&market.network, endpoints.to_vec()).await).await;
    }
}

#[tokio::test]
async fn client_completes_answers_that_omit_data() {
    let market = Marketplace::start().await;
    let start_proxies = async |count, pointer, edit: fn(&mut Value)| {
        let mut endpoints = Vec::new();
        for _ in 0..count {
            endpoints.push(market.start_proxy(pointer, edit, String::new()).await);
        }
        endpoints
    };
    let append_archive = |endpoints: Vec<_>| [endpoints, vec![market.get_endpoint(1)]].concat();

    market.execute_operation(0, create_draw(2, vec![Prize::Coins(Amount(5))])).await;
    for buyer in [1, 2] {
        let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 };
        market.execute_operation(buyer, purchase).await;
    }
    market.client.wait_for_settlement(DrawId(0), WAIT_TIMEOUT).await.unwrap();
    let winner = market.client.verify_draw(DrawId(0)).await.unwrap().winners[0].account;
    let endpoints = start_proxies(1, "/proof/leaves", |leaves| *leaves = json!([])).await;
    let client = connect_client(&market.network, endpoints).await;
    let tickets = client.get_tickets(DrawId(0), AccountId(3 - winner.0)).await.unwrap();
    assert_eq!((tickets.result, tickets.is_complete), (Some(TicketResult::Lost), true));

    // A faulty node states no cause.
    let expiry = market.client.select_expiry().await.unwrap();
    let signer = Signer::new(AccountId(0), market.derive_key(AccountId(0)));
    let chain_id = market.client.get_chain_id();
    let transaction = signer.sign_operation(&chain_id, expiry, create_transfer(1, 1));
    market
        .client
        .send_transaction(
            &transaction,
            SendOptions { timeout: WAIT_TIMEOUT, first_endpoint_index: None },
        )
        .await;
    let id = transaction.body.compute_id(&chain_id);
    for edit in [
        |result: &mut Value| *result = json!({ "id": result["id"], "status": "unknown" }),
        |result: &mut Value| {
            *result = json!({ "id": result["id"], "status": "unknown", "cause": "pruned" });
        },
    ] {
        let endpoints = append_archive(start_proxies(24, "/results/0", edit).await);
        repeat_read(&market, &endpoints, async |client| {
            client.get_receipt(id, Some(expiry)).await.unwrap();
        })
        .await;
    }

    let public_key = market.derive_key(ACCOUNT).get_public_key();
    market.execute_operation(0, Operation::CreateAccount { public_key, amount: Amount(0) }).await;
    let omit_account = |entries: &mut Value| drop(entries.as_array_mut().unwrap().remove(0));
    let endpoints = append_archive(start_proxies(1, "/entries", omit_account).await);
    let height = market.client.get_highest_height();
    repeat_read(&market, &endpoints, async |client| {
        client.wait_for_beacon(height.get_next().get_next(), WAIT_TIMEOUT).await.unwrap();
        let result = client.find_indexed_account(&public_key).await;
        assert!(matches!(result, Err(ClientError::AmbiguousKey(ACCOUNT, _))), "{result:?}");
    })
    .await;
}
