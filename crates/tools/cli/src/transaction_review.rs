//! What a party is shown, and what is checked for it, before it signs a transaction file.

use anyhow::{Context, Result, bail};
use dervanta_client::{AccountEffect, Client, Records, compute_effects};
use dervanta_types::{ChainId, Cosigner, Transaction, TransactionBody};
use serde_json::json;

use crate::options::GlobalOptions;
use crate::output::{merge_objects, print_warning};
use crate::transaction_description::describe_transaction;
use crate::transaction_effects::describe_effect;

/// Prints `transaction` with its effects, and returns those. It contacts a node only if they depend
/// on records. Unless `is_read_required`, a failed read leaves them unknown. The buyer of a public
/// listing needs no read, since the price bounds its cost.
pub async fn print_review(
    options: &GlobalOptions,
    chain_id: &ChainId,
    transaction: &Transaction,
    is_read_required: bool,
) -> Result<Vec<AccountEffect>> {
    let body = &transaction.body;
    let mut effects = compute_effects(body, &Records::default());
    let is_incomplete = check_completeness(&effects, None).is_err();
    let is_inexact = effects.iter().any(|effect| !effect.is_exact);
    if (is_incomplete || (is_read_required && is_inexact)) && options.has_endpoints() {
        match async { read_effects(&options.connect_client().await?, body).await }.await {
            Ok(detailed_effects) => {
                // They are unknown for a buyer that owns the item, as it does after the purchase. Only
                // without other steps is the price all that it can lose.
                if is_incomplete
                    || body.iter_operations().count() > 1
                    || check_completeness(&detailed_effects, None).is_ok()
                {
                    effects = detailed_effects;
                }
            }
            Err(error) if is_read_required && is_incomplete => return Err(error),
            Err(error) => print_warning(error.context("cannot read the transaction's records")),
        }
    }
    let descriptions = effects.iter().map(|effect| describe_effect(effect, body));
    let fields = json!({ "effects": Vec::from_iter(descriptions) });
    options
        .print_with_units(merge_objects(describe_transaction(chain_id, transaction), fields))
        .await?;
    Ok(effects)
}

/// Returns the effects of `body` with its verified records. A lagging node may lack a new one.
async fn read_effects(client: &Client, body: &TransactionBody) -> Result<Vec<AccountEffect>> {
    let effects = compute_effects(body, &client.get_named_records(body).await?);
    if effects.iter().all(|effect| effect.is_exact) {
        return Ok(effects);
    }
    client.wait_for_current_state().await?;
    Ok(compute_effects(body, &client.get_named_records(body).await?))
}

fn check_completeness(effects: &[AccountEffect], signer: Option<Cosigner>) -> Result<()> {
    for AccountEffect { signers, change, .. } in effects {
        if let Err(cause) = change
            && signer.is_none_or(|signer| signers.contains(&signer))
        {
            bail!("the effect on {} is unknown, because it {cause}", signer.unwrap_or(signers[0]));
        }
    }
    Ok(())
}

/// Fails unless `effects` are known for `signer`, or else for every signer.
pub fn check_effects(
    options: &GlobalOptions,
    effects: &[AccountEffect],
    signer: Option<Cosigner>,
) -> Result<()> {
    check_completeness(effects, signer).context(if options.has_endpoints() {
        "the transaction cannot apply, names a record that does not exist, or buys a signer's item \
         without a list_item step"
    } else {
        "pass --endpoint or --devnet"
    })
}
