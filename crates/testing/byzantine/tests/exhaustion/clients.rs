//! HTTP clients and guests that occupy the resources of a test's own nodes.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use dervanta_devnet::NodeManifest;
use dervanta_network::{Config, Handler, Network, PeerId, Priority};
use dervanta_types::api::{MAX_WAIT_MS, ReceiptQuery, ReceiptsRequest};
use dervanta_types::{ChainId, Height, TransactionId};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// The address of the abusive client. Other clients use 127.0.0.1.
const ABUSIVE_HOST: [u8; 4] = [127, 0, 0, 2];

/// Returns each abusive request, with its name and its number of connections.
pub fn list_abusive_requests(block_height: Height) -> [(&'static str, usize, String); 6] {
    let format_post = |path: &str, body: &str, missing_bytes| {
        format!(
            "POST {path} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}",
            body.len() + missing_bytes
        )
    };
    let invalid_body = format!(r#"{{"queries":"{}"}}"#, "\x7f".repeat(2_000_000));
    let query =
        ReceiptQuery { id: TransactionId([1; 32]), expiry: Some(Height(block_height.0 + 10_000)) };
    let poll = ReceiptsRequest { queries: vec![query; 1000], wait_ms: MAX_WAIT_MS };
    [
        ("unread blocks", 1000, format!("GET /v1/blocks/{block_height}/body HTTP/1.1\r\n\r\n")),
        ("unread errors", 200, format_post("/v1/receipts", &invalid_body, 0)),
        ("long polls", 2040, format_post("/v1/receipts", &serde_json::json!(poll).to_string(), 0)),
        ("unfinished headers", 8300, format!("GET /health HTTP/1.1\r\nx: {}", "x".repeat(15_000))),
        ("stalled uploads", 40, format_post("/v1/transactions", &" ".repeat(2_000_000), 1)),
        ("idle connections", 1100, String::new()),
    ]
}

/// Opens `connection_count` connections that send `request`, and read nothing until the set is dropped.
pub async fn open_connections(
    address: SocketAddr,
    connection_count: usize,
    request: String,
) -> JoinSet<()> {
    let (mut connections, request) = (JoinSet::new(), Bytes::from(request));
    for _ in 0..connection_count {
        let (socket, request) = (TcpSocket::new_v4().unwrap(), request.clone());
        socket.set_recv_buffer_size(4096).unwrap();
        socket.bind((ABUSIVE_HOST, 0).into()).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        connections.spawn(async move {
            if stream.write_all(&request).await.is_ok() {
                std::future::pending().await
            }
        });
    }
    connections
}

struct LinkObserver(mpsc::UnboundedSender<bool>);

impl Handler for LinkObserver {
    fn handle_message(&self, _: PeerId, _: Priority, _: Bytes) {}

    fn handle_link_change(&self, _: PeerId, is_connected: bool) {
        _ = self.0.send(is_connected);
    }
}

/// Connects a guest to `node`, sends one invalid byte, and waits until the node closes the connection.
pub async fn trigger_guest_ban(chain_id: ChainId, node: &NodeManifest, key_index: u8) {
    let config = Config {
        secret_key: [key_index; 32],
        network_id: chain_id.0,
        wire_version: dervanta_node::WIRE_VERSION,
        listen_address: (ABUSIVE_HOST, 0).into(),
        peers: Default::default(),
        seeds: vec![node.seed.parse().unwrap()],
        conditions: Default::default(),
    };
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let network = Network::start(config, Arc::new(LinkObserver(sender))).await.unwrap();
    network.set_persistent_peers(vec![PeerId::FIRST_SEED]);
    assert_eq!(receiver.recv().await, Some(true));
    network.send(PeerId::FIRST_SEED, Priority::Control, Bytes::from_static(&[0xff]));
    assert_eq!(receiver.recv().await, Some(false));
    network.shutdown();
}
