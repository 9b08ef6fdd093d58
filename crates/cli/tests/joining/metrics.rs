//! The metrics port.

use std::time::Duration;

use dervanta_client::create_http_client_builder;
use reqwest::Url;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::*;

const MAX_CONNECTION_COUNT: usize = 64;

/// Without a limit, idle connections could take the file descriptors that the logs need.
#[tokio::test]
async fn accepts_no_connection_beyond_the_limit_until_one_closes() {
    let network = TestNetwork::start(|_| {}).await;
    let url = Url::parse(&network.devnet.get_manifest().nodes[0].metrics_url).unwrap();
    let mut streams = Vec::new();
    for _ in 0..MAX_CONNECTION_COUNT {
        streams.push(TcpStream::connect(url.authority()).await.unwrap());
    }
    let mut scrape = Box::pin(create_http_client_builder().build().unwrap().get(url).send());
    assert!(timeout(Duration::from_millis(500), &mut scrape).await.is_err());
    streams.pop();
    assert!(scrape.await.unwrap().text().await.unwrap().contains("dervanta_final_height"));
}
