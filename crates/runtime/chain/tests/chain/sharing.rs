//! One address holds all of a resource, and another is still served.

use std::io::Write;
use std::sync::Arc;

use dervanta_api::Uplink;
use dervanta_types::api::*;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use crate::support::*;

/// The last bytes of two loopback addresses.
const BUSY_HOST: u8 = 1;
const OTHER_HOST: u8 = 2;

async fn send_text(api: &Api, host: u8, text: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    let mut stream = socket.connect(api.address).await.unwrap();
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

/// Reads no more than the status code. Returns `None` if the node closes the connection first.
pub async fn read_status(stream: &mut TcpStream) -> Option<u16> {
    let mut prefix = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut prefix).await.ok()?;
    str::from_utf8(&prefix).unwrap().split_once(' ')?.1.parse().ok()
}

fn format_post(path: &str, body: &str) -> String {
    format!("POST {path} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// Sends `text` twice from the busy host, and waits until one of the requests gets 429.
async fn exhaust_quota(api: &Api, text: &str) -> JoinSet<Option<u16>> {
    let mut requests = JoinSet::new();
    for _ in 0..2 {
        let mut stream = send_text(api, BUSY_HOST, text).await;
        requests.spawn(async move { read_status(&mut stream).await });
    }
    assert_eq!(requests.join_next().await.unwrap().unwrap(), Some(429));
    requests
}

#[tokio::test]
async fn bounds_the_bytes_of_unread_blocks() {
    let mut fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let block = node.commit_transactions(&vec![fixture.sign_transfer(0, 5, 1); 20_000]);
    node.stop_node().await;
    fixture.limits.max_unsent_block_bytes = 2 * dervanta_types::encoding::get_encoded_size(&block);
    let node = fixture.start_node().await;
    let mut streams = Vec::new();
    for (host, status) in [(BUSY_HOST, 200), (BUSY_HOST, 200), (BUSY_HOST, 429), (OTHER_HOST, 200)]
    {
        let mut stream = send_text(&node.api, host, "GET /v1/blocks/1/body HTTP/1.1\r\n\r\n").await;
        assert_eq!(read_status(&mut stream).await, Some(status));
        streams.push(stream);
    }
    node.api.get_json::<serde_json::Value>("/v1/openapi.json").await;
}

#[tokio::test]
async fn unfinished_headers_exclude_no_client() {
    let mut fixture = Fixture::new();
    fixture.limits.max_connection_count = 8;
    fixture.limits.header_timeout *= 100;
    let node = fixture.start_node().await;
    let mut other_stream = send_text(&node.api, OTHER_HOST, "GET /health").await;
    let mut streams = Vec::new();
    for _ in 0..50 {
        streams.push(send_text(&node.api, BUSY_HOST, "GET /health").await);
    }
    node.api.get_json::<StatusResponse>("/health").await;
    assert_eq!(read_status(&mut streams[0]).await, None);
    other_stream.write_all(b" HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(read_status(&mut other_stream).await, Some(200));
}

#[tokio::test]
async fn stalled_uploads_exclude_no_submission() {
    let mut fixture = Fixture::new();
    fixture.limits.max_buffered_body_bytes = 5000;
    fixture.limits.body_timeout *= 100;
    let node = fixture.start_node().await;
    let upload = format_post("/v1/transactions", &" ".repeat(13_000));
    let _uploads = exhaust_quota(&node.api, &upload[..upload.len() - 1]).await;
    let transaction = fixture.sign_transfer(0, 5, 1);
    let body = json!({ "transaction": EncodedTransaction::from(&transaction) }).to_string();
    for (host, size_bytes) in [(BUSY_HOST, 1000), (OTHER_HOST, 10_000)] {
        let request = format_post("/v1/transactions", &format!("{body:size_bytes$}"));
        assert_eq!(read_status(&mut send_text(&node.api, host, &request).await).await, Some(200));
    }
}

#[tokio::test]
async fn bounds_the_queries_of_waiting_requests() {
    let mut fixture = Fixture::new();
    fixture.limits.max_receipt_query_count = 1000;
    let node = fixture.start_node().await;
    let query = fixture.create_query(&fixture.sign_transfer(0, 5, 1));
    let format_poll = |query_count, wait_ms| {
        let request = ReceiptsRequest { queries: vec![query; query_count], wait_ms };
        format_post("/v1/receipts", &json!(request).to_string())
    };
    let polls = exhaust_quota(&node.api, &format_poll(1000, MAX_WAIT_MS)).await;
    let mut stream = send_text(&node.api, OTHER_HOST, &format_poll(100, 0)).await;
    assert_eq!(read_status(&mut stream).await, Some(200));
    assert_eq!(polls.join_all().await, [None]);
}

/// An uplink without a limit, which reports the size of each response when the node creates it.
struct RecordingUplink(UnboundedSender<usize>);

impl Uplink for RecordingUplink {
    fn get_spare_bytes_per_second(&self) -> Option<u64> {
        None
    }

    fn record_client_bytes(&self, size_bytes: usize) {
        _ = self.0.send(size_bytes);
    }
}

/// The node runs on the test's thread, so it starts with all requests in its sockets.
#[tokio::test]
async fn pipelined_record_reads_delay_no_other_address() {
    let (mut fixture, (sender, mut sizes)) = (Fixture::new(), unbounded_channel());
    fixture.limits.uplink = Some(Arc::new(RecordingUplink(sender)));
    let node = fixture.start_node().await;
    let mut streams = Vec::new();
    for host in [BUSY_HOST; 50].into_iter().chain([OTHER_HOST]) {
        streams.push(send_text(&node.api, host, "").await.into_std().unwrap());
    }
    let format_read = |id| format!("GET /v1/accounts/{id}?allow_stale=true HTTP/1.1\r\n\r\n");
    for stream in &mut streams[..50] {
        stream.write_all(format_read(0).repeat(16).as_bytes()).unwrap();
    }
    // The error for a missing account has another size than a record.
    streams[50].write_all(format_read(99).as_bytes()).unwrap();
    let (first_size, mut earlier_count) = (sizes.recv().await, 1);
    while sizes.recv().await == first_size {
        earlier_count += 1;
    }
    assert!(earlier_count < 200, "{earlier_count} responses preceded that of the other address");
}
