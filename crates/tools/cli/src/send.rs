//! Sending of transactions, and reports of their outcomes.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use dervanta_client::{Client, ClientError, NodeError, SendOptions, SendOutcome, list_plays};
use dervanta_crypto::ed25519::verify_signature;
use dervanta_types::api::ErrorCode;
use dervanta_types::encoding::encode;
use dervanta_types::{
    ChainId, Created, GroupOutcome, Height, Outcome, Receipt, TRANSACTION_NAMESPACE, Transaction,
    TransactionBody, TransactionId,
};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::output::{ClosedStdout, merge_objects};
use crate::pending_sends::{find_unreported_send, remove_pending_send};
use crate::play_results::wait_for_results;
use crate::timestamps::describe_close_times;

#[derive(clap::Args)]
pub struct WaitOptions {
    /// Time to wait for finality
    #[arg(long, default_value = "60s", value_parser = dervanta_devnet::parse_duration)]
    timeout: Duration,
}

impl WaitOptions {
    pub async fn send_transaction(
        &self,
        options: &GlobalOptions,
        client: &Client,
        transaction: &Transaction,
    ) -> Result<()> {
        let signed = (Some(client.get_chain_id()), transaction);
        let (outcome, cause) = self.wait_for_outcome(options, client, signed).await;
        self.report_send(options, client, signed, outcome, cause).await
    }

    /// Performs [`Self::report_with_results`], and [`finish_report`].
    async fn report_send(
        &self,
        options: &GlobalOptions,
        client: &Client,
        signed: (Option<ChainId>, &Transaction),
        outcome: SendOutcome,
        cause: Option<Cause>,
    ) -> Result<()> {
        let result = self.report_with_results(options, client, signed, outcome, cause).await;
        let chain_id = client.get_chain_id();
        finish_report(options, &chain_id, signed.1.body.compute_id(&chain_id), result)
    }

    /// Prints `outcome` together with the results of the plays that it has bought.
    async fn report_with_results(
        &self,
        options: &GlobalOptions,
        client: &Client,
        signed: (Option<ChainId>, &Transaction),
        outcome: SendOutcome,
        cause: Option<Cause>,
    ) -> Result<()> {
        let plays = list_plays(&outcome);
        if plays.is_empty() {
            return report_chain_outcome(options, client, signed, outcome, cause);
        }
        let results = tokio::select! {
            Ok(()) = wait_for_interrupt() => Err(anyhow!("the command was interrupted")),
            results = wait_for_results(client, &plays, self.timeout) => results,
        };
        let (key, (mut fields, _)) = describe_outcome(client, signed, outcome);
        // Another chain can have a play with the same height and index.
        fields["chain_id"] = json!(client.get_chain_id());
        match results {
            Ok(results) => {
                fields["results"] = results;
                print_outcome(options, key, (fields, None))
            }
            Err(error) => print_outcome(options, key, (fields, Some(Failure::LostResult)))
                .context(format!("{error:#}; `dervanta prize-table verify` shows the results")),
        }
    }

    async fn wait_for_outcome(
        &self,
        options: &GlobalOptions,
        client: &Client,
        (signed_chain_id, transaction): (Option<ChainId>, &Transaction),
    ) -> (SendOutcome, Option<Cause>) {
        if !options.json {
            let id = transaction.body.compute_id(&client.get_chain_id());
            eprintln!("Waiting for finality of transaction {id}");
        }
        let send_options = SendOptions { timeout: self.timeout, first_endpoint_index: None };
        // An interrupt leaves the outcome unknown too, so it must also print the signed bytes.
        let (outcome, last_refusal) = tokio::select! {
            biased;
            Ok(()) = wait_for_interrupt() => (SendOutcome::Unknown, None),
            result = client.send_with_chain_id(transaction, signed_chain_id, send_options) => result,
        };
        let cause = last_refusal.map(|error| Cause {
            message: format!("a node refused the transaction: {error}"),
            fields: json!(error),
        });
        (outcome, cause)
    }
}

/// Waits for Ctrl-C, or for the SIGTERM with which a supervisor ends a command.
async fn wait_for_interrupt() -> std::io::Result<()> {
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        result = tokio::signal::ctrl_c() => result,
        _ = termination.recv() => Ok(()),
    }
}

/// Passes on the `result` of a report about the transaction `id`. Once that has stated an outcome, an
/// equal command is a new payment.
fn finish_report(
    options: &GlobalOptions,
    chain_id: &ChainId,
    id: TransactionId,
    result: Result<()>,
) -> Result<()> {
    use Failure::{Expired, LostResult, Receipt, Refused};

    if result.as_ref().err().is_none_or(|error| {
        matches!(error.downcast_ref(), Some(Receipt(_) | Refused(_) | Expired | LostResult))
    }) {
        remove_pending_send(options, chain_id, id);
    }
    result
}

/// Fails if an earlier command with the request of `body` has ended without an outcome, and its
/// transaction has applied or still can.
pub async fn check_repetition(
    options: &GlobalOptions,
    client: &Client,
    body: &TransactionBody,
) -> Result<()> {
    let Some(earlier) = find_unreported_send(options, client, body).await? else { return Ok(()) };
    let (transaction, chain_id) = (&earlier.transaction, client.get_chain_id());
    let id = transaction.body.compute_id(&chain_id);
    let message = format!("nothing was sent, because an equal command has sent transaction {id}");
    if let Some(height) = earlier.height {
        bail!(
            "{message}, which has applied at height {height}. If you want a second one, first \
             acknowledge it with: dervanta receipt {id} --expiry {}",
            transaction.body.expiry
        );
    }
    let fields = json!({ "code": "repeated_command", "message": message });
    report_outcome(
        options,
        client,
        transaction,
        SendOutcome::Unknown,
        Some(Cause { message, fields }),
    )
}

/// The probable reason that a transaction has no receipt.
pub struct Cause {
    /// Precedes the error on stderr.
    pub message: String,
    /// The `cause` of the result.
    pub fields: Value,
}

/// Prints the `outcome` of `transaction`, and fails unless it is applied.
pub fn report_outcome(
    options: &GlobalOptions,
    client: &Client,
    transaction: &Transaction,
    outcome: SendOutcome,
    cause: Option<Cause>,
) -> Result<()> {
    report_chain_outcome(
        options,
        client,
        (Some(client.get_chain_id()), transaction),
        outcome,
        cause,
    )
}

/// Performs [`report_outcome`]. A `resend` trusts a printed chain ID, so only a known one is printed.
fn report_chain_outcome(
    options: &GlobalOptions,
    client: &Client,
    signed: (Option<ChainId>, &Transaction),
    outcome: SendOutcome,
    cause: Option<Cause>,
) -> Result<()> {
    let (key, (mut fields, failure)) = describe_outcome(client, signed, outcome);
    let Some(cause) = cause else { return print_outcome(options, key, (fields, failure)) };
    fields["cause"] = cause.fields;
    print_outcome(options, key, (fields, failure)).context(cause.message)
}

/// Returns the arguments of [`print_outcome`].
fn describe_outcome(
    client: &Client,
    (signed_chain_id, transaction): (Option<ChainId>, &Transaction),
    outcome: SendOutcome,
) -> (Value, (Value, Option<Failure>)) {
    let (id, expiry) =
        (transaction.body.compute_id(&client.get_chain_id()), transaction.body.expiry);
    let (fields, failure) = match outcome {
        SendOutcome::Final { height, outcome, fee, group } => {
            describe_receipt(height, Receipt { transaction_id: id, outcome, fee, group })
        }
        SendOutcome::Expired => (json!({ "status": "expired" }), Some(Failure::Expired)),
        SendOutcome::Refused(error) => {
            (json!({ "status": "refused", "error": error }), Some(Failure::Refused(error)))
        }
        SendOutcome::Unknown => {
            let bytes = hex::encode(encode(transaction));
            let prefix = signed_chain_id.map(|chain_id| format!("{chain_id}:")).unwrap_or_default();
            let fields =
                json!({ "status": "unknown", "chain_id": signed_chain_id, "transaction": bytes });
            (fields, Some(Failure::Timeout(prefix + &bytes)))
        }
    };
    let key = merge_objects(
        json!({ "id": id, "expiry": expiry }),
        describe_close_times(&transaction.body),
    );
    (key, (fields, failure))
}

#[derive(clap::Args)]
pub struct ResendOptions {
    /// The chain ID and the signed transaction, as printed after the timeout
    #[arg(value_name = "[CHAIN_ID:]HEX", value_parser = parse_transaction)]
    transaction: (Option<ChainId>, Transaction),
    #[command(flatten)]
    wait: WaitOptions,
}

impl ResendOptions {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        if let Some(previous) = options.connect_previous_chain(self.transaction.0).await? {
            let (chain_id, Transaction { body, .. }) = self.transaction;
            let chain_id = chain_id.context("--previous-endpoint needs CHAIN_ID:HEX")?;
            let id = body.compute_id(&chain_id);
            let outcome = match previous.get_receipt(id, body.expiry).await? {
                Some(receipt) => describe_receipt(receipt.height, receipt.value),
                None => (json!({ "status": "expired" }), Some(Failure::Expired)),
            };
            let result =
                print_outcome(options, json!({ "id": id, "expiry": body.expiry }), outcome);
            return finish_report(options, &chain_id, id, result);
        }
        let (client, (signed_chain_id, transaction)) =
            (options.connect_client().await?, self.transaction);
        let chain_id = client.get_chain_id();
        if let Some(actual) = signed_chain_id.filter(|&actual| actual != chain_id) {
            bail!(
                "the transaction belongs to chain {actual}; expected {chain_id}. After a relaunch, --previous-endpoint proves its outcome"
            );
        }
        let signed = (signed_chain_id, &transaction);
        let (outcome, cause) = self.wait.wait_for_outcome(options, &client, signed).await;
        // Bytes of another chain, such as the one before a relaunch, expire here under another ID.
        if signed_chain_id.is_none() && matches!(outcome, SendOutcome::Expired) {
            let (sender, id) = (transaction.body.sender, transaction.body.compute_id(&chain_id));
            let key = transaction
                .body
                .select_sender_key(client.get_account(sender).await?.value.public_key);
            ensure!(
                verify_signature(&key, TRANSACTION_NAMESPACE, &id.0, &transaction.signature),
                "the signature is not that of account {sender}'s current key on chain {chain_id}, so \
                 the transaction may have executed on another chain; pass CHAIN_ID:HEX with the \
                 chain for which it was signed"
            );
        }
        self.wait.report_send(options, &client, signed, outcome, cause).await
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
        if let Some(previous) = options.connect_previous_chain(None).await? {
            let expiry = self.expiry.context("--previous-endpoint needs --expiry")?;
            let (chain_id, outcome) = match previous.find_receipt(self.id, expiry).await {
                Ok(Some((id, receipt))) => (id, describe_receipt(receipt.height, receipt.value)),
                Ok(None) => {
                    let outcome = (json!({ "status": "absent" }), Some(Failure::Absent));
                    (previous.get_chain().chain_id, outcome)
                }
                Err(error @ ClientError::AbsenceNotProven(_)) => {
                    let outcome = (json!({ "status": "unknown" }), Some(Failure::Unproven));
                    return print_outcome(options, json!({ "id": self.id }), outcome)
                        .context(error.to_string());
                }
                Err(error) => return Err(error.into()),
            };
            let result =
                print_outcome(options, json!({ "id": self.id, "chain_id": chain_id }), outcome);
            return finish_report(options, &chain_id, self.id, result);
        }
        let (client, key) = (options.connect_client().await?, json!({ "id": self.id }));
        let error = match client.get_receipt_with_fee(self.id, self.expiry).await {
            Ok(receipt) => {
                let outcome = describe_receipt(receipt.height, receipt.value);
                return finish_report(
                    options,
                    &client.get_chain_id(),
                    self.id,
                    print_outcome(options, key, outcome),
                );
            }
            Err(error) => error,
        };
        let ClientError::Exhausted { error: cause, .. } = &error else { return Err(error.into()) };
        if matches!(cause, NodeError::NoReceipt(..)) {
            let mut error = anyhow::Error::from(error);
            if self.expiry.is_none() {
                error = error.context("without --expiry, nodes search only their recent blocks");
            }
            if !client.get_genesis().previous_chains.is_empty() {
                error = error.context(
                    "only --previous-endpoint finds a transaction from before the relaunch",
                );
            }
            return Err(error);
        }
        if cause.get_code() != Some(ErrorCode::NotFinal) {
            return Err(error.into());
        }
        let outcome = (json!({ "status": "unknown" }), Some(Failure::Unproven));
        print_outcome(options, key, outcome).context(error.to_string())
    }
}

/// Returns whether `body` is valid at the verified height, and no node proves its receipt.
pub async fn is_unresolved(client: &Client, body: &TransactionBody) -> bool {
    client.get_highest_height() < body.expiry
        && client
            .get_receipt(body.compute_id(&client.get_chain_id()), Some(body.expiry))
            .await
            .is_err()
}

/// Prints a predicted failure or refusal as the command's result, and passes any error on. The
/// transaction must never have left this process.
pub fn report_precheck(options: &GlobalOptions, result: Result<(), ClientError>) -> Result<()> {
    let fields = match &result {
        Err(ClientError::WouldFail(failure)) if options.json => json!(failure),
        Err(ClientError::WouldBeRefused(error)) if options.json => json!({ "error": error }),
        _ => return Ok(result?),
    };
    options.print_result(&merge_objects(json!({ "status": "refused" }), fields))?;
    Ok(result?)
}

fn print_outcome(
    options: &GlobalOptions,
    key: Value,
    (fields, failure): (Value, Option<Failure>),
) -> Result<()> {
    let description = merge_objects(key, fields);
    match (options.print_result(&description), failure) {
        (Ok(()), failure) => failure.map_or(Ok(()), |failure| Err(failure.into())),
        (Err(error), None) if error.is::<ClosedStdout>() => Err(error),
        (Err(error), failure) => Err(failure.unwrap_or(Failure::LostResult))
            .context(format!("cannot print the result {description} ({error})")),
    }
}

fn describe_receipt(
    height: Height,
    Receipt { outcome, fee, group, .. }: Receipt,
) -> (Value, Option<Failure>) {
    let (status, details, failure) = match outcome {
        Outcome::Applied(created) => ("applied", describe_created(created), None),
        Outcome::Failed(failure) => {
            ("failed", json!({ "failure": failure }), Some(Failure::Receipt(failure)))
        }
    };
    let mut fields =
        merge_objects(json!({ "status": status, "height": height, "fee": fee }), details);
    match group.map(|group| *group) {
        Some(GroupOutcome::Applied(created)) => {
            fields["created"] = created.into_iter().map(describe_created).collect();
        }
        Some(GroupOutcome::Failed { operation_index }) => {
            fields["operation_index"] = operation_index.into();
        }
        None => {}
    }
    (fields, failure)
}

fn describe_created(created: Created) -> Value {
    match created {
        Created::Nothing => json!({}),
        Created::Items { first_item } => json!({ "first_item": first_item }),
        Created::Tickets { first_ticket } => json!({ "first_ticket": first_ticket }),
        Created::Plays { play_index } => json!({ "play_index": play_index }),
        // Each of the others serializes as its kind and its ID.
        _ => json!(created),
    }
}

fn parse_transaction(text: &str) -> Result<(Option<ChainId>, Transaction)> {
    let (chain_id, bytes) = match text.trim().split_once(':') {
        Some((chain_id, bytes)) => (Some(chain_id.parse()?), bytes),
        None => (None, text.trim()),
    };
    Ok((chain_id, Transaction::from_bytes(&hex::decode(bytes)?)?))
}
