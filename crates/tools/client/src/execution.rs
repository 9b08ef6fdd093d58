//! Builds, checks and sends one new transaction.

use dervanta_types::api::ApiError;
use dervanta_types::*;

use crate::client::Client;
use crate::own_listings::{MAX_LISTING_COUNT, iter_listed_items};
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
    /// Performs [`Self::execute_builder`] for an `operation` that needs no precondition.
    pub async fn execute_operation(
        &self,
        signer: &Signer,
        operation: Operation,
    ) -> Result<Execution, ClientError> {
        self.execute_new_transaction(self.sign_operation(signer, operation).await?).await
    }

    /// Signs `builder` once, and performs [`Self::execute_transaction`]. Nobody else has the
    /// bytes, so [`ClientError::WouldBeRefused`] becomes [`SendOutcome::Refused`].
    pub async fn execute_builder(
        &self,
        signer: &Signer,
        builder: TransactionBuilder,
    ) -> Result<Execution, ClientError> {
        self.execute_new_transaction(self.sign_builder(signer, builder).await?).await
    }

    async fn execute_new_transaction(
        &self,
        transaction: Transaction,
    ) -> Result<Execution, ClientError> {
        match self.execute_with_chain_id(transaction.clone(), Some(self.config.chain_id)).await {
            Err(ClientError::WouldBeRefused(error)) => Ok(Execution {
                id: transaction.body.compute_id(&self.config.chain_id),
                transaction,
                outcome: SendOutcome::Refused(error),
                last_refusal: None,
            }),
            result => result,
        }
    }

    /// Performs [`Self::sign_builder`] for an `operation` that needs no precondition.
    pub async fn sign_operation(
        &self,
        signer: &Signer,
        operation: Operation,
    ) -> Result<Transaction, ClientError> {
        operation.check_form()?;
        self.sign_builder(signer, TransactionBuilder::new(signer.get_account(), operation)).await
    }

    /// Returns [`Self::prepare_transaction`] with the signature of `signer`, without sending it.
    pub async fn sign_builder(
        &self,
        signer: &Signer,
        builder: TransactionBuilder,
    ) -> Result<Transaction, ClientError> {
        self.restore_listings(signer, &builder);
        let builder = self.read_item_versions(builder).await?;
        let transaction = self.sign_versioned_builder(signer, builder).await?;
        signer.log.store_numbers(&self.config.chain_id, &transaction.body);
        Ok(transaction)
    }

    /// Performs [`Self::record_listings`] for the listings of the items of `builder` that are in the
    /// log of `signer`, such as those of an earlier process. [`Self::sign_builder`] calls it.
    pub fn restore_listings(&self, signer: &Signer, builder: &TransactionBuilder) {
        let height = self.get_highest_height();
        for item in builder.iter_versioned_items().chain(builder.list_unversioned_items()) {
            let listings = signer.log.load_listings(&self.config.chain_id, item, height);
            for listing in listings.into_iter().take(MAX_LISTING_COUNT).rev() {
                self.own_listings.lock().add_listing(item, listing, height);
            }
        }
    }

    /// Performs [`Self::sign_builder`], but reads no version, and logs no channel number.
    pub(crate) async fn sign_versioned_builder(
        &self,
        signer: &Signer,
        builder: TransactionBuilder,
    ) -> Result<Transaction, ClientError> {
        let builder =
            signer.get_scoped_key().into_iter().fold(builder, TransactionBuilder::with_scoped_key);
        let has_items = builder.iter_versioned_items().next().is_some();
        let sign = async {
            let mut transaction = self.prepare_versioned_builder(builder).await?.0;
            signer.add_account_signature(&self.config.chain_id, &mut transaction)?;
            signer.log.store_listings(&self.config.chain_id, &transaction.body);
            self.record_listings(&transaction.body);
            Ok(transaction)
        };
        match has_items {
            true => self.signing_permit.run_read(self.config.read_timeout, sign).await,
            false => sign.await,
        }
    }

    /// Returns the unsigned transaction of `builder` at the current prices. The precondition of each
    /// item also accepts the client's [earlier listings](Self::record_listings). A plain transfer,
    /// burn or draw gets the current version of each item for which it states none.
    pub async fn prepare_transaction(
        &self,
        builder: TransactionBuilder,
    ) -> Result<Transaction, ClientError> {
        Ok(self.prepare_quoted_transaction(builder).await?.0)
    }

    /// Performs [`Self::prepare_transaction`], and also returns the quote.
    pub async fn prepare_quoted_transaction(
        &self,
        builder: TransactionBuilder,
    ) -> Result<(Transaction, Quote), ClientError> {
        self.prepare_versioned_builder(self.read_item_versions(builder).await?).await
    }

    async fn prepare_versioned_builder(
        &self,
        mut builder: TransactionBuilder,
    ) -> Result<(Transaction, Quote), ClientError> {
        for item in Vec::from_iter(builder.iter_versioned_items()) {
            let height = self.get_highest_height();
            for version in self.own_listings.lock().list_versions(item, height) {
                builder = builder.with_item_version(item, version);
            }
        }
        let quote = self.get_quote_for_validity(builder.validity).await?;
        Ok((builder.build_transaction(&quote)?, quote))
    }

    /// Makes the client's later transactions accept the listings of the signed `body`, and so replace
    /// them in either order of arrival. [`Self::sign_builder`] and every send call it.
    pub fn record_listings(&self, body: &TransactionBody) {
        for item in iter_listed_items(body) {
            let version = body.compute_id(&self.config.chain_id).get_listing_version();
            let height = self.get_highest_height();
            self.own_listings.lock().add_listing(item, (version, body.expiry), height);
        }
    }

    /// Fails if `body` accepts a version of an item of `owner` that is neither current nor one of
    /// [`Self::record_listings`]. Call it before `owner` signs another party's transaction, which
    /// could otherwise replace a listing that this party has prepared and `owner` signs later.
    pub async fn check_accepted_versions(
        &self,
        body: &TransactionBody,
        owner: AccountId,
    ) -> Result<(), ClientError> {
        for precondition in body.get_preconditions() {
            let Precondition::Item { item, ref versions } = *precondition else { continue };
            self.retry_lagging_read(|| async {
                let record = self.get_item(item).await?.value;
                let own_versions = self.own_listings.lock().list_versions(item, Height(0));
                let is_foreign = |version: &&RecordVersion| {
                    **version != record.version && !own_versions.contains(version)
                };
                match versions.iter().find(is_foreign) {
                    Some(&version) if record.owner == Owner::Account(owner) => {
                        Err(ClientError::ForeignVersion { item, version })
                    }
                    _ => Ok(()),
                }
            })
            .await?;
        }
        Ok(())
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
        self.execute_with_chain_id(transaction, None).await
    }

    async fn execute_with_chain_id(
        &self,
        transaction: Transaction,
        chain_id: Option<ChainId>,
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
        let (outcome, last_refusal) =
            self.send_with_chain_id(&transaction, chain_id, options).await;
        let id = transaction.body.compute_id(&self.config.chain_id);
        Ok(Execution { id, transaction, outcome, last_refusal })
    }
}
