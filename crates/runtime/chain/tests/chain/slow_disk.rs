//! Requests beside disk reads that do not return.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::*;
use tokio::task::JoinSet;

use crate::support::*;

const STALLED_READ_COUNT: usize = 6;

/// Replaces the first segment of `log_name` with a FIFO, whose readers block until a writer opens it.
fn stall_first_segment(fixture: &Fixture, log_name: &str) -> PathBuf {
    let path = read_all_files(&fixture.get_data_path(log_name)).into_keys().next().unwrap();
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    path
}

/// Returns the status of `request`, which must not wait for a stalled read.
async fn fetch_status(request: reqwest::RequestBuilder) -> reqwest::StatusCode {
    request.timeout(Duration::from_secs(60)).send().await.unwrap().status()
}

#[test]
fn stalled_reads_delay_no_other_request_and_no_block() {
    // The server must not depend on the blocking threads of its host.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let mut fixture = Fixture::new();
        fixture.limits.max_queued_disk_read_count = STALLED_READ_COUNT;
        let mut node = fixture.start_node().await;
        node.commit_empty_blocks(40);
        let segment_path = stall_first_segment(&fixture, "blocks");

        let mut requests = JoinSet::new();
        let handles = Vec::from_iter(
            (0..=STALLED_READ_COUNT)
                .map(|_| requests.spawn(node.api.build_get("/v1/blocks/1/body").send())),
        );
        // The refusal shows that all other requests are in the disk queue.
        assert_eq!(requests.join_next().await.unwrap().unwrap().unwrap().status(), 429);
        handles.iter().find(|handle| !handle.is_finished()).unwrap().abort();
        let status = loop {
            let status = node.api.build_get("/v1/blocks/40/body").send().await.unwrap().status();
            if status != 429 {
                break status;
            }
        };
        assert_eq!(status, 200);

        let transfer = [fixture.sign_transfer(0, 45, 5)];
        let statuses = node.api.submit_transactions(&transfer).await;
        assert_eq!(statuses, Ok(vec![TransactionStatus::Pending]));
        node.commit_transactions(&transfer);
        let response = node.api.get_receipts(&[fixture.create_query(&transfer[0])], 0).await;
        assert_eq!(response.results[0].status, TransactionStatus::Applied);
        let account: RecordResponse<Account> = node.api.get_json("/v1/accounts/1").await;
        assert_eq!(account.height, Height(41));
        let pending_count = handles.iter().filter(|handle| !handle.is_finished()).count();
        assert_eq!(pending_count, STALLED_READ_COUNT - 1);
        fs::File::options().write(true).open(segment_path).unwrap();
    });
}

#[tokio::test]
async fn retries_of_a_stalled_read_delay_no_other_client() {
    let mut fixture = Fixture::new();
    fixture.limits.trusted_proxies = vec!["127.0.0.1".parse().unwrap()];
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(40);
    stall_first_segment(&fixture, "blocks");
    for _ in 0..40 {
        let request = node.api.build_get("/v1/blocks/1/body");
        tokio::spawn(request.header("x-forwarded-for", "192.0.2.1").send());
        assert_eq!(fetch_status(node.api.build_get("/v1/blocks/40/body")).await, 200);
    }
}

#[tokio::test]
async fn stalled_ticket_proof_delays_no_proof_of_another_draw() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    for (draw, empty_block_count) in [(DrawId(0), 140), (DrawId(1), 2)] {
        let terms = DrawTerms {
            name: "draw".into(),
            ticket_price: Amount(1),
            ticket_cap: 1,
            close_time_ms: u64::MAX,
            prizes: vec![Prize::Coins(Amount(5))],
        };
        let operations =
            [Operation::CreateDraw(terms.into()), Operation::BuyTickets { draw, ticket_count: 1 }];
        for operation in operations {
            let expiry = node.get_statement().height.0 + 5;
            node.commit_transactions(&[fixture.sign_operation(0, expiry, operation)]);
        }
        node.commit_empty_blocks(empty_block_count);
    }
    stall_first_segment(&fixture, "results");
    let build_request =
        |draw_id: u64| node.api.build_get(&format!("/v1/draws/{draw_id}/ticket-proof?account=0"));
    let stalled_request = tokio::spawn(build_request(0).send());
    yield_to_requests().await;
    assert_eq!(fetch_status(build_request(1)).await, 200);
    assert!(!stalled_request.is_finished());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn many_clients_of_stalled_segments_delay_no_read_of_another() {
    let mut fixture = Fixture::new();
    fixture.limits.trusted_proxies = vec!["127.0.0.1".parse().unwrap()];
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(70);
    for (log_name, path) in [("blocks", "/v1/blocks/1/body"), ("history", "/v1/history/blocks/1")] {
        stall_first_segment(&fixture, log_name);
        let mut requests = JoinSet::new();
        for index in 0..33 {
            let address = format!("192.0.2.{index}");
            requests.spawn(node.api.build_get(path).header("x-forwarded-for", address).send());
        }
        // The refusal shows that the other 32 reads are stalled.
        let response = requests.join_next().await.unwrap().unwrap().unwrap();
        assert!(response.text().await.unwrap().contains("are stalled"));
        assert_eq!(fetch_status(node.api.build_get("/v1/blocks/40/body")).await, 200);
    }
}
