//! What a party is shown, and what is checked for it, before it signs a transaction file.

use anyhow::{Context, Result};
use dervanta_types::{ChainId, Cosigner, Transaction};
use serde_json::json;

use crate::known_records::KnownRecords;
use crate::options::GlobalOptions;
use crate::output::merge_objects;
use crate::transaction_description::describe_transaction;
use crate::transaction_effects::Effects;

/// Prints `transaction` with its effects, and returns those. It contacts a node only if they depend
/// on records. Unless `is_read_required`, a failed read leaves them unknown. The buyer of a public
/// listing needs no read, since the price bounds its cost.
pub async fn print_review(
    options: &GlobalOptions,
    chain_id: &ChainId,
    transaction: &Transaction,
    is_read_required: bool,
) -> Result<Effects> {
    let body = &transaction.body;
    let mut effects = Effects::compute_effects(body, KnownRecords::default());
    let is_incomplete = effects.check_completeness(None).is_err();
    if (is_incomplete || (is_read_required && effects.has_open_purchase()))
        && options.has_endpoints()
    {
        let read_records =
            async { KnownRecords::read_records(&options.connect_client().await?, body).await };
        match read_records.await {
            Ok(records) => {
                let detailed_effects = Effects::compute_effects(body, records);
                // They are unknown for a buyer that owns the item, as it does after the purchase. Only
                // without other steps is the price all that it can lose.
                if is_incomplete
                    || body.iter_operations().count() > 1
                    || detailed_effects.check_completeness(None).is_ok()
                {
                    effects = detailed_effects;
                }
            }
            Err(error) if is_read_required && is_incomplete => return Err(error),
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
