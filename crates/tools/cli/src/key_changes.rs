//! The key changes that a wallet has signed, which are stored beside it before anybody else has them.
//!
//! One that is unresolved can execute at any time until its expiry. It then decides which wallet is
//! current, and in protocol version 2 it can undo a later change.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use dervanta_client::{Client, WalletFile, load_transaction, save_transaction};
use dervanta_types::Operation::{ChangeKey, RecoverAccount, SetRecoveryKey};
use dervanta_types::*;

use crate::send::is_unresolved;
use crate::transaction_description::iter_steps;
use crate::wallet_state::{create_state_directory, get_state_directory};

const FILE_NAME_PREFIX: &str = "key-change-";

/// One step of a stored transaction that changes the key or the recovery key of an account.
struct StoredChange {
    path: PathBuf,
    body: TransactionBody,
    operation: Operation,
}

impl StoredChange {
    fn describe_resolution(&self) -> String {
        let (path, expiry) = (&self.path, self.body.expiry);
        format!("Run `dervanta transaction send {}`, or wait until height {expiry}", path.display())
    }
}

/// Stores `transaction` beside the wallet at `wallet_path`, if it changes a key.
pub fn store_key_change(
    wallet_path: &Path,
    chain_id: &ChainId,
    transaction: &Transaction,
) -> Result<()> {
    if iter_key_steps(&transaction.body).next().is_none() {
        return Ok(());
    }
    let name = format!("{FILE_NAME_PREFIX}{}.json", transaction.body.compute_id(chain_id));
    let save_change = || {
        let path = create_state_directory(wallet_path, chain_id)?.join(name);
        anyhow::Ok(save_transaction(&path, chain_id, transaction)?)
    };
    save_change().with_context(|| format!("cannot store the key change beside {wallet_path:?}"))
}

/// Performs [`store_key_change`] for a wallet that may be on a read-only medium.
pub fn store_key_change_or_warn(wallet_path: &Path, chain_id: &ChainId, transaction: &Transaction) {
    if let Err(error) = store_key_change(wallet_path, chain_id, transaction) {
        eprintln!("warning: {error:#}");
    }
}

/// Fails while a change that is stored beside the wallet may still replace its account's key.
pub async fn check_key_is_settled(wallet_path: &Path, client: &Client) -> Result<()> {
    let Some(account) = WalletFile::read(wallet_path)?.account else { return Ok(()) };
    for change in load_changes(wallet_path, &client.get_chain_id(), account)? {
        if let Some(key) = change.operation.get_assigned_key()
            && client.get_account(account).await?.value.public_key != key
            && is_unresolved(client, &change.body).await
        {
            bail!(
                "a change of the key of account {account} to {key} may still execute, so keep both \
                 wallets. {}",
                change.describe_resolution()
            );
        }
    }
    Ok(())
}

/// Fails if a transaction that one of `wallet_paths` has signed could undo a key change in `body`.
pub async fn check_key_change_order(
    wallet_paths: &[&Path],
    client: &Client,
    body: &TransactionBody,
) -> Result<()> {
    for (account, operation) in iter_key_steps(body) {
        for path in wallet_paths {
            for change in load_changes(path, &client.get_chain_id(), account)? {
                let record = client.get_account(account).await?.value;
                if revives_replaced_key(client, path, &record, &operation, &change)? {
                    bail!(
                        "account {account} has recently replaced the key of {path:?}, and a change back \
                         would revive what that key has signed; create another with `dervanta wallet new`"
                    );
                }
                if can_undo_step(&change, body, &operation, &record)
                    && is_unresolved(client, &change.body).await
                {
                    let alternative = match (&change.operation, &operation) {
                        (RecoverAccount { .. }, RecoverAccount { .. }) => {
                            ", or revoke it with --new-recovery-key"
                        }
                        _ => "",
                    };
                    bail!(
                        "an earlier change of the keys of account {account} may still execute, and would \
                         undo this one. {}{alternative}",
                        change.describe_resolution()
                    );
                }
            }
        }
    }
    Ok(())
}

/// Returns whether `earlier` would still apply after `body`, and override its `operation`.
fn can_undo_step(
    earlier: &StoredChange,
    body: &TransactionBody,
    operation: &Operation,
    record: &Account,
) -> bool {
    match earlier.operation {
        // A change of the account's key revokes these two.
        ChangeKey { .. } => false,
        SetRecoveryKey { .. } => matches!(operation, SetRecoveryKey { .. }),
        _ => {
            let current_key = record.key_change.and_then(|keys| keys.recovery_key);
            let recovery_key =
                body.iter_operations().fold(current_key, |key, operation| match *operation {
                    SetRecoveryKey { recovery_key } => recovery_key,
                    _ => key,
                });
            recovery_key.is_some_and(|key| earlier.body.has_cosigning_key(key))
        }
    }
}

/// Returns whether `operation` assigns the key of the wallet at `path`, which `earlier` has replaced
/// so recently that a transaction of that key can still be valid.
fn revives_replaced_key(
    client: &Client,
    path: &Path,
    record: &Account,
    operation: &Operation,
    earlier: &StoredChange,
) -> Result<bool> {
    let key = WalletFile::read(path)?.get_public_key();
    let max_distance = client.get_genesis().parameters.get_max_expiry_distance();
    Ok(operation.get_assigned_key() == Some(key)
        && record.public_key != key
        && matches!(earlier.operation, ChangeKey { public_key } if public_key != key)
        && client.get_highest_height().0 < earlier.body.expiry.0.saturating_add(max_distance))
}

/// Returns each step of `body` that changes the keys of an account that it names, with that account.
fn iter_key_steps(body: &TransactionBody) -> impl Iterator<Item = (AccountId, Operation)> {
    iter_steps(body).filter_map(|step| match step.operation {
        RecoverAccount { account, .. } if step.reference_mask == 0 => {
            Some((account, step.operation))
        }
        ChangeKey { .. } | SetRecoveryKey { .. } => {
            Some((body.get_signer(step.signer_index)?.get_account()?, step.operation))
        }
        _ => None,
    })
}

fn load_changes(
    wallet_path: &Path,
    chain_id: &ChainId,
    account: AccountId,
) -> Result<Vec<StoredChange>> {
    let directory = get_state_directory(wallet_path, chain_id);
    let entries = match fs::read_dir(&directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.with_context(|| format!("cannot read {directory:?}"))?,
    };
    let mut changes = Vec::new();
    for entry in entries {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(FILE_NAME_PREFIX) {
            let path = entry.path();
            let body = load_transaction(&path, chain_id)
                .with_context(|| format!("cannot read {path:?}"))?
                .body;
            let steps = iter_key_steps(&body).filter(|&(other, _)| other == account);
            changes.extend(steps.map(|(_, operation)| StoredChange {
                path: path.clone(),
                body: body.clone(),
                operation,
            }));
        }
    }
    Ok(changes)
}
