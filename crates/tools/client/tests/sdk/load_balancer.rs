//! Reads through one URL that alternates between a usable node and one that answers with an error.

use std::time::Duration;

use dervanta_client::{Client, ClientConfig, List, create_http_client_builder};
use dervanta_types::marketplace::{ListOptions, TransactionEntry};
use dervanta_types::*;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::mock::*;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Connects through a proxy that answers every second request with `status` and `code` at height 0.
/// Each response has the lines of `headers`, and the first error takes `first_error_delay`.
async fn connect_through_proxy(
    chain: &SharedChain,
    (status, code): (u16, &'static str),
    headers: &'static str,
    mut first_error_delay: Duration,
) -> Client {
    let mut is_forwarded = false;
    connect_with_handler(chain, headers, move |_| {
        is_forwarded = !is_forwarded;
        let body = format!(r#"{{"code":"{code}","message":"set by the test","height":0}}"#);
        (!is_forwarded).then(|| (status, body, std::mem::take(&mut first_error_delay)))
    })
    .await
}

/// Connects through a proxy that forwards a request unless `handle_path` returns the status, the
/// body and the delay of a response. Each response has the lines of `headers`.
async fn connect_with_handler(
    chain: &SharedChain,
    headers: &'static str,
    mut handle_path: impl FnMut(&str) -> Option<(u16, String, Duration)> + Send + 'static,
) -> Client {
    let config = create_config(chain, &[Fault::Honest]).await;
    let node_url = config.endpoints[0].clone();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
    let http_client = create_http_client_builder().build().unwrap();
    tokio::spawn(async move {
        loop {
            let (mut socket, _) = listener.accept().await.unwrap();
            let mut lines = BufReader::new(&mut socket).lines();
            let Ok(Some(request_line)) = lines.next_line().await else { continue };
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let path = request_line.split(' ').nth(1).unwrap();
            let (status, body) = if let Some((status, body, delay)) = handle_path(path) {
                tokio::time::sleep(delay).await;
                (status, body)
            } else {
                let response = http_client.get(format!("{node_url}{path}")).send().await.unwrap();
                (response.status().as_u16(), response.text().await.unwrap())
            };
            let response =
                format!("HTTP/1.1 {status} \r\nconnection: close\r\n{headers}\r\n{body}");
            _ = socket.write_all(response.as_bytes()).await;
        }
    });
    Client::connect(ClientConfig { endpoints, request_timeout: REQUEST_TIMEOUT, ..config })
        .await
        .unwrap()
}

#[tokio::test]
async fn verifies_a_draw_if_every_second_request_reaches_an_unusable_node() {
    let chain = create_chain(60_000);
    close_draw(&chain, 10);
    chain.lock().produce_block(&[]);
    for (error, headers) in [
        ((404, "not_final"), ""),
        ((503, "height_not_reached"), ""),
        ((410, "pruned"), "dervanta-node-count: 2\r\n"),
        ((501, "not_indexed"), "dervanta-node-count: 2\r\n"),
    ] {
        let client = connect_through_proxy(&chain, error, headers, Duration::ZERO).await;
        assert_eq!(client.verify_draw(DrawId(0)).await.err(), None, "{error:?}");
    }
}

#[tokio::test]
async fn does_not_take_one_slow_node_for_all_nodes_of_a_proxy() {
    let chain = create_chain(60_000);
    close_draw(&chain, 10);
    chain.lock().produce_block(&[]);
    let (error, headers) = ((410, "pruned"), "dervanta-node-count: 2\r\n");
    let client = connect_through_proxy(&chain, error, headers, REQUEST_TIMEOUT / 2).await;
    assert_eq!(client.verify_draw(DrawId(0)).await.err(), None);
}

#[tokio::test]
async fn history_states_the_range_of_an_archive_behind_the_same_url() {
    let chain = create_chain(60_000);
    for (headers, archive_height, expected_first_height) in [
        ("dervanta-node-count: 2\r\n", 100, 1),
        ("dervanta-node-count: 2\r\n", 48, 50),
        ("", 100, 50),
    ] {
        let client = connect_with_handler(&chain, headers, move |path| {
            let (height, first_height) =
                if path.contains("cursor=") { (archive_height, 1) } else { (100, 50) };
            let page = json!({
                "height": height, "first_height": first_height, "entries": [], "next_cursor": null
            });
            path.contains("/history?").then(|| (200, page.to_string(), Duration::ZERO))
        })
        .await;
        let list = List::for_history(AccountId(0));
        let page = client.get_unverified_list(&list, ListOptions::default()).await.unwrap();
        assert_eq!(
            (page.first_height, page.next_cursor),
            (Some(Height(expected_first_height)), None),
            "headers {headers:?}, archive_height {archive_height}"
        );
    }
}

/// Every eighth request reaches the archive, which is more than the 6 attempts of a read.
#[tokio::test]
async fn finds_an_old_transaction_beside_shorter_indexes() {
    let chain = create_chain(60_000);
    let entry = TransactionEntry {
        id: TransactionId([7; 32]),
        height: Height(1),
        sender: AccountId(0),
        expiry: Height(9),
        salt: 0,
        operation: Operation::Transfer { recipient: AccountId(1), amount: Amount(5) },
        outcome: Outcome::Applied(Created::Nothing),
        max_fee: None,
        extensions: Vec::new(),
        fee: None,
        group: None,
    };
    for has_archive in [true, false] {
        let (entry_json, mut request_count) = (json!(entry), 0);
        let client = connect_with_handler(&chain, "dervanta-node-count: 2\r\n", move |path| {
            path.starts_with("/v1/transactions/").then(|| {
                request_count += 1;
                let create_error = |code| json!({ "code": code, "message": code, "height": 1000 });
                let (status, body) = match path.contains("expiry=") {
                    _ if has_archive && request_count % 8 == 0 => (200, entry_json.clone()),
                    true => (410, create_error("pruned")),
                    false => (404, create_error("not_found")),
                };
                (status, body.to_string(), Duration::ZERO)
            })
        })
        .await;
        let result = client.get_unverified_transaction(entry.id).await;
        if has_archive {
            assert_eq!(result, Ok(entry.clone()));
        } else {
            assert!(format!("{result:?}").contains("not_found"), "{result:?}");
        }
    }
}

/// While nginx skips the archive, only `GET /v1/receipts/{id}` reaches it.
#[tokio::test]
async fn repeats_the_lookup_of_a_pruned_receipt_with_a_get() {
    let (chain, id) = (create_chain(60_000), TransactionId([7; 32]));
    let (sender, receiver) = std::sync::mpsc::channel();
    let client = connect_with_handler(&chain, "dervanta-node-count: 2\r\n", move |path| {
        path.starts_with("/v1/receipts").then(|| {
            _ = sender.send(path.to_owned());
            let result = json!({ "id": id, "status": "unknown", "cause": "pruned" });
            (200, json!({ "height": 1000, "results": [result] }).to_string(), Duration::ZERO)
        })
    })
    .await;
    client.get_receipt(id, Some(Height(9))).await.unwrap_err();
    let paths: Vec<_> = receiver.try_iter().take(2).collect();
    assert_eq!(paths, ["/v1/receipts".to_owned(), format!("/v1/receipts/{id}?expiry=9")]);
}

#[tokio::test]
async fn history_does_not_end_at_a_failed_request_to_a_proxy() {
    let chain = create_chain(60_000);
    for (mut failure_count, expected_first_height) in [(2, Some(Height(1))), (1000, None)] {
        let client = connect_with_handler(&chain, "dervanta-node-count: 3\r\n", move |path| {
            let first_height = if path.contains("cursor=") { 1 } else { 50 };
            if first_height == 1 && failure_count > 0 {
                failure_count -= 1;
                return Some((504, String::new(), Duration::ZERO));
            }
            let page = json!({
                "height": 100, "first_height": first_height, "entries": [], "next_cursor": null
            });
            path.contains("/history?").then(|| (200, page.to_string(), Duration::ZERO))
        })
        .await;
        let list = List::for_history(AccountId(0));
        let result = client.get_unverified_list(&list, ListOptions::default()).await;
        assert_eq!(result.ok().and_then(|page| page.first_height), expected_first_height);
    }
}

/// Two nodes have equal short indexes. The third waits 2 s for an index that it cannot open.
#[tokio::test]
#[should_panic(expected = "known issue: the last page failed")]
async fn known_issue_history_fails_beside_an_unavailable_index() {
    let (chain, mut search_count) = (create_chain(60_000), 0);
    let client = connect_with_handler(&chain, "dervanta-node-count: 3\r\n", move |path| {
        if !path.contains("cursor=") {
            let page =
                json!({ "height": 100, "first_height": 50, "entries": [], "next_cursor": null });
            return path.contains("/history?").then(|| (200, page.to_string(), Duration::ZERO));
        }
        search_count += 1;
        let (status, code, height, delay) = match search_count % 3 {
            0 => (503, "height_not_reached", 0, Duration::from_secs(2)),
            _ => (410, "pruned", 100, Duration::ZERO),
        };
        let body = json!({ "code": code, "message": code, "height": height });
        Some((status, body.to_string(), delay))
    })
    .await;
    let list = List::for_history(AccountId(0));
    let result = client.get_unverified_list(&list, ListOptions::default()).await;
    assert!(result.is_ok(), "known issue: the last page failed with {result:?}");
}
