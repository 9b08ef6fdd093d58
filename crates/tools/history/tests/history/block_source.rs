//! Which nodes the replay asks for a block.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use dervanta_client::NodeClient;
use dervanta_crypto::bls::SecretKey;
use dervanta_history::fixture::{TestChain, create_first_header};
use dervanta_history::replay::{BlockError, BlockSource, BlockVerifier};
use dervanta_types::api::{ApiError, BlockResponse, ErrorCode};
use dervanta_types::*;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

/// High enough that the random polls select no archive.
const NODE_COUNT: usize = 200_000;
const SEED: u64 = 0;
const REQUEST_COUNT: usize = 16;

/// Returns the number of requests to archives among the first [`REQUEST_COUNT`], when node 0 never
/// responds and every other node answers with `code`.
async fn count_archive_requests(status: StatusCode, code: ErrorCode) -> [usize; 2] {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let handle_request = async move |Path(index): Path<usize>| {
        let _ = sender.send(index);
        if index == 0 {
            std::future::pending::<()>().await;
        }
        (status, axum::Json(ApiError::new(code, String::new(), Height(0))))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new().route("/{index}/v1/blocks/2", get(handle_request));
    tokio::spawn(async { axum::serve(listener, router).await });

    let urls: Vec<_> = (0..NODE_COUNT).map(|index| format!("http://{address}/{index}")).collect();
    let keys = [SecretKey::from_seed(&[1; 32]).get_public_key()];
    let verifier = BlockVerifier::new(ChainId([0; 32]), &keys, [].into()).unwrap();
    let mut source = BlockSource::new(NodeClient::create_clients(&urls), verifier, SEED);
    // Height 1 would first need the genesis.
    tokio::spawn(async move { source.fetch_block(Height(2), |_, _| {}).await });
    let mut counts = [0; 2];
    for _ in 0..REQUEST_COUNT {
        if let Some(count) = counts.get_mut(receiver.recv().await.unwrap()) {
            *count += 1;
        }
    }
    counts
}

#[tokio::test]
async fn prefers_archives_only_for_pruned_block() {
    assert_eq!(count_archive_requests(StatusCode::NOT_FOUND, ErrorCode::NotFound).await, [1, 0]);
    let counts = count_archive_requests(StatusCode::GONE, ErrorCode::Pruned).await;
    assert!(counts[0] == 1 && counts[1] > 0, "{counts:?}");
}

/// The node returns block 1 for height 2, so the verifier's error shows that the download has ended.
#[tokio::test]
async fn completes_a_download_of_over_ten_seconds() {
    let key = SecretKey::from_seed(&[1; 32]);
    let signature = key.sign(b"beacon");
    let header = Arc::new(create_first_header(&TestChain::new(3, 0, 1000).header, signature));
    let block_id = header.compute_id();
    let description = BlockResponse {
        height: Height(2),
        block_id,
        parent_id: block_id,
        timestamp_ms: 0,
        transaction_count: 0,
        fee_recipient: None,
        header: None,
    };
    let vote = Vote { height: Height(1), view: View(0), kind: VoteKind::Commit(block_id) };
    let body = encoding::encode_versioned(&FinalBlock {
        block: Block { header, batches: Vec::new(), lane_batches: Vec::new() },
        certificate: Certificate { vote, signers: Bitmap::default(), signature },
    });
    let send_body = async move || {
        tokio::time::sleep(Duration::from_secs(11)).await;
        body
    };
    let router = Router::new()
        .route("/v1/blocks/2", get(async move || axum::Json(description)))
        .route("/v1/blocks/2/body", get(send_body));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(async { axum::serve(listener, router).await });

    let verifier =
        BlockVerifier::new(ChainId([0; 32]), &[key.get_public_key()], [].into()).unwrap();
    let mut source = BlockSource::new(NodeClient::create_clients(&urls), verifier, SEED);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let report_error = move |_, error| _ = sender.send(error);
    tokio::spawn(async move { source.fetch_block(Height(2), report_error).await });
    let error = tokio::time::timeout(Duration::from_secs(120), receiver.recv()).await;
    assert_eq!(error, Ok(Some(BlockError::WrongHeight(Height(1)))));
}
