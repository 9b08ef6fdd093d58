//! Nodes behind real nginx and HAProxy processes, set up as in `docs/operators/https.md`.

mod archives;
mod process;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use dervanta_types::api::MAX_WAIT_MS;
use eventsource_stream::Eventsource;
use futures::StreamExt;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use reqwest::{Client, Response};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::task::JoinSet;

use self::process::{Proxy, ProxyKind};
use crate::support::*;

const MAX_BODY_BYTES: usize = 2 << 20;
const NODE_STREAM_LIMIT: usize = 2048;
const PROXY_REQUEST_LIMIT: usize = 512;
/// The default of both SDKs.
const CLIENT_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const FILE_DESCRIPTOR_COUNT: u64 = 16_384;

#[tokio::test]
async fn nginx_serves_the_api_over_https() {
    check_proxy(ProxyKind::Nginx).await;
}

#[tokio::test]
async fn haproxy_serves_the_api_over_https() {
    check_proxy(ProxyKind::Haproxy).await;
}

async fn check_proxy(kind: ProxyKind) {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, FILE_DESCRIPTOR_COUNT.min(hard_limit), hard_limit).unwrap();
    let mut network = TestNetwork::start(|_| {}).await;
    let mut node = network.create_node();
    let partition_path = node.get_path("partition.json");
    std::fs::write(&partition_path, "[0, 1, 2, 3]").unwrap();
    node.start_process(&[
        "--trusted-proxy",
        "127.0.0.1",
        "--partition-file",
        partition_path.to_str().unwrap(),
    ]);
    wait_for_status(&node.api, |status| !status.synced).await;
    let proxy = Proxy::start(kind, &mut network, &[&node.api_address]).await;
    check_failover(kind, &mut network, &node.api_address).await;
    check_unresponsive_node(kind, &mut network).await;
    check_unsynced_node(&proxy).await;
    check_stopped_first_node(kind, &mut network, &node.api_address).await;
    check_lost_submission(kind, &mut network).await;

    std::fs::remove_file(partition_path).unwrap();
    wait_for_status(&node.api, |status| status.synced).await;
    tokio::join!(check_longest_poll(&proxy), async {
        check_transfer(&proxy, &network).await;
        check_body_limit(&proxy).await;
        check_node_quota(&proxy, &node.api_address).await;
        check_proxy_quota(&proxy).await;
        check_event_stream(&proxy).await;
    });
}

async fn send_get(client: &Client, proxy: &Proxy, path: &str) -> Response {
    // The proxy must replace this header.
    let request =
        client.get(format!("{}{path}", proxy.url)).header("x-forwarded-for", "127.0.0.99");
    request.send().await.unwrap()
}

fn check_retry_after(response: &Response, expected_status: u16) {
    assert_eq!(response.status(), expected_status);
    assert_eq!(response.headers()["retry-after"], "1");
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
}

/// Without a failover, every second request would reach the node at `unsynced_address`.
async fn check_failover(kind: ProxyKind, network: &mut TestNetwork, unsynced_address: &str) {
    let synced_address = network.devnet.get_manifest().nodes[0].api_url.replace("http://", "");
    let proxy = Proxy::start(kind, network, &[unsynced_address, &synced_address]).await;
    let (client, url) = (proxy.create_client(2), format!("{}/ready", proxy.url));
    let send_requests = async || {
        for _ in 0..10 {
            client.get(&url).send().await?.error_for_status()?;
        }
        reqwest::Result::Ok(())
    };
    wait_for_value(send_requests, |()| true).await;
    check_transfer(&proxy, network).await;
}

/// Like a stopped process, the first node completes TCP handshakes and answers no request.
async fn check_unresponsive_node(kind: ProxyKind, network: &mut TestNetwork) {
    let synced_address = network.devnet.get_manifest().nodes[0].api_url.replace("http://", "");
    let unresponsive_address = network.allocate_address();
    let _listener = TcpListener::bind(&unresponsive_address).await.unwrap();
    let proxy = Proxy::start(kind, network, &[&unresponsive_address, &synced_address]).await;
    let (client, body) =
        (proxy.create_client(2), json!({ "queries": [{ "id": "07".repeat(32) }] }));
    let send_requests = async || {
        let reads = (0..15).map(|_| client.get(format!("{}/v1/status", proxy.url)));
        let polls = (0..15).map(|_| client.post(format!("{}/v1/receipts", proxy.url)).json(&body));
        for request in reads.chain(polls) {
            request.timeout(CLIENT_REQUEST_TIMEOUT).send().await?.error_for_status()?;
        }
        reqwest::Result::Ok(())
    };
    wait_for_value(send_requests, |()| true).await;
    check_transfer(&proxy, network).await;
}

/// Clients get the node's own answers, although its health check fails.
async fn check_unsynced_node(proxy: &Proxy) {
    let client = proxy.create_client(2);
    assert_eq!(send_get(&client, proxy, "/health").await.status(), 200);
    let response = send_get(&client, proxy, "/ready").await;
    check_retry_after(&response, 503);
    assert_eq!(response.json::<Value>().await.unwrap()["code"], "not_synced");
}

async fn check_stopped_first_node(kind: ProxyKind, network: &mut TestNetwork, address: &str) {
    let stopped_address = network.allocate_address();
    let proxy = Proxy::start(kind, network, &[&stopped_address, address]).await;
    let client = proxy.create_client(2);
    // HAProxy needs its first health checks, and nginx tries either node first.
    let count_node_answers = async || {
        let mut answer_count = 0;
        for _ in 0..10 {
            let body = send_get(&client, &proxy, "/ready").await.text().await?;
            answer_count += usize::from(body.contains("not_synced"));
        }
        reqwest::Result::Ok(answer_count)
    };
    wait_for_value(count_node_answers, |&answer_count| answer_count == 10).await;
    check_unsynced_node(&proxy).await;
}

/// Each of two mock nodes reads a submission, and closes the connection without an answer.
async fn check_lost_submission(kind: ProxyKind, network: &mut TestNetwork) {
    let addresses = [(); 2].map(|()| network.allocate_address());
    let (submission_count, mut servers) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    for address in &addresses {
        let (listener, count) =
            (TcpListener::bind(address).await.unwrap(), submission_count.clone());
        servers.spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut request = [0; 4096];
                _ = stream.read(&mut request).await;
                if request.starts_with(b"POST") {
                    count.fetch_add(1, Ordering::SeqCst);
                } else {
                    _ = stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await;
                }
            }
        });
    }
    let proxy = Proxy::start(kind, network, &[&addresses[0], &addresses[1]]).await;
    // After two submissions nginx skips both nodes, and must still pass on the next.
    for expected_count in 1..=4 {
        let request = proxy.create_client(2).post(format!("{}/v1/transactions", proxy.url));
        assert_eq!(request.body("{}").send().await.unwrap().status(), 502);
        assert_eq!(submission_count.load(Ordering::SeqCst), expected_count);
    }
}

/// The command succeeds only with a verified receipt.
async fn check_transfer(proxy: &Proxy, network: &TestNetwork) {
    let mut command = Command::new(EXECUTABLE);
    command.args(["transfer", "1", "5", "--endpoint", &proxy.url]);
    command.args(["--chain-id", &network.devnet.get_manifest().chain_id.to_string()]);
    command.arg("--wallet").arg(network.devnet.get_wallet_path(dervanta_types::AccountId(0)));
    command.env("SSL_CERT_FILE", proxy.directory.path().join("certificate.pem"));
    command.env("DERVANTA_CHECKPOINT_DIRECTORY", proxy.directory.path());
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn check_longest_poll(proxy: &Proxy) {
    let path = format!("/v1/receipts/{}?expiry=1000000&wait_ms={MAX_WAIT_MS}", "07".repeat(32));
    let start_time = Instant::now();
    assert_eq!(send_get(&proxy.create_client(2), proxy, &path).await.status(), 200);
    assert!(start_time.elapsed() >= Duration::from_millis(MAX_WAIT_MS));
}

/// A proxy that buffers delivers nothing until it holds 4 KiB, the events of several blocks.
async fn check_event_stream(proxy: &Proxy) {
    let client = proxy.create_client(2);
    let measure_lag = async || {
        let response = send_get(&client, proxy, "/v1/events").await;
        let chunks = futures::stream::unfold(response, async |mut response| {
            Some((response.chunk().await.transpose()?, response))
        });
        let event = Box::pin(chunks.eventsource()).next().await.unwrap().unwrap();
        let event: Value = serde_json::from_str(&event.data).unwrap();
        let status: Value = send_get(&client, proxy, "/v1/status").await.json().await?;
        reqwest::Result::Ok(status["height"].as_i64().unwrap() - event["height"].as_i64().unwrap())
    };
    wait_for_value(measure_lag, |&height_count| height_count <= 0).await;
}

/// HAProxy closes the connection with its 413, so the client must await `100 Continue` to read it.
async fn check_body_limit(proxy: &Proxy) {
    let text = json!({ "queries": [{ "id": "07".repeat(32) }] }).to_string();
    for (protocol, size_bytes, expected_status) in [
        ("--http1.1", MAX_BODY_BYTES, "1.1 200"),
        ("--http2", MAX_BODY_BYTES, "2 200"),
        ("--http1.1", MAX_BODY_BYTES + 1, "1.1 413"),
    ] {
        let body = text.clone() + &" ".repeat(size_bytes - text.len());
        std::fs::write(proxy.directory.path().join("body"), body).unwrap();
        let mut command = Command::new("curl");
        command.args([protocol, "--noproxy", "*", "--cacert", "certificate.pem"]);
        command.args(["--data-binary", "@body", "--expect100-timeout", "60"]);
        command.args(["--output", "response", "--write-out", "%{http_version} %{http_code}"]);
        command.arg(format!("{}/v1/receipts", proxy.url)).current_dir(&proxy.directory);
        let output = command.output().await.unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), expected_status, "{output:?}");
    }
}

/// The node refuses the client that holds all of its event streams, and serves another.
async fn check_node_quota(proxy: &Proxy, node_address: &str) {
    // The proxy's own limit is lower, so these connect from its address as if it had forwarded them.
    let request = b"GET /v1/events HTTP/1.1\r\nx-forwarded-for: 127.0.0.3\r\n\r\n";
    let open_stream = async |_| {
        let (mut stream, mut prefix) = (TcpStream::connect(node_address).await.unwrap(), [0; 12]);
        stream.write_all(request).await.unwrap();
        stream.read_exact(&mut prefix).await.unwrap();
        stream
    };
    let streams = futures::stream::iter(0..NODE_STREAM_LIMIT).map(open_stream);
    let _streams: Vec<_> = streams.buffer_unordered(64).collect().await;
    let response = send_get(&proxy.create_client(3), proxy, "/v1/events").await;
    check_retry_after(&response, 429);
    assert_eq!(response.json::<Value>().await.unwrap()["code"], "overloaded");
    assert_eq!(send_get(&proxy.create_client(4), proxy, "/v1/events").await.status(), 200);
}

async fn check_proxy_quota(proxy: &Proxy) {
    let client = proxy.create_client(5);
    let streams = futures::stream::iter(0..PROXY_REQUEST_LIMIT)
        .map(|_| send_get(&client, proxy, "/v1/events"));
    let streams: Vec<_> = streams.buffer_unordered(16).collect().await;
    assert!(streams.iter().all(|stream| stream.status() == 200));
    check_retry_after(&send_get(&client, proxy, "/health").await, 429);
    assert_eq!(send_get(&proxy.create_client(6), proxy, "/health").await.status(), 200);
}
