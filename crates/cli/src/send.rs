//! Sending of transactions, and reports of their outcomes.

use std::time::Duration;

use anyhow::Result;
use dervanta_client::{Client, SendOptions, SendOutcome};
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::{Created, Height, Operation, Outcome, Transaction, TransactionId};
use serde_json::{Value, json};

use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::output::merge_objects;
use crate::wallet::load_signer;

#[derive(clap::Args)]
pub struct WaitOptions {
    /// Time to wait for finality
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl WaitOptions {
    /// Signs `operation` with the wallet, sends it and prints its outcome.
    pub async fn execute_operation(
        &self,
        options: &GlobalOptions,
        operation: Operation,
    ) -> Result<()> {
        self.execute_with_client(options, &options.connect_client().await?, operation).await
    }

    /// Performs [`Self::execute_operation`] with a connected `client`.
    pub async fn execute_with_client(
        &self,
        options: &GlobalOptions,
        client: &Client,
        operation: Operation,
    ) -> Result<()> {
        let signer = load_signer(options, client).await?;
        let transaction = client.sign_operation(&signer, operation).await?;
        self.send_transaction(options, client, &transaction).await
    }

    async fn send_transaction(
        &self,
        options: &GlobalOptions,
        client: &Client,
        transaction: &Transaction,
    ) -> Result<()> {
        let id = transaction.body.compute_id(&client.get_chain_id());
        let expiry = transaction.body.expiry;
        if !options.json {
            eprintln!("Waiting for finality of transaction {id}");
        }
        let send_options = SendOptions { timeout: self.timeout, first_endpoint_index: None };
        // An interrupt leaves the outcome unknown too, so it must also print the signed bytes.
        let outcome = tokio::select! {
            biased;
            Ok(()) = tokio::signal::ctrl_c() => SendOutcome::Unknown,
            outcome = client.send_transaction(transaction, send_options) => outcome,
        };
        let description = match outcome {
            SendOutcome::Final { height, outcome } => describe_receipt(height, outcome),
            SendOutcome::Expired => (json!({ "status": "expired" }), Some(Failure::Expired)),
            SendOutcome::Refused(error) => {
                (json!({ "status": "refused", "error": error }), Some(Failure::Refused(error)))
            }
            SendOutcome::Unknown => {
                let bytes = hex::encode(encode_versioned(transaction));
                (
                    json!({ "status": "unknown", "transaction": bytes }),
                    Some(Failure::Timeout(bytes)),
                )
            }
        };
        print_outcome(options, json!({ "id": id, "expiry": expiry }), description)
    }
}

#[derive(clap::Args)]
pub struct ResendOptions {
    /// The signed transaction in hex, as printed after the timeout
    #[arg(value_parser = parse_transaction)]
    transaction: Transaction,
    #[command(flatten)]
    wait: WaitOptions,
}

impl ResendOptions {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        self.wait.send_transaction(options, &client, &self.transaction).await
    }
}

#[derive(clap::Args)]
pub struct ReceiptOptions {
    /// ID of the transaction
    id: TransactionId,
    /// The transaction's expiry; without it, nodes search only recent blocks
    #[arg(long, value_name = "HEIGHT")]
    expiry: Option<Height>,
}

impl ReceiptOptions {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let receipt = options.connect_client().await?.get_receipt(self.id, self.expiry).await?;
        let description = describe_receipt(receipt.height, receipt.value);
        print_outcome(options, json!({ "id": self.id }), description)
    }
}

fn print_outcome(
    options: &GlobalOptions,
    key: Value,
    (fields, failure): (Value, Option<Failure>),
) -> Result<()> {
    let result = options.print_result(&merge_objects(key, fields));
    failure.map_or(result, |failure| Err(failure.into()))
}

fn describe_receipt(height: Height, outcome: Outcome) -> (Value, Option<Failure>) {
    let created = match outcome {
        Outcome::Failed(failure) => {
            let fields = json!({ "status": "failed", "height": height, "failure": failure });
            return (fields, Some(Failure::Receipt(failure)));
        }
        Outcome::Applied(Created::Nothing) => json!({}),
        Outcome::Applied(Created::Account(account)) => json!({ "account": account }),
        Outcome::Applied(Created::Item(item)) => json!({ "item": item }),
        Outcome::Applied(Created::Draw(draw)) => json!({ "draw": draw }),
        Outcome::Applied(Created::Validator(validator)) => json!({ "validator": validator }),
        Outcome::Applied(Created::Tickets { first_ticket }) => {
            json!({ "first_ticket": first_ticket })
        }
    };
    (merge_objects(json!({ "status": "applied", "height": height }), created), None)
}

fn parse_transaction(text: &str) -> Result<Transaction> {
    Ok(decode_versioned(&hex::decode(text.trim())?)?)
}
