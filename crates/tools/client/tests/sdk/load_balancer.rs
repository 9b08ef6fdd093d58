//! Reads through proxies, and among indexes of different lengths.

use std::sync::mpsc;

use dervanta_client::{
    Client, ClientConfig, ClientError, EventFilter, List, NodeError, create_http_client_builder,
};
use dervanta_types::api::ErrorCode;
use dervanta_types::marketplace::ListOptions;
use dervanta_types::*;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::mock::*;

/// The status and the body of a response.
type Answer = (u16, String);

/// Returns the URL of a proxy that forwards a request unless `handle_path` answers it.
pub async fn start_proxy(
    chain: &SharedChain,
    mut handle_path: impl FnMut(&str) -> Option<Answer> + Send + 'static,
) -> String {
    let node_url = create_config(chain, &[Fault::Honest]).await.endpoints.remove(0);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let http_client = create_http_client_builder().build().unwrap();
    tokio::spawn(async move {
        loop {
            let (mut socket, _) = listener.accept().await.unwrap();
            let mut lines = BufReader::new(&mut socket).lines();
            let Ok(Some(request_line)) = lines.next_line().await else { continue };
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let path = request_line.split(' ').nth(1).unwrap();
            let (status, body) = if let Some(answer) = handle_path(path) {
                answer
            } else {
                let response = http_client.get(format!("{node_url}{path}")).send().await.unwrap();
                (response.status().as_u16(), response.text().await.unwrap())
            };
            let response = format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}");
            _ = socket.write_all(response.as_bytes()).await;
        }
    });
    url
}

pub async fn connect_endpoints(chain: &SharedChain, endpoints: Vec<String>) -> Client {
    let config = create_config(chain, &[Fault::Honest]).await;
    Client::connect(ClientConfig { endpoints, ..config }).await.unwrap()
}

pub fn create_error(status: u16, code: &str) -> Answer {
    (status, json!({ "code": code, "message": "set by the test", "height": 0 }).to_string())
}

fn get_node_error(error: ClientError) -> NodeError {
    let ClientError::Exhausted { error, .. } = error else {
        panic!("expected ClientError::Exhausted, found {error:?}");
    };
    error
}

/// Returns the answer to `path` of an index without entries that starts at `first_height`.
fn query_index(first_height: u64, path: &str) -> Option<Answer> {
    let from_height = (path.split(['?', '&']).find_map(|pair| pair.strip_prefix("from_height=")))
        .map_or(1, |text| text.parse().unwrap());
    let is_lookup = path.starts_with("/v1/transactions/");
    if !is_lookup && !path.contains("/history?") {
        None
    } else if from_height < first_height {
        let error =
            json!({ "code": "pruned", "message": "", "height": 99, "first_height": first_height });
        Some((410, error.to_string()))
    } else if is_lookup {
        Some(create_error(404, "not_found"))
    } else {
        Some((200, json!({ "height": 99, "first_height": from_height, "entries": [] }).to_string()))
    }
}

async fn read_history(client: &Client, from_height: Option<Height>) -> Result<Height, NodeError> {
    let list = List::for_history(AccountId(0)).with_from_height(from_height);
    let page = client.get_unverified_list(&list, ListOptions::default()).await;
    Ok(page.map_err(get_node_error)?.first_height.unwrap())
}

#[tokio::test]
async fn verifies_a_draw_if_every_second_request_reaches_a_lagging_node() {
    let chain = create_chain(60_000);
    close_draw(&chain, 10);
    chain.lock().produce_block(&[]);
    for (status, code) in [(404, "not_final"), (503, "height_not_reached")] {
        let mut is_forwarded = false;
        let proxy = start_proxy(&chain, move |_| {
            is_forwarded = !is_forwarded;
            (!is_forwarded).then(|| create_error(status, code))
        });
        let client = connect_endpoints(&chain, vec![proxy.await]).await;
        assert_eq!(client.verify_draw(DrawId(0)).await.err(), None, "{code}");
    }
}

#[tokio::test]
async fn finds_the_complete_index_among_shorter_ones() {
    let (chain, mut endpoints) = (create_chain(60_000), Vec::new());
    for first_height in 1..=40 {
        endpoints.push(start_proxy(&chain, move |path| query_index(first_height, path)).await);
    }
    let client = connect_endpoints(&chain, endpoints).await;
    for _ in 0..8 {
        assert_eq!(read_history(&client, None).await, Ok(Height(1)));
        let error = client.get_unverified_transaction(TransactionId([7; 32])).await.unwrap_err();
        assert_eq!(get_node_error(error).get_code(), Some(ErrorCode::NotFound));
    }
}

/// The only index that may be complete is being rebuilt.
#[tokio::test]
async fn history_beside_an_unavailable_index_is_complete_or_states_the_first_height() {
    let chain = create_chain(60_000);
    let refuse_history =
        |path: &str| path.contains("/history?").then(|| create_error(503, "height_not_reached"));
    let mut endpoints = vec![start_proxy(&chain, refuse_history).await];
    for first_height in [70, 50, 60] {
        endpoints.push(start_proxy(&chain, move |path| query_index(first_height, path)).await);
    }
    let client = connect_endpoints(&chain, endpoints).await;
    let first_height = read_history(&client, None).await.unwrap_err().get_first_height();
    assert_eq!(read_history(&client, first_height).await, Ok(Height(50)));
}

#[tokio::test]
async fn looks_a_pruned_receipt_up_on_the_route_of_archives() {
    let (chain, id) = (create_chain(60_000), TransactionId([7; 32]));
    let (sender, receiver) = mpsc::channel();
    let proxy = start_proxy(&chain, move |path| {
        path.starts_with("/v1/receipts").then(|| {
            _ = sender.send(path.to_owned());
            let result = json!({ "id": id, "status": "unknown", "cause": "pruned" });
            (200, json!({ "height": 1000, "results": [result] }).to_string())
        })
    });
    let client = connect_endpoints(&chain, vec![proxy.await]).await;
    client.get_receipt(id, Some(Height(9))).await.unwrap_err();
    let paths = Vec::from_iter(receiver.try_iter());
    assert_eq!(paths, ["/v1/receipts".to_owned(), format!("/v1/receipts/{id}?expiry=9")]);
}

/// The outage takes more attempts than three reads have. The archive then lacks the height too.
#[tokio::test]
async fn stream_outlasts_a_long_archive_outage() {
    let (chain, mut request_count) = (create_chain(60_000), 0);
    let is_stream = |path: &str| path.starts_with("/v1/events");
    let archive = start_proxy(&chain, move |path| {
        is_stream(path).then(|| {
            request_count += 1;
            if request_count <= 20 {
                create_error(503, "unavailable")
            } else {
                create_error(410, "pruned")
            }
        })
    });
    let (sender, receiver) = mpsc::channel();
    let pruning_node = start_proxy(&chain, move |path| {
        is_stream(path).then(|| sender.send(()).map(|()| create_error(410, "pruned")).unwrap())
    });
    let client = connect_endpoints(&chain, vec![archive.await, pruning_node.await]).await;
    let mut events = client.subscribe_events(EventFilter::default(), None).await.unwrap();
    let error = get_node_error(events.receive_event().await.unwrap_err());
    assert_eq!((error.get_code(), receiver.try_iter().count()), (Some(ErrorCode::Pruned), 4));
}

#[tokio::test]
async fn calls_for_one_beacon_share_one_request() {
    let (chain, (sender, receiver)) = (create_chain(60_000), mpsc::channel());
    chain.lock().produce_block(&[]);
    let proxy = start_proxy(&chain, move |path| {
        sender.send(path.starts_with("/v1/beacons")).ok().and(None)
    });
    let client = connect_endpoints(&chain, vec![proxy.await]).await;
    let wait_timeout = std::time::Duration::from_secs(60);
    let waits = (0..200).map(|_| client.wait_for_beacon(Height(1), wait_timeout));
    let beacons = futures::future::try_join_all(waits).await.unwrap();
    assert_eq!(beacons, vec![client.get_beacon(Height(1)).await.unwrap(); 200]);
    assert_eq!(receiver.try_iter().filter(|&is_beacon| is_beacon).count(), 1);
}
