//! Searches for a longer index through nginx, which fronts a mock archive and a mock short index.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::process::{Proxy, ProxyKind};
use super::send_get;
use crate::support::*;

const HISTORY_SEARCH_PATH: &str = "/v1/accounts/0/history?limit=50&cursor=9";
/// Each request misses the archive with probability 1/2.
const SEARCH_REQUEST_COUNT: usize = 32;

#[tokio::test]
#[should_panic(expected = "known issue: a search waited for the unresponsive node")]
async fn known_issue_nginx_repeats_a_search_at_an_unresponsive_node() {
    let mut network = TestNetwork::start(|_| {}).await;
    let proxy = start_proxy(&mut network, Duration::MAX).await;
    let client = proxy.create_client(2);
    fail_searches_at_archive(&client, &proxy).await;
    for _ in 0..SEARCH_REQUEST_COUNT {
        // An SDK starts no repeat after this time.
        let request = client.get(format!("{}{HISTORY_SEARCH_PATH}", proxy.url));
        let result = request.timeout(Duration::from_millis(2500)).send().await;
        let is_timeout = result.is_err_and(|error| error.is_timeout());
        assert!(!is_timeout, "known issue: a search waited for the unresponsive node");
    }
}

#[tokio::test]
async fn nginx_continues_a_history_at_a_slow_archive_that_failed_a_search() {
    let mut network = TestNetwork::start(|_| {}).await;
    let proxy = start_proxy(&mut network, Duration::from_millis(200)).await;
    let client = proxy.create_client(2);
    fail_searches_at_archive(&client, &proxy).await;
    for _ in 0..SEARCH_REQUEST_COUNT {
        if send_get(&client, &proxy, HISTORY_SEARCH_PATH).await.status() == 200 {
            return;
        }
    }
    panic!("none of {SEARCH_REQUEST_COUNT} searches reached the archive");
}

async fn fail_searches_at_archive(client: &reqwest::Client, proxy: &Proxy) {
    for _ in 0..64 {
        send_get(client, proxy, &format!("{HISTORY_SEARCH_PATH}&disconnect")).await;
    }
}

/// The short index answers 410. The archive answers 200 after `archive_delay`, or closes the
/// connection if the query contains `disconnect`.
async fn start_proxy(network: &mut TestNetwork, archive_delay: Duration) -> Proxy {
    let addresses = [(); 2].map(|()| network.allocate_address());
    let responses = [(200, archive_delay), (410, Duration::ZERO)];
    for (address, (status, delay)) in addresses.iter().zip(responses) {
        let listener = TcpListener::bind(address).await.unwrap();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                tokio::spawn(async move {
                    let mut request = [0; 4096];
                    _ = stream.read(&mut request).await;
                    if status == 200 && String::from_utf8_lossy(&request).contains("&disconnect") {
                        return;
                    }
                    tokio::time::sleep(delay).await;
                    let response = format!(
                        "HTTP/1.1 {status} Mock\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
                    );
                    _ = stream.write_all(response.as_bytes()).await;
                });
            }
        });
    }
    Proxy::start(ProxyKind::Nginx, network, &[&addresses[0], &addresses[1]]).await
}
