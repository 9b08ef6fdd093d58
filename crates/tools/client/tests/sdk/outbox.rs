//! Several workers that share stored transactions.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use dervanta_client::*;
use dervanta_types::*;

use crate::mock::*;
use crate::send::{TRANSFER, is_applied, sign_transfers};

async fn pay_once(client: &Client, directory: &Path) -> Result<SendOutcome, Box<dyn Error>> {
    let chain_id = client.get_chain_id();
    let get_path = |attempt: u32| directory.join(format!("payout-{attempt}.json"));
    let mut attempt = 0;
    while get_path(attempt + 1).try_exists()? {
        attempt += 1;
    }
    let options = SendOptions { timeout: Duration::from_secs(120), first_endpoint_index: None };
    loop {
        let path = get_path(attempt);
        if !path.try_exists()? {
            let transaction = client.sign_operation(&create_signer(1), TRANSFER).await?;
            client.precheck_transaction(&transaction).await?;
            match save_transaction(&path, &chain_id, &transaction) {
                Err(TransactionFileError::WouldOverwrite(_)) => {}
                result => result?,
            }
        }
        match client.send_transaction(&load_transaction(&path, &chain_id)?, options).await {
            SendOutcome::Expired => attempt += 1,
            outcome => return Ok(outcome),
        }
    }
}

#[tokio::test]
async fn concurrent_workers_replace_an_expired_payout_once() {
    let (chain, directory) = (start_chain(100), tempfile::tempdir().unwrap());
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let expired = sign_transfers(&client, 1, 0, 1).remove(0);
    save_transaction(&directory.path().join("payout-0.json"), &client.get_chain_id(), &expired)
        .unwrap();
    let workers = [(); 4].map(|()| pay_once(&client, directory.path()));
    for outcome in futures::future::join_all(workers).await {
        assert!(is_applied(&outcome.unwrap()));
    }
    let balance = chain.lock().ledger.get_account(AccountId(2)).unwrap().balance;
    assert_eq!(balance, Amount(INITIAL_BALANCE + 10));
}
