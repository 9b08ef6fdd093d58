//! Searches for a longer index through nginx, which fronts a mock archive and a mock short index.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::process::{Proxy, ProxyKind};
use super::send_get;
use crate::support::*;

const HISTORY_SEARCH_PATH: &str = "/v1/accounts/0/history?limit=50&cursor=9";
const TRANSACTION_SEARCH_PATH: &str = "/v1/transactions/07?expiry=1";
/// The number of requests in an SDK's search among two nodes.
const SEARCH_REQUEST_COUNT: usize = 17;
/// Between the read timeouts of `@search_all` and `@search` in `nginx.conf`.
const SLOW_RESPONSE_DELAY: Duration = Duration::from_secs(2);

#[tokio::test]
async fn nginx_skips_an_unresponsive_node_in_a_search() {
    let mut network = TestNetwork::start(|_| {}).await;
    let proxy = start_proxy(&mut network, Duration::MAX).await;
    let client = proxy.create_client(2);
    for path in [HISTORY_SEARCH_PATH, TRANSACTION_SEARCH_PATH] {
        let send_requests = async || {
            for _ in 0..SEARCH_REQUEST_COUNT {
                let request = client.get(format!("{}{path}", proxy.url));
                assert_eq!(request.timeout(SLOW_RESPONSE_DELAY).send().await?.status(), 410);
            }
            reqwest::Result::Ok(())
        };
        let send_requests_after_failover = async || {
            // The first upstream counts no failure for a request that the client aborts.
            send_get(&client, &proxy, path).await;
            send_requests().await
        };
        wait_for_value(send_requests_after_failover, |()| true).await;
    }
}

#[tokio::test]
async fn nginx_continues_a_history_at_an_archive_that_failed_a_search() {
    check_archive_after_failed_searches(Duration::ZERO, "no search reached the archive").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: no search reached the slow archive")]
async fn known_issue_nginx_skips_a_slow_archive_that_failed_a_search() {
    let message = "known issue: no search reached the slow archive";
    check_archive_after_failed_searches(SLOW_RESPONSE_DELAY, message).await;
}

async fn check_archive_after_failed_searches(archive_delay: Duration, failure_message: &str) {
    let mut network = TestNetwork::start(|_| {}).await;
    // With several proxies, one `fail_timeout` that expires during the requests changes no result.
    for _ in 0..3 {
        let proxy = start_proxy(&mut network, archive_delay).await;
        let client = proxy.create_client(2);
        for _ in 0..64 {
            send_get(&client, &proxy, &format!("{HISTORY_SEARCH_PATH}&disconnect")).await;
        }
        let mut is_archive_reached = false;
        // Each request misses the archive with probability 1/2.
        for _ in 0..24 {
            is_archive_reached = is_archive_reached
                || send_get(&client, &proxy, HISTORY_SEARCH_PATH).await.status() == 200;
        }
        assert!(is_archive_reached, "{failure_message}");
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
