//! The routing of history requests, through proxies in front of mock nodes.

use dervanta_types::api::{ApiError, ErrorCode};
use reqwest::{Client, Method, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::process::{Proxy, ProxyKind};
use super::{CLIENT_REQUEST_TIMEOUT, check_retry_after};
use crate::support::*;

/// A node without an index answers these with 501.
const INDEX_PATHS: [&str; 14] = [
    "accounts?public_key=07",
    "accounts/0/items",
    "accounts/0/tickets",
    "accounts/0/history?cursor=9",
    "accounts/0/statement",
    "listings",
    "items/0/trades",
    "collections",
    "collections/0/items",
    "draws",
    "blocks/1/transactions",
    "transactions/07",
    "balances",
    "events?account=0",
];
/// A pruning node answers these with 410.
const OLD_PATHS: [&str; 10] = [
    "blocks/1",
    "blocks/1/body",
    "beacons/1",
    "history/blocks/1",
    "history/draws/0",
    "draws/0",
    "draws/0/tickets",
    "draws/0/winners",
    "draws/0/ticket-proof",
    "events?after=1",
];
/// Its answer to these is a success without the receipt, or 503 with the header `Dervanta-Failover`.
const OLD_RECEIPT_PATHS: [&str; 3] =
    ["receipts/07?expiry=1", "receipts/07?expiry=1&wait_ms=1", "receipts?old"];
const RECENT_PATHS: [&str; 7] =
    ["status", "accounts/0", "draws/9", "blocks/9", "events", "receipts", "receipts/09"];

#[derive(Clone, Copy)]
enum Behavior {
    Archive,
    Pruning,
    /// The node is ready, and rebuilds its index.
    Rebuilding,
    /// The node closes each connection.
    Crashing,
    /// Like a stopped process, the node completes TCP handshakes and answers no request.
    Unresponsive,
}

/// Closes the connection if the query contains `disconnect`, as a node does when it evicts one.
async fn serve_connection(mut stream: TcpStream, behavior: Behavior) {
    let mut request = [0; 4096];
    _ = stream.read(&mut request).await;
    let request = String::from_utf8_lossy(&request);
    let path = request.split(' ').nth(1).unwrap_or_default().trim_start_matches("/v1/");
    let status = match behavior {
        _ if path.contains("disconnect") => return,
        Behavior::Crashing => return,
        Behavior::Unresponsive => std::future::pending().await,
        Behavior::Rebuilding if INDEX_PATHS.contains(&path) => 503,
        Behavior::Pruning if INDEX_PATHS.contains(&path) => 501,
        Behavior::Pruning if OLD_PATHS.contains(&path) => 410,
        Behavior::Pruning if OLD_RECEIPT_PATHS.contains(&path) => {
            if request.to_lowercase().contains("dervanta-failover") { 503 } else { 204 }
        }
        _ => 200,
    };
    let response =
        format!("HTTP/1.1 {status} Mock\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
    _ = stream.write_all(response.as_bytes()).await;
}

struct Deployment {
    proxy: Proxy,
    client: Client,
    /// The behaviors of an archive, another node and a second archive.
    behaviors: watch::Sender<[Behavior; 3]>,
}

impl Deployment {
    async fn start(kind: ProxyKind, network: &mut TestNetwork) -> Self {
        let addresses = [(); 3].map(|()| network.allocate_address());
        let behaviors = watch::Sender::new([Behavior::Pruning; 3]);
        for (index, address) in addresses.iter().enumerate() {
            let (listener, behaviors) =
                (TcpListener::bind(address).await.unwrap(), behaviors.clone());
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(serve_connection(stream, behaviors.borrow()[index]));
                }
            });
        }
        let proxy = Proxy::start(kind, network, &addresses.each_ref().map(String::as_str)).await;
        Self { client: proxy.create_client(2), proxy, behaviors }
    }

    fn set_archives(&self, first: Behavior, second: Behavior) {
        self.behaviors.send_replace([first, Behavior::Pruning, second]);
    }

    async fn send_request(&self, path: &str) -> reqwest::Result<Response> {
        let method = if ["balances", "receipts", "receipts?old"].contains(&path) {
            Method::POST
        } else {
            Method::GET
        };
        let request = self.client.request(method, format!("{}/v1/{path}", self.proxy.url));
        request.timeout(CLIENT_REQUEST_TIMEOUT).send().await
    }

    async fn read_all_paths(&self) -> reqwest::Result<()> {
        for path in [&INDEX_PATHS[..], &OLD_PATHS, &OLD_RECEIPT_PATHS].concat().repeat(8) {
            assert_eq!(self.send_request(path).await?.error_for_status()?.status(), 200, "{path}");
        }
        Ok(())
    }
}

async fn check_routing(kind: ProxyKind) {
    use Behavior::*;
    let mut network = TestNetwork::start(|_| {}).await;
    let mut deployment = Deployment::start(kind, &mut network).await;
    for (paths, expected_status) in [(&INDEX_PATHS[..], 501), (&OLD_PATHS, 410)] {
        for path in paths {
            let status = deployment.send_request(path).await.unwrap().status();
            assert_eq!(status, expected_status, "no archive has {path}");
        }
    }

    deployment.set_archives(Archive, Archive);
    deployment.read_all_paths().await.unwrap();
    if matches!(kind, ProxyKind::Haproxy) {
        deployment.proxy.reload_with_used_port().await;
        // A worker that stops still serves its open connections.
        deployment.client = deployment.proxy.create_client(2);
        wait_for_value(async || deployment.read_all_paths().await, |()| true).await;
    }
    // No client can make the proxy skip the archives.
    for path in ["accounts/0/history?disconnect", "status?disconnect"].repeat(16) {
        let result = deployment.send_request(path).await;
        result.and_then(Response::error_for_status).unwrap_err();
    }
    deployment.read_all_paths().await.unwrap();
    deployment.set_archives(Rebuilding, Archive);
    deployment.read_all_paths().await.unwrap();

    deployment.set_archives(Crashing, Crashing);
    let read_recent_paths = async || {
        for path in RECENT_PATHS.repeat(8) {
            deployment.send_request(path).await?.error_for_status()?;
        }
        reqwest::Result::Ok(())
    };
    wait_for_value(read_recent_paths, |()| true).await;
    for path in OLD_RECEIPT_PATHS {
        assert_eq!(deployment.send_request(path).await.unwrap().status(), 204, "{path}");
    }
    for path in [&INDEX_PATHS[..], &OLD_PATHS].concat() {
        let response = deployment.send_request(path).await.unwrap();
        check_retry_after(&response, 503);
        assert_eq!(response.json::<ApiError>().await.unwrap().code, ErrorCode::Unavailable);
    }

    deployment.set_archives(Unresponsive, Archive);
    wait_for_value(async || deployment.read_all_paths().await, |()| true).await;
}

#[tokio::test]
async fn nginx_passes_history_requests_to_a_usable_archive() {
    check_routing(ProxyKind::Nginx).await;
}

#[tokio::test]
async fn haproxy_passes_history_requests_to_a_usable_archive() {
    check_routing(ProxyKind::Haproxy).await;
}
