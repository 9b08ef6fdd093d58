//! Damaged files and failed writes.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use dervanta_devnet::testing::{WAIT_TIMEOUT, wait_until};
use dervanta_state::migration::decode_results;
use dervanta_storage::HeightLog;
use dervanta_types::Height;
use dervanta_types::api::{ReceiptQuery, ReceiptsRequest};

use crate::support::{Cluster, INSTALLATION_EVENT, list_files};

/// Inside the first record of a segment, and inside the first chunk of a snapshot.
const DAMAGE_OFFSET: u64 = 4096 + 40;

/// Does nothing if the node has removed the file.
fn flip_byte(path: &Path) {
    let Ok(file) = File::options().read(true).write(true).open(path) else { return };
    let mut byte = [0];
    file.read_exact_at(&mut byte, DAMAGE_OFFSET).unwrap();
    file.write_all_at(&[!byte[0]], DAMAGE_OFFSET).unwrap();
}

/// No client reads the damaged data, so only the scrub can find it.
#[tokio::test]
async fn running_node_repairs_block_and_history_record_and_removes_damaged_snapshot() {
    let cluster = Cluster::start(true).await;
    let data_directory = cluster.get_data_directory(1);
    flip_byte(&list_files(&data_directory.join("blocks"), "segment")[0]);
    flip_byte(&list_files(&data_directory.join("history"), "segment")[0]);
    let mut damaged_paths = BTreeSet::new();
    wait_until("the repair of the block and the removal of a snapshot", async || {
        for path in list_files(&data_directory.join("snapshots"), "snapshot") {
            if damaged_paths.insert(path.clone()) {
                flip_byte(&path);
            }
        }
        cluster.count_log_events(1, "block_repaired") > 0
            && cluster.count_log_events(1, "history_record_repaired") > 0
            && cluster.count_log_events(1, "damaged_snapshot_removed") > 0
    })
    .await;
    let expected_block = cluster.get_client(0).get_block_body(Height(1)).await.unwrap().block;
    assert_eq!(
        cluster.get_client(1).get_block_body(Height(1)).await.unwrap().block,
        expected_block
    );
    cluster.check_state_root(1).await;
}

#[tokio::test]
async fn stopped_node_recovers_from_torn_tail_and_from_damaged_snapshots() {
    let mut cluster = Cluster::start(false).await;
    cluster.send_load().await;
    let data_directory = cluster.get_data_directory(3);
    cluster.devnet.kill_node(3);
    for log_name in ["blocks", "results"] {
        let path = list_files(&data_directory.join(log_name), "segment").pop().unwrap();
        let file = File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() - 5).unwrap();
    }
    cluster.restart_and_check(3).await;

    cluster.wait_until_pruned(&[0, 1, 2, 3], Height(1)).await;
    cluster.devnet.kill_node(3);
    let installation_count = cluster.count_log_events(3, INSTALLATION_EVENT);
    list_files(&data_directory.join("snapshots"), "snapshot")
        .iter()
        .for_each(|path| flip_byte(path));
    cluster.restart_and_check(3).await;
    assert!(cluster.count_log_events(3, INSTALLATION_EVENT) > installation_count);
}

/// The limit is at most 1 MiB, so the write of a snapshot fails, as does its download.
#[tokio::test]
async fn failed_write_stops_node_which_recovers_afterwards() {
    let mut cluster = Cluster::start(false).await;
    let expected_prefix = format!("cannot write {}", cluster.get_data_directory(3).display());
    for is_erased in [false, true] {
        cluster.devnet.kill_node(3);
        if is_erased {
            cluster.erase_node(3);
            cluster.wait_until_pruned(&[0, 1, 2], Height(1)).await;
        }
        let message = cluster.run_until_failure(3, "ulimit -f 1024", &[]).await;
        assert!(message.contains(&expected_prefix), "{message}");
        assert!(message.contains("File too large"), "{message}");
        cluster.restart_and_check(3).await;
    }
}

/// No client reads the results before their repair, so only the scrub can find the damage.
#[tokio::test]
async fn archive_repairs_block_results_and_serves_their_receipts() {
    let mut cluster = Cluster::start(true).await;
    cluster.send_load().await;
    // Recovery recomputes the results above a snapshot, and only the other archive keeps these.
    cluster.wait_until_pruned(&[2, 3], cluster.get_status(0).await.height).await;
    cluster.devnet.kill_node(1);
    let directory = cluster.get_data_directory(1).join("results");
    let read_record = |height| HeightLog::open(&directory).unwrap().read(height).unwrap().unwrap();
    let (results, expected_record) = ((1..).map(read_record))
        .map(|record| (decode_results(&record).unwrap(), record))
        .find(|(results, _)| !results.receipts.is_empty())
        .unwrap();
    let id = results.receipts[0].transaction_id;
    let is_damaged = list_files(&directory, "segment").iter().any(|path| {
        let offset = std::fs::read(path).unwrap().windows(32).position(|bytes| bytes == id.0);
        let file = File::options().write(true).open(path).unwrap();
        offset.inspect(|&offset| file.write_all_at(&[0; 32], offset as u64).unwrap()).is_some()
    });
    assert!(is_damaged);

    cluster.restart_and_check(1).await;
    wait_until("the repair", async || cluster.count_log_events(1, "results_repaired") == 1).await;
    let block = cluster.get_client(0).get_block_body(results.height).await.unwrap().block;
    let chain_id = cluster.devnet.get_manifest().chain_id;
    let transaction = block.iter_identified_transactions(&chain_id).find(|entry| entry.id == id);
    let queries = vec![ReceiptQuery { id, expiry: Some(transaction.unwrap().body.expiry) }];
    let request = ReceiptsRequest { queries, wait_ms: 10_000 };
    let response = cluster.get_client(1).get_receipts(&request).await.unwrap();
    assert!(response.results[0].receipt_proof.is_some(), "{response:?}");
    cluster.devnet.kill_node(1);
    assert!(read_record(results.height.0) == expected_record);
}

/// Node 0 is the only other archive, and is down while node 1 catches up.
#[tokio::test]
async fn archive_catches_up_beyond_its_peers_retention_and_fills_its_gap_from_another_archive() {
    let mut cluster = Cluster::start(true).await;
    let stop_height = cluster.get_status(1).await.height;
    cluster.devnet.kill_node(1);
    cluster.send_load().await;
    let gap_height = cluster.get_status(0).await.height.max(Height(stop_height.0 + 8));
    cluster.wait_until_pruned(&[2, 3], gap_height).await;
    cluster.devnet.kill_node(0);
    cluster.devnet.restart_node(1).unwrap();
    cluster.devnet.wait_until_ready([1], WAIT_TIMEOUT).await.unwrap();
    let client = cluster.get_client(1);
    client.get_block_body(Height(1)).await.unwrap();
    client.get_block_body(gap_height).await.unwrap_err();

    cluster.restart_and_check(0).await;
    let read_results = |index| {
        let log = HeightLog::open_read_only(cluster.get_data_directory(index).join("results"));
        let log = log.ok()?;
        Option::<Vec<_>>::from_iter((1..=gap_height.0).map(|height| log.read(height).ok()?))
    };
    wait_until("the results of the gap", async || read_results(1).is_some()).await;
    assert!(read_results(1) == read_results(0));
    client.get_block_body(gap_height).await.unwrap();
}
