//! Single transactions beside the load, which show whether the chain accepts new work.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use dervanta_client::{Client, ClientConfig, SendOptions, SendOutcome, Signer};
use dervanta_devnet::DevnetManifest;
use dervanta_load::EXPIRY_DISTANCE;
use dervanta_types::{AccountId, Amount, Checkpoint, Height, Operation, Outcome, Transaction};

pub(super) struct Probe {
    pub client: Client,
    /// Signs for the last genesis account, which the workload uses least.
    pub signer: Signer,
}

impl Probe {
    pub async fn connect_devnet(manifest: &DevnetManifest) -> Result<Self> {
        Self::connect_with_checkpoint(manifest, None).await
    }

    pub async fn connect_with_checkpoint(
        manifest: &DevnetManifest,
        checkpoint: Option<Checkpoint>,
    ) -> Result<Self> {
        let config = ClientConfig { checkpoint, ..manifest.create_client_config() };
        let client = Client::connect(config).await.context("cannot connect to the devnet")?;
        Ok(Self { client, signer: manifest.create_signer(AccountId(manifest.account_count - 1)) })
    }

    /// Signs without reading the state, which a paused chain does not serve.
    pub fn sign_operation(
        &self,
        signer: &Signer,
        known_height: Height,
        operation: Operation,
    ) -> Transaction {
        let height = known_height.max(self.client.get_highest_height());
        let expiry = Height(height.0 + EXPIRY_DISTANCE);
        signer.sign_operation(&self.client.get_chain_id(), expiry, operation)
    }

    /// Returns the height and the outcome in the verified receipt. The client starts at the node
    /// `first_index`, and fails over as it would for any user.
    pub async fn send_transaction(
        &self,
        transaction: &Transaction,
        first_index: usize,
        timeout: Duration,
    ) -> Result<(Height, Outcome)> {
        let options = SendOptions { timeout, first_endpoint_index: Some(first_index) };
        match self.client.send_transaction(transaction, options).await {
            SendOutcome::Final { height, outcome, .. } => Ok((height, outcome)),
            SendOutcome::Unknown => bail!("a new transaction has no receipt after {timeout:.1?}"),
            outcome => bail!("a new transaction has outcome {outcome:?}; expected a receipt"),
        }
    }

    /// Returns a new transaction with no effect beyond its fee.
    pub fn create_transfer(&self, known_height: Height) -> Transaction {
        let operation =
            Operation::Transfer { recipient: self.signer.get_account(), amount: Amount(1) };
        self.sign_operation(&self.signer, known_height, operation)
    }
}
