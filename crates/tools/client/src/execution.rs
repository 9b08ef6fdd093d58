//! Signs and sends one operation.

use dervanta_types::*;

use crate::client::Client;
use crate::{ClientError, SendOptions, SendOutcome, Signer};

/// The result of [`Client::execute_operation`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Execution {
    /// ID of the transaction.
    pub id: TransactionId,
    /// The signed transaction. After [`SendOutcome::Unknown`], send this again.
    pub transaction: Transaction,
    /// Its outcome.
    pub outcome: SendOutcome,
}

impl Client {
    /// Signs `operation` once, sends it and waits for its outcome. An error means that nothing
    /// was sent.
    pub async fn execute_operation(
        &self,
        signer: &Signer,
        operation: Operation,
    ) -> Result<Execution, ClientError> {
        let transaction = self.sign_operation(signer, operation).await?;
        let options = SendOptions { timeout: self.config.send_timeout, first_endpoint_index: None };
        let outcome = self.send_transaction(&transaction, options).await;
        let id = transaction.body.compute_id(&self.config.chain_id);
        Ok(Execution { id, transaction, outcome })
    }
}
