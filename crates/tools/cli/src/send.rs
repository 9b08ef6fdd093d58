//! Sending of transactions, and reports of their outcomes.

use std::time::Duration;

use anyhow::{Result, ensure};
use dervanta_client::{Client, ClientError, Quote, SendOptions, SendOutcome};
use dervanta_types::encoding::encode;
use dervanta_types::{
    Amount, Created, Height, Operation, Outcome, Receipt, Transaction, TransactionExtension,
    TransactionId,
};
use serde_json::{Value, json};

use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::output::merge_objects;
use crate::wallet::load_signer;

#[derive(clap::Args)]
struct WaitOptions {
    /// Time to wait for finality
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[derive(clap::Args)]
pub struct TransactionOptions {
    /// Most coins to pay as the fee [default: 4 times the current price of space, and twice that of
    /// new state]
    #[arg(long, value_name = "COINS")]
    max_fee: Option<Amount>,
    /// Time for which the transaction can be included, up to a day [default: about a minute]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
    /// Text for the recipient, of at most 256 bytes
    #[arg(long)]
    memo: Option<String>,
    #[command(flatten)]
    wait: WaitOptions,
}

impl TransactionOptions {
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
        let quote = client.get_quote().await?;
        let mut body =
            quote.create_body(signer.get_account(), self.select_expiry(&quote)?, operation);
        body.extensions.extend(self.memo.clone().map(TransactionExtension::Memo));
        let max_fee = self.max_fee.unwrap_or_else(|| quote.compute_max_fee(&body));
        body.max_fee = Some(max_fee);
        body.check_form().map_err(ClientError::from)?;
        if !options.json {
            eprintln!("Fee: {} at the current prices, at most {max_fee}", quote.compute_fee(&body));
            if let Operation::CreateDraw(terms) = &body.operation {
                let deposit =
                    terms.get_reserved_bytes(&[]).saturating_mul(quote.prices.state_byte.0);
                eprintln!("Deposit: at least {deposit}, returned when the draw finishes");
            }
        }
        let transaction = signer.sign_body(&client.get_chain_id(), body);
        self.wait.send_transaction(options, client, &transaction).await
    }

    fn select_expiry(&self, quote: &Quote) -> Result<Height> {
        let Some(duration) = self.valid_for else { return Ok(quote.get_default_expiry()) };
        let distance =
            quote.parameters.count_rounds(duration.as_millis().try_into().unwrap_or(u64::MAX));
        let max_distance = quote.parameters.get_max_expiry_distance();
        ensure!(
            (1..=max_distance).contains(&distance),
            "--valid-for is {distance} rounds; expected 1 to {max_distance}"
        );
        Ok(Height(quote.height.0 + distance))
    }
}

impl WaitOptions {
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
            SendOutcome::Final { height, outcome, fee } => {
                describe_receipt(height, Receipt { transaction_id: id, outcome, fee, group: None })
            }
            SendOutcome::Expired => (json!({ "status": "expired" }), Some(Failure::Expired)),
            SendOutcome::Refused(error) => {
                (json!({ "status": "refused", "error": error }), Some(Failure::Refused(error)))
            }
            SendOutcome::Unknown => {
                let bytes = hex::encode(encode(transaction));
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
        let receipt =
            options.connect_client().await?.get_receipt_with_fee(self.id, self.expiry).await?;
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

fn describe_receipt(
    height: Height,
    Receipt { outcome, fee, .. }: Receipt,
) -> (Value, Option<Failure>) {
    let created = match outcome {
        Outcome::Failed(failure) => {
            let fields =
                json!({ "status": "failed", "height": height, "fee": fee, "failure": failure });
            return (fields, Some(Failure::Receipt(failure)));
        }
        Outcome::Applied(Created::Nothing) => json!({}),
        Outcome::Applied(Created::Account(account)) => json!({ "account": account }),
        Outcome::Applied(Created::Item(item)) => json!({ "item": item }),
        Outcome::Applied(Created::Items { first_item }) => json!({ "first_item": first_item }),
        Outcome::Applied(Created::Collection(collection)) => json!({ "collection": collection }),
        Outcome::Applied(Created::Draw(draw)) => json!({ "draw": draw }),
        Outcome::Applied(Created::Validator(validator)) => json!({ "validator": validator }),
        Outcome::Applied(Created::Tickets { first_ticket }) => {
            json!({ "first_ticket": first_ticket })
        }
    };
    (merge_objects(json!({ "status": "applied", "height": height, "fee": fee }), created), None)
}

fn parse_transaction(text: &str) -> Result<Transaction> {
    Ok(Transaction::from_bytes(&hex::decode(text.trim())?)?)
}
