//! The payments whose outcome no command has reported, so that a repeated command sends no second one.
//!
//! A command locks its file while it waits. Equal commands that run at the same time are thus
//! distinct payments, and only the file of a command that has ended blocks another.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use dervanta_client::{
    Client, SendOptions, SendOutcome, compute_request_hash, create_state_directory,
    format_transaction, get_state_directory, load_transaction,
};
use dervanta_types::encoding::encode;
use dervanta_types::*;

use crate::options::GlobalOptions;
use crate::output::print_warning;

const FILE_NAME_PREFIX: &str = "pending-";
/// Time to wait for the proof of an expiry that has passed.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

/// The transaction of an earlier, equal command, which has not failed or expired.
pub struct UnreportedSend {
    pub transaction: Transaction,
    /// The height at which it has applied, if that is proven.
    pub height: Option<Height>,
}

/// Stores `transaction` if it pays or creates something. The result holds the lock.
pub fn store_pending_send(
    options: &GlobalOptions,
    chain_id: &ChainId,
    transaction: &Transaction,
) -> Option<File> {
    let (prefix, id) = (format_prefix(&transaction.body)?, transaction.body.compute_id(chain_id));
    let write_file = || -> io::Result<File> {
        let directory = create_state_directory(&options.resolve_shared_path(), chain_id)?;
        let temporary_path = directory.join(format!("{id}.partial"));
        let mut file = File::create(&temporary_path)?;
        file.lock()?;
        file.write_all(format_transaction(chain_id, transaction).as_bytes())?;
        file.sync_data()?;
        fs::rename(temporary_path, directory.join(format!("{prefix}{id}.json")))?;
        File::open(directory)?.sync_all().map(|()| file)
    };
    let warn = |error: &_| print_warning(format!("cannot store the pending transaction: {error}"));
    write_file().inspect_err(warn).ok()
}

/// Records that the outcome of the transaction `id` has been reported.
pub fn remove_pending_send(options: &GlobalOptions, chain_id: &ChainId, id: TransactionId) {
    let suffix = format!("-{id}.json");
    for path in list_files(options, chain_id, |name| name.ends_with(&suffix)) {
        _ = fs::remove_file(path);
    }
}

/// Returns the transaction of an ended command with the request of `body`, unless it has no effect.
/// It fails if that belongs to a replaced chain, since only an archive of that chain has its outcome.
pub async fn find_unreported_send(
    options: &GlobalOptions,
    client: &Client,
    body: &TransactionBody,
) -> Result<Option<UnreportedSend>> {
    let (Some(prefix), chain_id) = (format_prefix(body), client.get_chain_id()) else {
        return Ok(None);
    };
    for PreviousChain { chain_id, .. } in &client.get_genesis().previous_chains {
        if let Some((path, transaction)) = load_abandoned_sends(options, chain_id, &prefix)?.pop() {
            bail!(
                "nothing was sent, because an equal command has sent transaction {} to the replaced \
                 chain {chain_id}, where it may have applied. Without an archive of that chain, \
                 check the accounts and delete {path:?}. Otherwise, get its outcome with: dervanta \
                 resend {chain_id}:{} --previous-endpoint URL",
                transaction.body.compute_id(chain_id),
                hex::encode(encode(&transaction))
            );
        }
    }
    for (_, transaction) in load_abandoned_sends(options, &chain_id, &prefix)? {
        let (id, expiry) = (transaction.body.compute_id(&chain_id), transaction.body.expiry);
        let outcome = if client.get_highest_height() >= expiry {
            let options = SendOptions { timeout: PROOF_TIMEOUT, first_endpoint_index: None };
            client.send_with_chain_id(&transaction, Some(chain_id), options).await.0
        } else {
            client.get_receipt(id, Some(expiry)).await.map_or(SendOutcome::Unknown, |receipt| {
                let (height, outcome) = (receipt.height, receipt.value);
                SendOutcome::Final { height, outcome, fee: None, group: None }
            })
        };
        match outcome {
            SendOutcome::Final { height, outcome: Outcome::Applied(_), .. } => {
                return Ok(Some(UnreportedSend { transaction, height: Some(height) }));
            }
            SendOutcome::Unknown => return Ok(Some(UnreportedSend { transaction, height: None })),
            _ => remove_pending_send(options, &chain_id, id),
        }
    }
    Ok(None)
}

/// Returns the paths that start with `prefix` and whose commands have ended, with their transactions.
fn load_abandoned_sends(
    options: &GlobalOptions,
    chain_id: &ChainId,
    prefix: &str,
) -> Result<Vec<(PathBuf, Transaction)>> {
    let paths = list_files(options, chain_id, |name| name.starts_with(prefix)).into_iter();
    (paths.filter(|path| is_abandoned(path)))
        .map(|path| {
            let transaction = load_transaction(&path, chain_id)
                .with_context(|| format!("cannot read {path:?}"))?;
            Ok((path, transaction))
        })
        .collect()
}

/// A command that reports an outcome removes its file before it releases the lock.
fn is_abandoned(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| file.try_lock_shared().is_ok()) && path.exists()
}

fn list_files(
    options: &GlobalOptions,
    chain_id: &ChainId,
    is_selected: impl Fn(&str) -> bool,
) -> Vec<PathBuf> {
    let directory = get_state_directory(&options.resolve_shared_path(), chain_id);
    let entries = fs::read_dir(directory).into_iter().flatten().flatten().filter(|entry| {
        let name = entry.file_name();
        name.to_str().is_some_and(|name| name.starts_with(FILE_NAME_PREFIX) && is_selected(name))
    });
    entries.map(|entry| entry.path()).collect()
}

/// Returns the start of the names of all files with the request of `body`, or `None` if it has a
/// channel number, or neither pays nor creates anything.
fn format_prefix(body: &TransactionBody) -> Option<String> {
    // A repeated command states the same channel number, but reads every version again.
    let has_number = (body.get_preconditions().iter())
        .any(|precondition| matches!(precondition, Precondition::Channel { .. }));
    // A repeated sale would be refused, although the first has paid, or pay again if the item returns.
    if has_number
        || !body.iter_operations().any(|operation| is_sale(operation) || is_cumulative(operation))
    {
        return None;
    }
    let mut body = body.clone();
    clear_derived_fields(&mut body.operation);
    for extension in &mut body.extensions {
        if let TransactionExtension::Group(group) = extension {
            group.operations.iter_mut().for_each(|step| clear_derived_fields(&mut step.operation));
        }
    }
    Some(format!("{FILE_NAME_PREFIX}{}-", compute_request_hash(&body)))
}

/// Resets the fields that a command derives from the time and the state. [`compute_request_hash`]
/// omits `min_stock` itself.
fn clear_derived_fields(operation: &mut Operation) {
    match operation {
        Operation::CreateDraw(terms) | Operation::CreateDrawWithRules { terms, .. } => {
            terms.close_time_ms = 0;
        }
        Operation::Market(market_operation) => match &mut **market_operation {
            // The item's listing selects between the two forms.
            &mut MarketOperation::BuyItem { item, asset: AssetId::COIN, price } => {
                *operation = Operation::BuyItem { item, price };
            }
            MarketOperation::ListItem { listing, .. } => listing.expiry_time_ms = None,
            MarketOperation::CreateOffer(terms) => terms.expiry_time_ms = 0,
            MarketOperation::CreateGrant { terms, version } => {
                (terms.expiry_time_ms, *version) = (0, RecordVersion::default());
            }
            _ => {}
        },
        _ => {}
    }
}

fn is_sale(operation: &Operation) -> bool {
    matches!(operation, Operation::BuyItem { .. })
        || matches!(
            operation.get_market_operation(),
            Some(MarketOperation::BuyItem { .. } | MarketOperation::AcceptOffer { .. })
        )
}

/// Returns whether each repetition of `operation` pays or creates once more.
fn is_cumulative(operation: &Operation) -> bool {
    use MarketOperation as Market;
    use Operation::*;

    match operation.get_market_operation() {
        Some(operation) => matches!(
            operation,
            Market::CreateAsset(_)
                | Market::MintAsset { .. }
                | Market::TransferAsset { .. }
                | Market::BurnAsset { .. }
                | Market::BuyTickets { .. }
                | Market::CreateTable(_)
                | Market::Play(_)
                | Market::CreateOffer(_)
                | Market::CreateGrant { .. }
        ),
        None => matches!(
            operation,
            CreateAccount { .. }
                | Transfer { .. }
                | MintItem { .. }
                | CreateDraw(_)
                | CreateDrawWithRules { .. }
                | BuyTickets { .. }
                | BuyTicketsWithTotal { .. }
                | CreateCollection(_)
                | MintEditions { .. }
        ),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use serde_json::{Value, json};

    use super::*;

    /// The explorer's test of its repeat warning reads the same file.
    fn load_vectors() -> Value {
        serde_json::from_str(include_str!("../../../../web/explorer/test/repeat-vectors.json"))
            .unwrap()
    }

    /// Returns the prefix of a body with `operation` as its only step, and as its second one.
    fn format_prefixes(operation: &Value) -> [String; 2] {
        let operation: Operation = serde_json::from_value(operation.clone()).unwrap();
        let step =
            GroupOperation { signer_index: 0, operation: operation.clone(), reference_mask: 0 };
        let group = json!({ "group": { "cosigners": [], "payer_index": 0, "operations": [step] } });
        let extensions = vec![serde_json::from_value::<TransactionExtension>(group).unwrap()];
        [(operation, Vec::new()), (Operation::CancelListing { item: ItemId(0) }, extensions)].map(
            |(operation, extensions)| {
                let (sender, expiry, max_fee) = (AccountId(1), Height(1), Some(Amount(1)));
                let body =
                    TransactionBody { sender, expiry, salt: 0, max_fee, operation, extensions };
                format_prefix(&body).unwrap()
            },
        )
    }

    /// Returns the JSON pointer of each integer in `value`, with its successor.
    fn list_increments(value: &Value, pointer: &str) -> Vec<(String, Value)> {
        let list_below = |key: &str, child| list_increments(child, &format!("{pointer}/{key}"));
        match value {
            Value::Object(fields) => {
                fields.iter().flat_map(|(key, child)| list_below(key, child)).collect()
            }
            Value::Array(entries) => (entries.iter().enumerate())
                .flat_map(|(index, child)| list_below(&index.to_string(), child))
                .collect(),
            Value::Number(number) => vec![(pointer.into(), json!(number.as_u64().unwrap() + 1))],
            _ => Vec::from_iter(
                (value.as_str().and_then(|text| text.parse::<u64>().ok()))
                    .map(|number| (pointer.into(), json!((number + 1).to_string()))),
            ),
        }
    }

    #[test]
    fn repeated_request_differs_only_in_derived_fields() {
        let vectors = load_vectors();
        let derived_fields = vectors["derived_fields"].as_array().unwrap();
        for operation in vectors["cumulative_operations"].as_array().unwrap() {
            let prefixes = format_prefixes(operation);
            for (pointer, value) in list_increments(operation, "") {
                let mut changed_operation = operation.clone();
                *changed_operation.pointer_mut(&pointer).unwrap() = value;
                let is_derived = pointer.split('/').any(|key| derived_fields.contains(&json!(key)));
                for (changed, original) in format_prefixes(&changed_operation).iter().zip(&prefixes)
                {
                    assert_eq!(changed == original, is_derived, "{pointer}");
                }
            }
        }
    }

    #[test]
    fn vectors_classify_every_operation() {
        // The error of an unknown variant quotes the name of every variant.
        let errors = [json!(""), json!({ "market": "" })]
            .map(|value| serde_json::from_value::<Operation>(value).unwrap_err().to_string());
        let mut expected_names = BTreeSet::from_iter(
            errors.iter().flat_map(|error| error.split('`').skip(3).step_by(2)),
        );
        expected_names.remove("market");

        let vectors = load_vectors();
        let cumulative_names =
            vectors["cumulative_operations"].as_array().unwrap().iter().flat_map(|operation| {
                operation.get("market").unwrap_or(operation).as_object().unwrap().keys()
            });
        let other_names = vectors["other_operations"].as_array().unwrap().iter();
        let names = (cumulative_names.map(String::as_str))
            .chain(other_names.map(|name| name.as_str().unwrap()));
        assert_eq!(BTreeSet::from_iter(names), expected_names);
    }
}
