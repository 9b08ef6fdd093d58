//! Requests beside disk reads that do not return.

use std::fs;
use std::process::Command;

use dervanta_types::api::*;
use dervanta_types::*;
use tokio::task::JoinSet;

use crate::support::*;

const STALLED_READ_COUNT: usize = 6;

#[test]
fn stalled_reads_delay_no_other_request_and_no_block() {
    // The server must not depend on the blocking threads of its host.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let mut fixture = Fixture::new();
        fixture.limits.max_queued_disk_read_count = STALLED_READ_COUNT;
        let mut node = fixture.start_node().await;
        node.commit_empty_blocks(40);
        // A reader that opens a FIFO blocks until a writer opens it.
        let files = read_all_files(&fixture.get_data_path("blocks"));
        let segment_path = files.keys().next().unwrap();
        fs::remove_file(segment_path).unwrap();
        assert!(Command::new("mkfifo").arg(segment_path).status().unwrap().success());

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
