//! Builds, checks and sends one new transaction.

use dervanta_types::api::ApiError;
use dervanta_types::*;

use crate::client::Client;
use crate::precheck::needs_simulation;
use crate::{ClientError, Quote, SendOptions, SendOutcome, Signer, TransactionBuilder};

/// The result of [`Client::execute_operation`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Execution {
    /// ID of the transaction.
    pub id: TransactionId,
    /// The signed transaction. After [`SendOutcome::Unknown`], send this again.
    pub transaction: Transaction,
    /// Its outcome.
    pub outcome: SendOutcome,
    /// The unverified cause of [`SendOutcome::Expired`] or [`SendOutcome::Unknown`], if a node
    /// refused the transaction.
    pub last_refusal: Option<ApiError>,
}

impl Client {
    /// Signs `operation` once, and performs [`Self::execute_transaction`]. Nobody else has the
    /// bytes, so [`ClientError::WouldBeRefused`] becomes [`SendOutcome::Refused`].
    pub async fn execute_operation(
        &self,
        signer: &Signer,
        operation: Operation,
    ) -> Result<Execution, ClientError> {
        let transaction = self.sign_operation(signer, operation).await?;
        match self.execute_transaction(transaction.clone()).await {
            Err(ClientError::WouldBeRefused(error)) => Ok(Execution {
                id: transaction.body.compute_id(&self.config.chain_id),
                transaction,
                outcome: SendOutcome::Refused(error),
                last_refusal: None,
            }),
            result => result,
        }
    }

    /// Returns the unsigned transaction of `builder` at the current prices.
    pub async fn prepare_transaction(
        &self,
        builder: TransactionBuilder,
    ) -> Result<Transaction, ClientError> {
        Ok(self.prepare_quoted_transaction(builder).await?.0)
    }

    /// Performs [`Self::prepare_transaction`], and also returns the quote.
    ///
    /// A listing is ordered by the start of the call. That needs a state with every block up to that
    /// time, so it fails with [`ClientError::Timeout`] if no endpoint has one within the read timeout.
    pub async fn prepare_quoted_transaction(
        &self,
        builder: TransactionBuilder,
    ) -> Result<(Transaction, Quote), ClientError> {
        self.pending_listings.record_cancellations(&builder.get_cancelled_items());
        let Some(items) = builder.get_listed_items() else {
            let quote = self.select_builder_quote(&builder).await?;
            return Ok((builder.build_transaction(&quote)?, quote));
        };
        let sequence = self.select_listing_sequence(&items).await?;
        let quote = self.get_known_quote().expect("select_listing_sequence has verified a state");
        let mut transaction = builder.build_transaction(&quote)?;
        transaction.body.extensions[0] = TransactionExtension::ListingSequence(sequence);
        Ok((transaction, quote))
    }

    /// Sends a new `transaction` and waits for its outcome. An error means that nothing was sent.
    ///
    /// [`Self::precheck_transaction`] precedes the send, although it predicts no failure of a plain
    /// purchase, trade or transfer. A transaction that may have been sent before therefore needs
    /// [`Self::send_transaction`].
    pub async fn execute_transaction(
        &self,
        transaction: Transaction,
    ) -> Result<Execution, ClientError> {
        let known_state = *self.highest_state.lock();
        let is_simulated =
            known_state.is_none_or(|state| needs_simulation(&transaction.body, state.get_ledger()));
        match self.precheck_first_send(&transaction, is_simulated).await {
            // Nodes that serve no read at the moment may still admit the transaction.
            Err(ClientError::Exhausted { .. } | ClientError::Timeout(_)) if !is_simulated => {}
            result => result?,
        }
        let options = SendOptions { timeout: self.config.send_timeout, first_endpoint_index: None };
        let (outcome, last_refusal) = self.send_with_cause(&transaction, options).await;
        let id = transaction.body.compute_id(&self.config.chain_id);
        Ok(Execution { id, transaction, outcome, last_refusal })
    }
}
