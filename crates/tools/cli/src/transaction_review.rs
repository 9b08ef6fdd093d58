//! What a party is shown, and what is checked for it, before it signs a transaction file.

use anyhow::{Context, Result, ensure};
use dervanta_client::is_listing;
use dervanta_types::{ChainId, Cosigner, Transaction, TransactionBody};
use serde_json::json;

use crate::known_records::KnownRecords;
use crate::options::GlobalOptions;
use crate::output::merge_objects;
use crate::transaction_description::{describe_transaction, get_listing_height, iter_steps};
use crate::transaction_effects::Effects;

/// Prints `transaction` with its effects, and returns those. It contacts a node only if they depend
/// on records.
pub async fn print_review(
    options: &GlobalOptions,
    chain_id: &ChainId,
    transaction: &Transaction,
) -> Result<Effects> {
    let body = &transaction.body;
    let mut effects = Effects::compute_effects(body, KnownRecords::default());
    if effects.check_completeness(None).is_err() && options.has_endpoints() {
        let records = KnownRecords::read_records(&options.connect_client().await?, body).await?;
        effects = Effects::compute_effects(body, records);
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
        "the transaction names a record that does not exist, or an item that no account owns"
    } else {
        "pass --endpoint or --devnet"
    })
}

/// Fails if `signer` lists an item in `body`, and its next cancellation might not revoke that.
pub async fn check_listing_height(
    options: &GlobalOptions,
    body: &TransactionBody,
    signer: Cosigner,
) -> Result<()> {
    let is_seller = iter_steps(body).any(|step| {
        is_listing(&step.operation) && body.get_signer(step.signer_index) == Some(signer)
    });
    let Some(listing_height) = get_listing_height(body).filter(|_| is_seller) else {
        return Ok(());
    };
    let max_height = if options.has_endpoints() {
        let client = options.connect_client().await?;
        if client.get_state().await?.height < listing_height {
            client.wait_for_current_state().await?;
        }
        client.get_highest_height()
    } else {
        let has_other_account =
            body.iter_signers().any(|other| other != signer && other.get_account().is_some());
        ensure!(
            !has_other_account,
            "pass --endpoint or --devnet: another party may have chosen listing_height \
             {listing_height}, and no cancellation revokes the listing until that height is final"
        );
        body.expiry
    };
    ensure!(
        listing_height <= max_height,
        "listing_height is {listing_height}; expected at most {max_height}. A cancellation could not \
         revoke this listing"
    );
    Ok(())
}
