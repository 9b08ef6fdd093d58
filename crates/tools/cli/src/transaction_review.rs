//! What a party is shown, and what is checked for it, before it signs a transaction file.

use anyhow::{Context, Result, anyhow, ensure};
use dervanta_client::is_listing;
use dervanta_types::{ChainId, Cosigner, Height, Operation, Transaction, TransactionBody};
use serde_json::json;

use crate::known_records::KnownRecords;
use crate::options::GlobalOptions;
use crate::output::merge_objects;
use crate::transaction_description::{
    describe_transaction, get_listing_height, get_recovery_height, is_recovery_step, iter_steps,
};
use crate::transaction_effects::Effects;

/// Prints `transaction` with its effects, and returns those. It contacts a node only if they depend
/// on records. Unless `is_read_required`, a failed read leaves them unknown.
pub async fn print_review(
    options: &GlobalOptions,
    chain_id: &ChainId,
    transaction: &Transaction,
    is_read_required: bool,
) -> Result<Effects> {
    let body = &transaction.body;
    let mut effects = Effects::compute_effects(body, KnownRecords::default());
    if effects.check_completeness(None).is_err() && options.has_endpoints() {
        let read_records =
            async { KnownRecords::read_records(&options.connect_client().await?, body).await };
        match read_records.await {
            Ok(records) => effects = Effects::compute_effects(body, records),
            Err(error) if is_read_required => return Err(error),
            Err(error) => eprintln!("warning: cannot read the transaction's records: {error:#}"),
        }
    }
    let fields = json!({ "effects": effects.describe_effects() });
    options.print_result(&merge_objects(describe_transaction(chain_id, transaction), fields))?;
    Ok(effects)
}

/// Fails unless `effects` are known for `signer`, or else for every signer.
pub fn check_effects(
    options: &GlobalOptions,
    effects: &Effects,
    signer: Option<Cosigner>,
) -> Result<()> {
    effects.check_completeness(signer).context(if options.has_endpoints() {
        "the transaction names a record that does not exist, or buys a signer's item without a \
         list_item step"
    } else {
        "pass --endpoint or --devnet"
    })
}

/// Fails if `signer` lists an item in `body`, and its next cancellation might not revoke that.
/// `final_height` replaces a node's height. The body bounds none, since its author chose the expiry too.
pub async fn check_listing_height(
    options: &GlobalOptions,
    body: &TransactionBody,
    signer: Cosigner,
    final_height: Option<Height>,
) -> Result<()> {
    let is_seller = iter_steps(body).any(|step| {
        is_listing(&step.operation) && body.get_signer(step.signer_index) == Some(signer)
    });
    let Some(listing_height) = get_listing_height(body).filter(|_| is_seller) else {
        return Ok(());
    };
    check_signing_height(options, "listing_height", listing_height, final_height)
        .await
        .context("a cancellation could not revoke this listing")
}

/// Fails if `signer` authorizes a recovery or a change of a recovery key in `body`, and the next one
/// might not revoke that. The account that requests a recovery only pays for it.
pub async fn check_recovery_height(
    options: &GlobalOptions,
    body: &TransactionBody,
    signer: Cosigner,
    final_height: Option<Height>,
) -> Result<()> {
    let is_authorizer = iter_steps(body).any(|step| match signer {
        Cosigner::Key(_) => is_recovery_step(&step.operation),
        Cosigner::Account(_) => {
            matches!(step.operation, Operation::SetRecoveryKey { .. })
                && body.get_signer(step.signer_index) == Some(signer)
        }
    });
    if !is_authorizer {
        return Ok(());
    }
    let result = match get_recovery_height(body) {
        Some(height) => {
            check_signing_height(options, "recovery_height", height, final_height).await
        }
        None => Err(anyhow!("it has no recovery_height; create it again with a current client")),
    };
    result.context("a later recovery could not revoke this transaction")
}

/// Fails if `signing_height`, which is printed as `field_name`, is above `final_height`, or else above
/// a node's height.
async fn check_signing_height(
    options: &GlobalOptions,
    field_name: &str,
    signing_height: Height,
    final_height: Option<Height>,
) -> Result<()> {
    let max_height = if let Some(height) = final_height {
        height
    } else {
        ensure!(
            options.has_endpoints(),
            "pass the current height as --height, or --endpoint or --devnet, to show that \
             {field_name} {signing_height} is final"
        );
        let client = options.connect_client().await?;
        if client.get_state().await?.height < signing_height {
            client.wait_for_current_state().await?;
        }
        client.get_highest_height()
    };
    ensure!(
        signing_height <= max_height,
        "{field_name} is {signing_height}; expected at most {max_height}"
    );
    Ok(())
}
