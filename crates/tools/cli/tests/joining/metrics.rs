//! The metrics port.

use dervanta_client::create_http_client_builder;
use reqwest::Url;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::support::*;

const MAX_CONNECTION_COUNT: usize = 64;

/// Without a limit, idle connections could take the file descriptors that the logs need.
#[tokio::test]
async fn scrape_replaces_the_oldest_idle_connection_at_the_limit() {
    let network = TestNetwork::start(|_| {}).await;
    let url = Url::parse(&network.devnet.get_manifest().nodes[0].metrics_url).unwrap();
    let mut streams = Vec::new();
    for _ in 0..MAX_CONNECTION_COUNT {
        streams.push(TcpStream::connect(url.authority()).await.unwrap());
    }
    let scrape = create_http_client_builder().build().unwrap().get(url).send().await.unwrap();
    assert!(scrape.text().await.unwrap().contains("dervanta_dropped_log_lines_total 0"));
    assert_eq!(streams[0].read(&mut [0]).await.unwrap(), 0);
}
