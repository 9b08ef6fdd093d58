//! Many concurrent calls of one client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dervanta_types::Height;
use futures::future::join_all;
use tokio::net::TcpListener;

use crate::load_balancer::{connect_endpoints, start_proxy};
use crate::mock::*;
use crate::send::{TRANSFER, send_all};

const CALL_COUNT: usize = 300;

#[tokio::test]
async fn concurrent_quotes_share_one_read_of_the_state() {
    let chain = create_old_chain(Duration::from_secs(3600));
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    let url = start_proxy(&chain, move |path| {
        counter.fetch_add(path.starts_with("/v1/state").into(), Ordering::Relaxed);
        None
    });
    let client = connect_endpoints(&chain, vec![url.await]).await;
    chain.lock().clock_lag = Duration::ZERO;
    chain.lock().produce_block(&[]);
    let quotes = join_all((0..CALL_COUNT).map(|_| client.get_quote())).await;
    assert!(quotes.iter().all(Result::is_ok));
    let read_count = read_count.load(Ordering::Relaxed);
    assert!((1..10).contains(&read_count), "read_count={read_count}");
}

/// The node accepts connections, and answers nothing before the sends end.
#[tokio::test]
#[should_panic(expected = "known issue: each send has its own connection")]
async fn known_issue_concurrent_sends_open_one_connection_each() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = connect_client(&create_chain(5000), &[Fault::Honest]).await;
    let (client, signer) = (client.with_endpoints(vec![url]).unwrap(), create_signer(1));
    let transactions = Vec::from_iter(
        (0..CALL_COUNT).map(|_| signer.sign_operation(&client.get_chain_id(), Height(9), TRANSFER)),
    );
    let sends =
        transactions.chunks(1).map(|chunk| send_all(&client, chunk, Duration::from_secs(30)));
    let accept_connections = async {
        let mut sockets = Vec::new();
        while sockets.len() < CALL_COUNT {
            sockets.push(listener.accept().await.unwrap());
        }
    };
    tokio::select! {
        _ = join_all(sends) => {}
        () = accept_connections => panic!("known issue: each send has its own connection"),
    }
}
