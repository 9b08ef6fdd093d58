//! Many concurrent calls of one client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_types::{AccountId, Height};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::load_balancer::{connect_endpoints, create_error, start_proxy};
use crate::mock::*;
use crate::send::{TRANSFER, is_applied, send_all};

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

#[tokio::test]
async fn concurrent_reads_share_one_key_path() {
    let chain = create_chain(5000);
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    let url = start_proxy(&chain, move |path| {
        counter.fetch_add(path.starts_with("/v1/key-path").into(), Ordering::Relaxed);
        None
    });
    let client = connect_endpoints(&chain, vec![url.await]).await;
    (0..12).for_each(|_| chain.lock().rotate_groups(1));
    let accounts = join_all((0..20).map(|_| client.get_account(AccountId(1)))).await;
    assert!(accounts.iter().all(Result::is_ok));
    assert_eq!(read_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn concurrent_prechecks_share_the_reads_of_their_records() {
    let chain = create_chain(5000);
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    let url = start_proxy(&chain, move |path| {
        counter.fetch_add(path.starts_with("/v1/accounts").into(), Ordering::Relaxed);
        None
    });
    let client = connect_endpoints(&chain, vec![url.await]).await;
    let body = client.sign_operation(&create_signer(1), TRANSFER).await.unwrap().body;
    for expected_count in [2, 4] {
        let failures = join_all((0..20).map(|_| client.predict_failure(&body))).await;
        assert!(failures.iter().all(|failure| matches!(failure, Ok(None))), "{failures:?}");
        assert_eq!(read_count.load(Ordering::Relaxed), expected_count);
    }
}

#[tokio::test]
async fn reads_of_a_suspended_stream_block_no_other_read() {
    let client = connect_client(&create_chain(5000), &[Fault::Honest]).await;
    let reads = stream::iter(0..CALL_COUNT).map(|_| client.get_account(AccountId(1)));
    let mut accounts = reads.buffered(CALL_COUNT);
    accounts.next().await.unwrap().unwrap();
    client.get_account(AccountId(2)).await.unwrap();
}

/// Sends of three kinds alternate: valid ones, expired ones, and those that no block includes before
/// their short timeout.
#[tokio::test]
async fn each_send_of_a_shared_chunk_gets_its_own_outcome() {
    let chain = start_chain(100);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let expiry = client.select_expiry().await.unwrap().0;
    let signers = [create_signer(1), create_signer(1), create_signer(255)];
    let sends = (0..CALL_COUNT).map(async |index| {
        let (expiry, timeout_seconds) = [(expiry, 120), (1, 120), (expiry, 1)][index % 3];
        let sign =
            |_| signers[index % 3].sign_operation(&client.get_chain_id(), Height(expiry), TRANSFER);
        let outcomes =
            send_all(&client, &[0, 1].map(sign), Duration::from_secs(timeout_seconds)).await;
        match index % 3 {
            0 => assert!(outcomes.iter().all(is_applied), "{outcomes:?}"),
            1 => assert_eq!(outcomes, [SendOutcome::Expired, SendOutcome::Expired]),
            _ => assert_eq!(outcomes, [SendOutcome::Unknown, SendOutcome::Unknown]),
        }
    });
    (0..2).for_each(|_| chain.lock().produce_block(&[]));
    join_all(sends).await;
}

/// The node accepts connections, and answers nothing before the sends end.
#[tokio::test]
async fn concurrent_sends_share_their_connections() {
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
        () = accept_connections => panic!("each send has its own connection"),
    }
}

/// Each endpoint has pruned the state, so one read asks all of them, one after another.
#[tokio::test]
#[should_panic(expected = "known issue: each endpoint keeps an idle connection")]
async fn known_issue_client_keeps_an_idle_connection_to_each_endpoint() {
    const ENDPOINT_COUNT: usize = 300;
    let (mut urls, mut servers) = (Vec::new(), Vec::new());
    for _ in 0..ENDPOINT_COUNT {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        servers.push(async move {
            let (mut socket, _) = listener.accept().await.unwrap();
            let mut lines = BufReader::new(&mut socket).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let (status, body) = create_error(410, "pruned");
            let response =
                format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n{body}", body.len());
            socket.write_all(response.as_bytes()).await.unwrap();
            socket
        });
    }
    let client = connect_client(&create_chain(5000), &[Fault::Honest]).await;
    let client = client.with_endpoints(urls).unwrap();
    let (_, sockets) = tokio::join!(client.get_state(), join_all(servers));
    let open_count = sockets.iter().filter(|socket| socket.try_read(&mut [0]).is_err()).count();
    assert!(open_count <= 256, "known issue: each endpoint keeps an idle connection");
}
