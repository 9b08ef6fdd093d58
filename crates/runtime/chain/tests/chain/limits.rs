//! Malformed requests and resource limits.

use std::time::Duration;

use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::*;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;

use crate::support::*;

#[tokio::test]
async fn answers_every_malformed_request_with_an_api_error() {
    let mut fixture = Fixture::new();
    fixture.limits.max_body_bytes = 4000;
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    for (path, expected) in [
        ("/v2/status", (404, NotFound)),
        ("/v1/accounts/4", (404, NotFound)),
        ("/v1/items/0?proof=true", (404, NotFound)),
        ("/v1/draws/0/tickets", (404, NotFound)),
        ("/v1/blocks/18446744073709551615/body", (404, NotFinal)),
        ("/v1/transactions", (405, MethodNotAllowed)),
        ("/v1/accounts/4294967296", (400, InvalidRequest)),
        ("/v1/accounts/0?min_height=-1", (400, InvalidRequest)),
        ("/v1/blocks/%ff", (400, InvalidRequest)),
        ("/v1/listings?maximum_price=20", (400, InvalidRequest)),
        ("/v1/events?accounts=7", (400, InvalidRequest)),
        ("/v1/accounts/0?minheight=9", (400, InvalidRequest)),
        ("/v1/blocks/1?proof=true", (400, InvalidRequest)),
        ("/v1/accounts/0/items?proof=true", (400, InvalidRequest)),
        ("/v1/draws/0/tickets?proof=true", (400, InvalidRequest)),
        ("/v1/validators?proof=true", (400, InvalidRequest)),
        ("/v1/receipts/abc", (400, InvalidRequest)),
        ("/v1/draws/0/tickets?limit=10001", (400, InvalidRequest)),
    ] {
        assert_eq!(node.api.get_refusal(path).await, expected, "{path}");
    }
    for (body, expected) in [
        ("{".to_owned(), (400, InvalidRequest)),
        ("{}".to_owned(), (400, InvalidRequest)),
        (json!({ "transactions": [] }).to_string(), (400, InvalidRequest)),
        (json!({ "transactions": vec![""; 1001] }).to_string(), (400, InvalidRequest)),
        (json!({ "transaction": "xyz" }).to_string(), (400, InvalidRequest)),
        (json!({ "transaction": "0100" }).to_string(), (400, MalformedTransaction)),
        (" ".repeat(4001), (413, BodyTooLarge)),
    ] {
        let request = node.api.build_post("/v1/transactions").body(body.clone());
        assert_eq!(send_request::<Value>(request).await, Err(expected), "{body}");
    }
    let request = node.api.build_post("/v1/blocks/1");
    assert_eq!(send_request::<Value>(request).await, Err((405, MethodNotAllowed)));
    let path = format!("/v1/receipts/{}?expiry={}", "00".repeat(32), u64::MAX);
    let response: ReceiptsResponse = node.api.get_json(&path).await;
    assert_eq!(response.results[0].status, TransactionStatus::Unknown);
}

#[tokio::test]
async fn refuses_requests_beyond_a_limit_but_serves_status() {
    for (max_request_count, max_long_poll_count) in [(2, 100), (100, 2)] {
        let mut fixture = Fixture::new();
        fixture.limits.max_request_count = max_request_count;
        fixture.limits.max_long_poll_count = max_long_poll_count;
        let mut node = fixture.start_node().await;
        let transaction = fixture.sign_transfer(0, 5, 1);
        let path = format!("/v1/receipts/{}?wait_ms=30000", fixture.create_query(&transaction).id);
        let mut polls: JoinSet<_> =
            (0..3).map(|_| send_request::<ReceiptsResponse>(node.api.build_get(&path))).collect();
        assert_eq!(polls.join_next().await.unwrap().unwrap(), Err((429, Overloaded)));
        node.api.get_json::<StatusResponse>("/v1/status").await;
        node.commit_transactions(&[transaction]);
        assert!(polls.join_all().await.iter().all(Result::is_ok));
    }
}

#[tokio::test]
async fn refuses_submissions_beyond_the_verification_queue() {
    let mut fixture = Fixture::new();
    fixture.limits.max_queued_transaction_count = 2;
    let node = fixture.start_node().await;
    let transactions = [1, 2, 3].map(|amount| fixture.sign_transfer(0, 5, amount));
    assert_eq!(node.api.submit_transactions(&transactions).await, Err((429, Overloaded)));
    assert!(node.api.submit_transactions(&transactions[..2]).await.is_ok());
}

/// Blocks every signature check until the result is dropped.
fn block_verification_pool(fixture: &Fixture) -> std::sync::mpsc::Sender<()> {
    let (release_sender, release_receiver) = std::sync::mpsc::channel::<()>();
    let release_receiver = parking_lot::Mutex::new(release_receiver);
    fixture.options.verification_pool.spawn_broadcast(move |_| _ = release_receiver.lock().recv());
    release_sender
}

#[tokio::test]
async fn admits_a_low_load_while_earlier_submissions_wait_for_a_thread() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    let release_sender = block_verification_pool(&fixture);
    let mut submissions = JoinSet::new();
    for _ in 0..50 {
        let (api, transaction) = (node.api.clone(), fixture.sign_transfer(0, 5, 1));
        submissions.spawn(async move { api.submit_transactions(&[transaction]).await });
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    drop(release_sender);
    for result in submissions.join_all().await {
        assert_eq!(result.err(), None);
    }
}

#[tokio::test]
async fn refuses_a_high_load_while_earlier_submissions_wait_for_a_thread() {
    let mut fixture = Fixture::new();
    fixture.limits.max_queued_transaction_count = 1_000_000;
    let node = fixture.start_node().await;
    let release_sender = block_verification_pool(&fixture);
    let mut submissions = JoinSet::new();
    let first_result = loop {
        assert!(submissions.len() < 500, "500 submissions wait, and none is refused");
        let (api, transactions) = (node.api.clone(), vec![fixture.sign_transfer(0, 5, 1); 100]);
        submissions.spawn(async move { api.submit_transactions(&transactions).await });
        tokio::time::sleep(Duration::from_millis(20)).await;
        if let Some(result) = submissions.try_join_next() {
            break result.unwrap();
        }
    };
    assert_eq!(first_result, Err((429, Overloaded)));
    drop(release_sender);
    assert!(submissions.join_all().await.iter().any(Result::is_ok));
    assert!(node.api.submit_transactions(&[fixture.sign_transfer(0, 5, 2)]).await.is_ok());
}

#[tokio::test]
async fn retries_of_a_backlog_exclude_no_new_transaction() {
    let mut fixture = Fixture::new();
    fixture.limits.max_queued_transaction_count = 1_000_000;
    let node = fixture.start_node().await;
    let _release_sender = block_verification_pool(&fixture);
    let (mut retries, mut submissions) = (JoinSet::new(), JoinSet::new());
    let backlog = vec![fixture.sign_transfer(0, 5, 1); 100];
    for amount in 1..200 {
        let (api, backlog) = (node.api.clone(), backlog.clone());
        retries.spawn(async move { api.submit_transactions(&backlog).await });
        let (api, transaction) = (node.api.clone(), fixture.sign_transfer(1, 5, amount));
        submissions.spawn(async move { api.submit_transactions(&[transaction]).await });
        tokio::time::sleep(Duration::from_millis(20)).await;
        let error = submissions.try_join_next().and_then(|result| result.unwrap().err());
        assert_ne!(error, Some((429, Overloaded)));
    }
}

#[tokio::test]
async fn admits_only_closing_purchases_among_retries_beyond_their_rate() {
    use crate::admission::{sign_draw, sign_purchase};
    let mut fixture = Fixture::new();
    fixture.limits.max_queued_transaction_count = 1_000_000;
    let mut node = fixture.start_node().await;
    let now_ms = dervanta_types::clock::get_unix_time_ms();
    // One of the first 60 draws is about to close, however slowly the test runs.
    let close_times_ms = (1..=60).map(|index| now_ms + 3000 * index).chain([now_ms + 3_600_000]);
    node.commit_transactions(&Vec::from_iter(
        close_times_ms.map(|time_ms| sign_draw(&fixture, time_ms)),
    ));
    let mut retries =
        Vec::from_iter((0..=60).map(|draw| sign_purchase(&fixture, dervanta_types::DrawId(draw))));
    retries.resize(1000, fixture.sign_transfer(0, 5, 1));

    let release_sender = block_verification_pool(&fixture);
    let mut submissions = JoinSet::new();
    while submissions.try_join_next().is_none() {
        let (api, retries) = (node.api.clone(), retries.clone());
        submissions.spawn(async move { api.submit_transactions(&retries).await });
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    drop(release_sender);
    let mut results = submissions.join_all().await.into_iter().flatten();
    let is_refused = |status: &TransactionStatus| *status == TransactionStatus::Refused;
    assert!(results.any(|statuses| {
        statuses[60..].iter().all(is_refused)
            && statuses[..60].contains(&TransactionStatus::Pending)
    }));
}

#[tokio::test]
async fn closes_incomplete_requests_and_frees_their_connections() {
    let mut fixture = Fixture::new();
    fixture.limits.header_timeout = Duration::from_millis(500);
    fixture.limits.body_timeout = Duration::from_millis(50);
    let node = fixture.start_node().await;
    let mut streams = Vec::new();
    for request in ["GET /v1/sta", "POST /v1/receipts HTTP/1.1\r\ncontent-length: 9\r\n\r\n{"] {
        let mut stream = TcpStream::connect(node.api.address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        streams.push(stream);
    }
    let mut response = String::new();
    streams[1].read_to_string(&mut response).await.unwrap();
    assert!(response.contains("did not arrive within 50ms"), "{response}");
    assert_eq!(streams[0].read(&mut [0]).await.unwrap(), 0);
    node.api.get_json::<StatusResponse>("/v1/status").await;
}

/// A proxy whose write fails discards the response, and counts a failure of the node.
#[tokio::test]
async fn accepts_all_bytes_of_a_request_that_it_answers_early() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    let body = " ".repeat(fixture.limits.max_body_bytes);
    for (target, padding_bytes, expected_status) in [
        ("POST /v1/transaction", 1, 404),
        ("POST /v1/status", 1, 405),
        ("POST /v1/transactions?wait=1", 1, 400),
        ("GET /v1/status", 1, 200),
        ("POST /v1/transactions", 30_000, 431),
    ] {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(128 * 1024).unwrap();
        let mut stream = socket.connect(node.api.address).await.unwrap();
        let (padding, length) = ("x".repeat(padding_bytes), body.len());
        let request = format!(
            "{target} HTTP/1.1\r\npadding: {padding}\r\ncontent-length: {length}\r\n\r\n{body}"
        );
        stream.write_all(request.as_bytes()).await.expect(target);
        let status = crate::sharing::read_status(&mut stream).await;
        assert_eq!(status, Some(expected_status), "{target}");
    }
}

#[tokio::test]
async fn truncates_an_error_that_quotes_the_request() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    let body = json!({ "queries": "\u{7f}".repeat(2_000_000) });
    let response = node.api.build_post("/v1/receipts").json(&body).send().await.unwrap();
    let message = response.json::<ApiError>().await.unwrap().message;
    assert!(message.len() < 600 && message.contains("expected a sequence"), "{message:.600}");
}

#[tokio::test]
async fn answers_an_options_probe_like_a_get_and_allows_a_preflight() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let address = node.api.address;
    let send_options = async |headers: &str| {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = format!("OPTIONS /ready HTTP/1.0\r\n{headers}\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        crate::sharing::read_status(&mut stream).await
    };
    assert_eq!(send_options("").await, Some(503));
    assert_eq!(send_options("access-control-request-method: GET\r\n").await, Some(200));
    node.commit_empty_blocks(1);
    assert_eq!(send_options("").await, Some(200));
}
