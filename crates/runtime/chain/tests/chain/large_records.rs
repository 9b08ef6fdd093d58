//! Reads of a block whose results are too large to decode for each request.

use dervanta_api::{Access, ReadError};
use dervanta_types::api::*;
use dervanta_types::*;
use tokio::task::JoinSet;

use crate::support::*;

/// Their receipts take over 1 MiB.
const TRANSFER_COUNT: u64 = 32_000;

#[tokio::test]
async fn large_results_are_loaded_in_a_queue_of_their_own_and_outlive_blocks() {
    let mut ledger = dervanta_ledger::LedgerBuilder::new();
    ledger.add_account(Account::new(get_account_key(0).get_public_key(), Amount(1 << 40)));
    let mut fixture = Fixture::with_ledger(Parameters::default(), ledger);
    fixture.limits.trusted_proxies = vec!["127.0.0.1".parse().unwrap()];
    fixture.options.snapshot_interval = 0;
    let mut node = fixture.start_node().await;
    let transfers =
        Vec::from_iter((1..=TRANSFER_COUNT).map(|amount| fixture.sign_transfer(0, 5, amount)));
    node.commit_transactions(&transfers);
    node.commit_empty_blocks(140);
    let query = fixture.create_query(&transfers[7]);
    let read_receipt = |node: &Node| {
        let backend = node.chain.create_backend();
        let response = backend.transactions.read_receipts(&[query], Access::Disk);
        response.map(|response| response.results[0].status)
    };
    assert_eq!(read_receipt(&node), Err(ReadError::RequiresLargeRecords));

    let mut requests = JoinSet::new();
    for index in 0..100 {
        let request = node.api.build_get(&format!("/v1/receipts/{}?expiry=5", query.id));
        let request = request.header("x-forwarded-for", format!("192.0.2.{index}"));
        requests.spawn(send_request::<ReceiptsResponse>(request));
    }
    let statuses = node.api.submit_transactions(&transfers[..1]).await;
    assert_eq!(statuses, Ok(vec![TransactionStatus::Applied]));
    for response in requests.join_all().await {
        assert_eq!(response.unwrap().results[0].status, TransactionStatus::Applied);
    }
    node.commit_empty_blocks(2);
    assert_eq!(read_receipt(&node), Ok(TransactionStatus::Applied));
}
