//! The `transaction` commands.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use dervanta_client::{
    Client, ClientError, SendOutcome, SigningError, SigningLog, TransactionBuilder,
    TransactionFileError, load_transaction, replace_signatures, save_transaction,
};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_node::json_file::read_json_file;
use dervanta_types::api::ErrorCode;
use dervanta_types::{
    Amount, ChainId, Cosigner, MAX_GROUP_LENGTH, Operation, Transaction, TransactionBody,
};
use serde_json::json;

use crate::address::AccountArgument;
use crate::confirmation::{is_interactive, prompt_confirmation};
use crate::exact_json::Exact;
use crate::key_changes::{
    check_key_change_order, mark_key_change_applied, select_shared_path, store_key_change_or_warn,
    store_recovery_or_warn,
};
use crate::options::GlobalOptions;
use crate::ordered_send::OrderedSendArguments;
use crate::send::{Cause, WaitOptions, is_unresolved, report_outcome};
use crate::signing::TransactionOptions;
use crate::transaction_review::{check_effects, print_review};
use crate::wallet::unlock_wallet;

#[derive(clap::Subcommand)]
pub enum TransactionCommand {
    /// Execute up to 16 operations of several signers, together or not at all
    Group {
        /// A JSON list of steps, each with an operation, and optionally a signer and a reference_mask
        file: PathBuf,
        /// A recovery key or an admission key that must sign too; may be repeated
        #[arg(long = "cosigning-key", value_name = "KEY")]
        cosigning_keys: Vec<Ed25519PublicKey>,
        #[command(flatten)]
        transaction: Box<TransactionOptions>,
    },
    /// Show what a transaction file requests, its net effect on each signer, and who has yet to sign
    Inspect {
        /// The transaction file
        file: PathBuf,
    },
    /// Add the wallet's signature to a transaction file; only some sales and key changes need a node
    Sign(SignArguments),
    /// Send a transaction file; it executes at most once, however often it is sent
    Send {
        /// The transaction file
        file: PathBuf,
        /// Do not check against the current state whether the transaction would fail
        #[arg(long)]
        no_precheck: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Apply a list of transactions in order and exactly once; repeat the command after any interruption
    SendInOrder(OrderedSendArguments),
}

#[derive(clap::Args)]
pub struct SignArguments {
    /// The transaction file, which is updated
    file: PathBuf,
    /// The account to sign for; the default is the one that the wallet records
    #[arg(long)]
    account: Option<AccountArgument>,
    /// Sign only if the account pays nothing but a fee of at most this many coins
    #[arg(long, value_name = "COINS")]
    sponsor_up_to: Option<Amount>,
    /// Sign as a new key, a recovery key or an admission key, and not for an account
    #[arg(long, conflicts_with_all = ["account", "sponsor_up_to"])]
    as_key: bool,
    /// Sign even if the effect is unknown, or an earlier recovery or listing could undo this one
    #[arg(long)]
    no_precheck: bool,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupStep {
    /// The default is the sender.
    signer: Option<Cosigner>,
    operation: Exact<Operation>,
    #[serde(default)]
    reference_mask: u32,
}

impl TransactionCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Group { file, cosigning_keys, transaction } => {
                execute_group(options, &file, cosigning_keys, &transaction).await
            }
            Self::Inspect { file } => {
                let chain_id = options.require_chain_id()?;
                let transaction = load_transaction(&file, &chain_id)?;
                let effects = print_review(options, &chain_id, &transaction, true).await?;
                check_effects(options, &effects, None)
            }
            Self::Sign(arguments) => arguments.sign_file(options).await,
            Self::SendInOrder(arguments) => arguments.run_command(options).await,
            Self::Send { file, no_precheck, wait } => {
                send_file(options, &file, !no_precheck, &wait).await
            }
        }
    }
}

impl SignArguments {
    async fn sign_file(&self, options: &GlobalOptions) -> Result<()> {
        let chain_id = options.require_chain_id()?;
        let mut transaction = load_transaction(&self.file, &chain_id)?;
        let mut wallet = unlock_wallet(options, &options.wallet)?;
        if let Some(account) = &self.account {
            wallet.set_account(options.resolve_account(account)?);
        } else if transaction
            .body
            .get_scoped_key()
            .is_some_and(|key| key.public_key == wallet.get_public_key())
        {
            wallet.set_account(transaction.body.sender);
        }
        let create_signer = || wallet.create_signer().context("pass --account or --as-key");
        match self.sponsor_up_to {
            _ if self.as_key => wallet.cosign_transaction(&chain_id, &mut transaction),
            Some(fee) => create_signer()?.sponsor_transaction(&chain_id, &mut transaction, fee),
            None => create_signer()?.sign_transaction(&chain_id, &mut transaction),
        }?;
        let effects = print_review(options, &chain_id, &transaction, !self.no_precheck).await?;
        let account = wallet.get_account().filter(|_| !self.as_key);
        let signer = account.map_or(Cosigner::Key(wallet.get_public_key()), Cosigner::Account);
        let log = SigningLog::for_wallet(&options.wallet);
        if !self.no_precheck {
            check_effects(options, &effects, Some(signer)).context("nothing was signed")?;
            if let Some((item, version)) =
                log.find_replaceable_listing(&chain_id, &transaction.body)
            {
                return Err(SigningError::ReplaceableListing(item, version))
                    .context("nothing was signed");
            }
            check_wallet_key_changes(options, &chain_id, &transaction.body)
                .await
                .context("nothing was signed")?;
        }
        if is_interactive(options) {
            prompt_confirmation("Sign this transaction?")?;
        }
        log.store_body(&chain_id, &transaction.body);
        store_recovery_or_warn(&options.resolve_shared_path(), &chain_id, &transaction);
        store_key_change_or_warn(&options.wallet, &chain_id, &transaction);
        match save_transaction(&self.file, &chain_id, &transaction) {
            // The stored signature may be that of a replaced key, or of a wrong wallet.
            Err(TransactionFileError::ConflictingSignature {
                signer: Cosigner::Account(account),
                ..
            }) if options.has_endpoints()
                && !self.as_key
                && wallet.get_account() == Some(account) =>
            {
                let client = options.connect_client().await?;
                client.wait_for_current_state().await?;
                client.check_account_key(account, wallet.get_public_key()).await?;
                let signers = [Cosigner::Account(account)];
                Ok(replace_signatures(&self.file, &chain_id, &transaction, &signers)?)
            }
            result => Ok(result?),
        }
    }
}

/// Performs [`check_key_change_order`] for --wallet, with a node only if it fails without one.
async fn check_wallet_key_changes(
    options: &GlobalOptions,
    chain_id: &ChainId,
    body: &TransactionBody,
) -> Result<()> {
    let shared_path = options.resolve_shared_path();
    let mut paths = vec![options.wallet.as_path()];
    paths.extend(select_shared_path(&shared_path, chain_id));
    match check_key_change_order(&paths, chain_id, None, body).await {
        Err(_) if options.has_endpoints() => {
            let client = options.connect_client().await?;
            check_key_change_order(&paths, chain_id, Some(&client), body).await
        }
        result => result.context("pass --endpoint or --devnet to check the account's keys"),
    }
}

async fn execute_group(
    options: &GlobalOptions,
    path: &Path,
    cosigning_keys: Vec<Ed25519PublicKey>,
    transaction: &TransactionOptions,
) -> Result<()> {
    let mut steps: Vec<GroupStep> = read_json_file(path)?;
    let (step_count, max_count) = (steps.len(), 1 + MAX_GROUP_LENGTH);
    ensure!(
        (1..=max_count).contains(&step_count),
        "{path:?} has {step_count} steps; expected 1 to {max_count}"
    );
    let client = options.connect_client().await?;
    let account = transaction.select_sender(options, &client).await?;
    let (first_step, sender) = (steps.remove(0), Cosigner::Account(account));
    ensure!(
        first_step.signer.unwrap_or(sender) == sender && first_step.reference_mask == 0,
        "step 0 must have the sender, {sender}, as its signer, and no reference_mask"
    );
    let mut builder = TransactionBuilder::new(account, first_step.operation.0);
    for GroupStep { signer, operation: Exact(operation), reference_mask } in steps {
        builder =
            builder.add_dependent_operation(signer.unwrap_or(sender), operation, reference_mask);
    }
    let builder = cosigning_keys.into_iter().fold(builder, TransactionBuilder::add_cosigning_key);
    transaction.execute_builder(options, &client, builder).await
}

/// A file may have been sent before, also by a party that has added a signature, and its own effect
/// can cause a predicted failure. So a prediction withholds only a transaction that is still valid
/// and has no known receipt, and leaves its outcome unknown.
async fn send_file(
    options: &GlobalOptions,
    path: &Path,
    is_prechecked: bool,
    wait: &WaitOptions,
) -> Result<()> {
    let transaction = load_transaction(path, &options.require_chain_id()?)?;
    let client = options.connect_client().await?;
    let expiry = transaction.body.expiry;
    if is_prechecked
        && let Some(Cause { message, fields }) = predict_cause(&client, &transaction).await
        && is_unresolved(&client, &transaction.body).await
    {
        let message = format!(
            "{message}. This command has not sent it, but it stays valid until height {expiry}"
        );
        let cause = Some(Cause { message, fields });
        return report_outcome(options, &client, &transaction, SendOutcome::Unknown, cause);
    }
    wait.send_transaction(options, &client, &transaction).await?;
    let paths = [options.wallet.as_path(), &options.resolve_shared_path()];
    mark_key_change_applied(&paths, &client.get_chain_id(), &transaction.body);
    Ok(())
}

/// Returns why the current state would fail or refuse `transaction`.
async fn predict_cause(client: &Client, transaction: &Transaction) -> Option<Cause> {
    let error = client.precheck_transaction(transaction).await.err()?;
    let fields = match &error {
        ClientError::WouldFail(failure) => json!(failure),
        // A send repeats the submission until a rise of the prices has passed.
        ClientError::WouldBeRefused(error) if error.code != ErrorCode::FeeTooLow => json!(error),
        _ => return None,
    };
    Some(Cause { message: error.to_string(), fields })
}
