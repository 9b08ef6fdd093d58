//! The payments whose outcome no command has reported, so that a repeated command sends no second one.
//!
//! A command locks its file while it waits. Equal commands that run at the same time are thus
//! distinct payments, and only the file of a command that has ended blocks another.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use dervanta_client::{
    Client, SendOptions, SendOutcome, compute_request_hash, create_state_directory,
    format_transaction, get_state_directory, load_transaction,
};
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

/// Stores `transaction` if a repetition would have a second effect. The result holds the lock.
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
pub async fn find_unreported_send(
    options: &GlobalOptions,
    client: &Client,
    body: &TransactionBody,
) -> Result<Option<UnreportedSend>> {
    let (Some(prefix), chain_id) = (format_prefix(body), client.get_chain_id()) else {
        return Ok(None);
    };
    for path in list_files(options, &chain_id, |name| name.starts_with(&prefix)) {
        if !is_abandoned(&path) {
            continue;
        }
        let transaction =
            load_transaction(&path, &chain_id).with_context(|| format!("cannot read {path:?}"))?;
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

/// Returns the start of the names of all files with the request of `body`, or `None` if the ledger
/// applies that request only once anyway.
fn format_prefix(body: &TransactionBody) -> Option<String> {
    if !body.get_preconditions().is_empty() || !body.iter_operations().any(is_cumulative) {
        return None;
    }
    // A command derives these fields from the time and the state.
    let mut body = body.clone();
    match &mut body.operation {
        Operation::CreateDraw(terms) | Operation::CreateDrawWithRules { terms, .. } => {
            terms.close_time_ms = 0;
        }
        Operation::Market(operation) => match &mut **operation {
            MarketOperation::CreateOffer(terms) => terms.expiry_time_ms = 0,
            MarketOperation::CreateGrant { terms, .. } => terms.expiry_time_ms = 0,
            _ => {}
        },
        _ => {}
    }
    Some(format!("{FILE_NAME_PREFIX}{}-", compute_request_hash(&body)))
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
