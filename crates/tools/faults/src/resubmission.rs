//! A failed transaction that would succeed if it ever executed again.

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::Signer;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_types::api::{SubmitRequest, TransactionStatus};
use dervanta_types::{Amount, Created, Failure, Operation, Outcome};

use super::cluster::Cluster;
use super::runner::{FailedTransaction, Runner};

/// Initial balance of the sender, and later its second funding. One is too little for the transfer.
const FUNDING: u64 = 1000;
const TRANSFER_AMOUNT: Amount = Amount(FUNDING + 1);
const EXPECTED_OUTCOME: Outcome = Outcome::Failed(Failure::InsufficientBalance);

impl Runner {
    /// The sender is a new account, whose key the workload does not have.
    pub async fn fail_transaction(&mut self) -> Result<()> {
        let (key, amount) = (SigningKey::from_seed(&rand::random()), Amount(FUNDING));
        let creation = Operation::CreateAccount { public_key: key.get_public_key(), amount };
        let sender = match self.execute_operation(creation).await? {
            Outcome::Applied(Created::Account(account)) => account,
            outcome => bail!("the creation of the sender has outcome {outcome:?}"),
        };
        let recipient = self.probe.signer.get_account();
        let transfer = Operation::Transfer { recipient, amount: TRANSFER_AMOUNT };
        // The default validity outlasts a restart, which the probe's may not with short rounds.
        let transaction =
            self.probe.client.sign_operation(&Signer::new(sender, key), transfer).await?;
        let (height, outcome) =
            self.send_transaction(&transaction, self.timing.step_timeout).await?;
        ensure!(outcome == EXPECTED_OUTCOME, "the transfer has outcome {outcome:?}");
        self.failed_transaction = Some(FailedTransaction { transaction, height });
        self.execute_operation(Operation::Transfer { recipient: sender, amount }).await.map(drop)
    }

    pub async fn resubmit_transaction(&mut self) -> Result<()> {
        let FailedTransaction { transaction, height } =
            self.failed_transaction.clone().context("no transaction has failed")?;
        let request = SubmitRequest { transactions: vec![(&transaction).into()] };
        let submit_everywhere = async |cluster: &Cluster| {
            let nodes = cluster.list_serving_nodes();
            let query =
                cluster.query_nodes(&nodes, async |node| node.submit_transactions(&request).await);
            let responses = query.await.into_iter();
            responses.map(|(index, response)| Ok((index, response?))).collect::<Result<Vec<_>>>()
        };
        let timeout = self.timing.step_timeout;
        for (index, response) in self.cluster.wait_until(timeout, submit_everywhere).await? {
            let statuses: Vec<_> = response.results.iter().map(|result| result.status).collect();
            ensure!(statuses == [TransactionStatus::Failed], "node {index} answered {statuses:?}");
        }
        self.expect_progress(2).await?;
        let expiry = transaction.body.expiry;
        ensure!(self.known_height <= expiry, "the expiry {expiry} hides a second execution");

        let receipt = self.send_transaction(&transaction, timeout).await?;
        ensure!(receipt == (height, EXPECTED_OUTCOME), "the receipt has changed to {receipt:?}");
        let balance = self.probe.client.get_account(transaction.body.sender).await?.value.balance;
        let expected = Amount(2 * FUNDING - self.genesis.header.parameters.transaction_fee.0);
        ensure!(balance == expected, "the sender has balance {balance}; expected {expected}");
        Ok(())
    }
}
