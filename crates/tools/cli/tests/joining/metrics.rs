//! The metrics port.

use std::io::{Seek, Write};
use std::process::{Command, Stdio};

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

fn run_promtool(arguments: &[&str], input: impl Into<Stdio>) {
    let output = Command::new("promtool").args(arguments).stdin(input).output();
    let output = output.expect("cannot run promtool; `./dev setup` installs it");
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn promtool_accepts_the_metrics_and_the_alert_rules() {
    let network = TestNetwork::start(|_| {}).await;
    network.transfer_coin(&network.get_genesis_node(0)).await;
    let url = &network.devnet.get_manifest().nodes[0].metrics_url;
    let scrape = create_http_client_builder().build().unwrap().get(url).send().await.unwrap();
    assert_eq!(scrape.headers()["content-type"], "text/plain; version=0.0.4; charset=utf-8");
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&scrape.bytes().await.unwrap()).and_then(|()| file.rewind()).unwrap();
    run_promtool(&["check", "metrics"], file);
    let rules_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/alerts.yml");
    run_promtool(&["check", "rules", rules_path], Stdio::null());
}
