//! The key changes that a wallet has signed, which are stored beside it before anybody else has them.
//!
//! One that is unresolved can execute at any time until its expiry. It then decides which wallet is
//! current, and in protocol version 2 it can undo a later change.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use dervanta_client::{
    Client, ClientError, WalletFile, is_signed_by_key, iter_steps, load_transaction,
    save_transaction,
};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::Operation::{ChangeKey, RecoverAccount, SetRecoveryKey};
use dervanta_types::*;

use crate::send::is_unresolved;
use crate::wallet_state::{create_state_directory, get_state_directory};

const FILE_NAME_PREFIX: &str = "key-change-";
/// Followed by a transaction ID, the name of an empty file that marks a stored change as applied.
const APPLIED_MARKER_PREFIX: &str = "applied-";

/// One step of a stored transaction that changes the key or the recovery key of an account.
struct StoredChange {
    path: PathBuf,
    body: TransactionBody,
    account: AccountId,
    operation: Operation,
}

impl StoredChange {
    fn describe_resolution(&self) -> String {
        let (path, expiry) = (&self.path, self.body.expiry);
        format!("Run `dervanta transaction send {}`, or wait until height {expiry}", path.display())
    }

    /// Returns whether `record` has the key that this change assigns, and no other of `changes`
    /// can have assigned it.
    fn has_visible_effect(&self, record: &Account, changes: &[Self]) -> bool {
        let keys = record.key_change.unwrap_or_default();
        let is_cause = |change: &Self| match (&self.operation, &change.operation) {
            (SetRecoveryKey { .. }, operation) => {
                *operation == SetRecoveryKey { recovery_key: keys.recovery_key }
            }
            (_, operation) => {
                let signing_height = change.body.get_explicit_sequence().map(get_signing_height);
                operation.get_assigned_key() == Some(record.public_key)
                    && signing_height < Some(keys.height)
                    && change.body.expiry >= keys.height
            }
        };
        // A key that cosigns its own assignment was already the recovery key.
        let is_repetition = matches!(self.operation, SetRecoveryKey { recovery_key: Some(key) }
            if self.body.has_cosigning_key(key));
        let has_other_cause =
            changes.iter().any(|other| other.body != self.body && is_cause(other));
        is_cause(self) && !is_repetition && !has_other_cause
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

/// Returns the changes beside the wallet that assign a key which `body` assigns too. Whoever stores
/// `body` needs them, or would take their effect for that of `body`.
pub fn list_equivalent_changes(
    wallet_path: &Path,
    chain_id: &ChainId,
    body: &TransactionBody,
) -> Result<Vec<Transaction>> {
    let mut transactions = Vec::new();
    for (account, operation) in iter_key_steps(body) {
        let Some(key) = operation.get_assigned_key() else { continue };
        for change in load_changes(wallet_path, chain_id, account)? {
            if change.body != *body && change.operation.get_assigned_key() == Some(key) {
                transactions.push(load_transaction(&change.path, chain_id)?);
            }
        }
    }
    Ok(transactions)
}

/// Records beside each of `wallet_paths` that `body` is applied, if it changes a key. Nodes may
/// prune its receipt before its expiry.
pub fn mark_key_change_applied(wallet_paths: &[&Path], chain_id: &ChainId, body: &TransactionBody) {
    if iter_key_steps(body).next().is_none() {
        return;
    }
    for wallet_path in wallet_paths {
        let path = get_marker_path(wallet_path, chain_id, body);
        // A wallet without a state directory has stored no change.
        if let Err(error) = fs::write(&path, "")
            && error.kind() != ErrorKind::NotFound
        {
            eprintln!("warning: cannot create {path:?}: {error}");
        }
    }
}

fn get_marker_path(wallet_path: &Path, chain_id: &ChainId, body: &TransactionBody) -> PathBuf {
    let name = format!("{APPLIED_MARKER_PREFIX}{}", body.compute_id(chain_id));
    get_state_directory(wallet_path, chain_id).join(name)
}

fn is_marked_applied(wallet_paths: &[&Path], chain_id: &ChainId, body: &TransactionBody) -> bool {
    wallet_paths.iter().any(|path| get_marker_path(path, chain_id, body).exists())
}

/// Fails while a change that is stored beside the wallet may still replace its account's key, or
/// assign its key to an account.
pub async fn check_key_is_settled(wallet_path: &Path, client: &Client) -> Result<()> {
    let wallet = WalletFile::read(wallet_path)?;
    for change in load_all_changes(wallet_path, &client.get_chain_id())? {
        let account = change.account;
        if let Some(key) = change.operation.get_assigned_key()
            && wallet.account.is_none_or(|own| own == account)
            && !is_marked_applied(&[wallet_path], &client.get_chain_id(), &change.body)
            && let current_key = find_account_key(client, account).await?
            && current_key != Some(key)
            && (wallet.account.is_some()
                || [Some(key), current_key].contains(&Some(wallet.get_public_key())))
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

/// Returns `None` if `account` does not exist. An offline signer can name such an account.
async fn find_account_key(client: &Client, account: AccountId) -> Result<Option<Ed25519PublicKey>> {
    match client.get_account(account).await {
        Err(ClientError::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?.value.public_key)),
    }
}

/// Fails if a transaction that one of `wallet_paths` has signed could undo a key change in `body`,
/// or would become valid again. Without `client`, it fails if that holds in any state.
pub async fn check_key_change_order(
    wallet_paths: &[&Path],
    chain_id: &ChainId,
    client: Option<&Client>,
    body: &TransactionBody,
) -> Result<()> {
    for (account, operation) in iter_key_steps(body) {
        for path in wallet_paths {
            let (wallet, changes) =
                (WalletFile::read(path)?, load_changes(path, chain_id, account)?);
            if operation.get_assigned_key() == Some(wallet.get_public_key())
                && may_be_replaced_key(chain_id, client, account, &wallet, &changes).await?
            {
                bail!(
                    "account {account} may have recently replaced the key of {path:?}, and a change back \
                     would revive what that key has signed; create another with `dervanta wallet new`"
                );
            }
            for change in changes.iter().filter(|change| change.body != *body) {
                let record = read_account(client, account).await?;
                if record.as_ref().is_some_and(|record| change.has_visible_effect(record, &changes))
                {
                    mark_key_change_applied(wallet_paths, chain_id, &change.body);
                    continue;
                }
                if can_undo_step(change, body, &operation, record.as_ref())
                    && !is_marked_applied(wallet_paths, chain_id, &change.body)
                    && may_execute(client, change, body).await
                {
                    let alternative = match (&change.operation, &operation) {
                        (RecoverAccount { .. }, RecoverAccount { .. }) => {
                            ", or revoke it with --new-recovery-key"
                        }
                        _ => "",
                    };
                    bail!(
                        "an earlier change of the keys of account {account} may still execute, and would \
                         undo this one. {}{alternative}. If it has executed and the nodes have pruned its \
                         receipt, use an archive as --endpoint, or pass --no-precheck",
                        change.describe_resolution()
                    );
                }
            }
        }
    }
    Ok(())
}

async fn read_account(client: Option<&Client>, account: AccountId) -> Result<Option<Account>> {
    let Some(client) = client else { return Ok(None) };
    Ok(Some(client.get_account(account).await?.value))
}

/// Returns whether `earlier` may be unresolved. Without `client`, only `body` states a final height.
async fn may_execute(
    client: Option<&Client>,
    earlier: &StoredChange,
    body: &TransactionBody,
) -> bool {
    match client {
        Some(client) => is_unresolved(client, &earlier.body).await,
        None => (body.get_explicit_sequence())
            .is_none_or(|sequence| get_signing_height(sequence) < earlier.body.expiry),
    }
}

/// Returns whether `earlier` would still apply after `body`, and override its `operation`.
fn can_undo_step(
    earlier: &StoredChange,
    body: &TransactionBody,
    operation: &Operation,
    record: Option<&Account>,
) -> bool {
    match earlier.operation {
        // A change of the account's key revokes these two.
        ChangeKey { .. } => false,
        SetRecoveryKey { .. } => matches!(operation, SetRecoveryKey { .. }),
        _ => {
            let has_signed =
                |key: Option<_>| key.is_some_and(|key| earlier.body.has_cosigning_key(key));
            let is_authorized = record.is_none_or(|record| {
                has_signed(record.key_change.and_then(|keys| keys.recovery_key))
            });
            body.iter_operations().fold(
                is_authorized,
                |is_authorized, operation| match *operation {
                    SetRecoveryKey { recovery_key } => has_signed(recovery_key),
                    _ => is_authorized,
                },
            )
        }
    }
}

/// Returns whether `account` may have had the key of `wallet` so recently that a transaction of that
/// key can still be valid. `changes` are those beside `wallet`, which a recovery is not among.
async fn may_be_replaced_key(
    chain_id: &ChainId,
    client: Option<&Client>,
    account: AccountId,
    wallet: &WalletFile,
    changes: &[StoredChange],
) -> Result<bool> {
    let key = wallet.get_public_key();
    let mut has_signed_replacement = false;
    for change in changes {
        // The state directory can be that of an earlier wallet at the same path.
        has_signed_replacement |= matches!(change.operation, ChangeKey { public_key } if public_key != key)
            && is_signed_by_key(chain_id, &load_transaction(&change.path, chain_id)?, &key);
    }
    if wallet.account != Some(account) && !has_signed_replacement {
        return Ok(false);
    }
    let Some((client, record)) = client.zip(read_account(client, account).await?) else {
        return Ok(true);
    };
    let change_height = record.key_change.unwrap_or_default().height;
    let max_distance = client.get_genesis().parameters.get_max_expiry_distance();
    if record.public_key == key
        || change_height == Height(0)
        || client.get_highest_height().0 > change_height.0.saturating_add(max_distance)
    {
        return Ok(false);
    }
    // A new wallet also records the account after an attempt to assign its key that was not applied.
    let mut is_new_wallet = false;
    for StoredChange { body, operation, .. } in changes {
        if operation.get_assigned_key() == Some(key) {
            let id = body.compute_id(chain_id);
            match client.get_receipt(id, Some(body.expiry)).await.map(|receipt| receipt.value) {
                Ok(Outcome::Applied(_)) => return Ok(true),
                _ => is_new_wallet |= body.expiry >= change_height,
            }
        }
    }
    Ok(has_signed_replacement || !is_new_wallet)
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
    let mut changes = load_all_changes(wallet_path, chain_id)?;
    changes.retain(|change| change.account == account);
    Ok(changes)
}

fn load_all_changes(wallet_path: &Path, chain_id: &ChainId) -> Result<Vec<StoredChange>> {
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
            changes.extend(iter_key_steps(&body).map(|(account, operation)| StoredChange {
                path: path.clone(),
                body: body.clone(),
                account,
                operation,
            }));
        }
    }
    Ok(changes)
}
