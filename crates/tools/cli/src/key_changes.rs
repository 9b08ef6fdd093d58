//! The key changes that a wallet has signed, which are stored beside it before anybody else has them.
//!
//! One that is unresolved can execute at any time until its expiry. It then decides which wallet is
//! current, and a recovery also overrides a later `ChangeKey`. The account's wallet need not sign a
//! recovery, so that is also stored where the commands of all wallets find it.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use dervanta_client::{
    Client, ClientError, WalletFile, create_state_directory, get_state_directory, iter_steps,
    load_transaction, save_transaction,
};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::Operation::{ChangeKey, RecoverAccount, SetRecoveryKey};
use dervanta_types::*;

use crate::output::print_warning;
use crate::send::is_unresolved;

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
    let name = format_file_name(chain_id, &transaction.body);
    let save_change = || {
        let path = create_state_directory(wallet_path, chain_id)?.join(name);
        anyhow::Ok(save_transaction(&path, chain_id, transaction)?)
    };
    save_change().with_context(|| format!("cannot store the key change beside {wallet_path:?}"))
}

/// Performs [`store_key_change`] for a wallet that may be on a read-only medium.
pub fn store_key_change_or_warn(wallet_path: &Path, chain_id: &ChainId, transaction: &Transaction) {
    if let Err(error) = store_key_change(wallet_path, chain_id, transaction) {
        print_warning(error);
    }
}

/// Performs [`store_key_change_or_warn`] at `shared_path`, if `transaction` recovers an account.
pub fn store_recovery_or_warn(shared_path: &Path, chain_id: &ChainId, transaction: &Transaction) {
    if iter_key_steps(&transaction.body).any(|step| matches!(step.1, RecoverAccount { .. })) {
        store_key_change_or_warn(shared_path, chain_id, transaction);
    }
}

/// Returns `shared_path`, unless this user cannot have stored a recovery there, as in the home
/// directory of another user.
pub fn select_shared_path<'a>(shared_path: &'a Path, chain_id: &ChainId) -> Option<&'a Path> {
    let is_unusable =
        fs::read_dir(get_state_directory(shared_path, chain_id)).is_err_and(|error| {
            matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotADirectory)
        });
    (!is_unusable).then_some(shared_path)
}

/// Removes the stored copies of a `body` that nobody else has, which would block later changes.
pub fn remove_key_change(wallet_paths: &[&Path], chain_id: &ChainId, body: &TransactionBody) {
    for path in wallet_paths {
        _ = fs::remove_file(
            get_state_directory(path, chain_id).join(format_file_name(chain_id, body)),
        );
    }
}

fn format_file_name(chain_id: &ChainId, body: &TransactionBody) -> String {
    format!("{FILE_NAME_PREFIX}{}.json", body.compute_id(chain_id))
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
            print_warning(format!("cannot create {path:?}: {error}"));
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

/// Fails if a recovery that one of `wallet_paths` has signed could undo a `ChangeKey` in `body`.
/// Without `client`, it fails if that holds in any state.
pub async fn check_key_change_order(
    wallet_paths: &[&Path],
    chain_id: &ChainId,
    client: Option<&Client>,
    body: &TransactionBody,
) -> Result<()> {
    let replaced_versions = body.list_required_preconditions();
    for (account, _) in iter_key_steps(body) {
        if replaced_versions.contains(&PreconditionKey::Recovery(account)) {
            continue;
        }
        for path in wallet_paths {
            for change in load_changes(path, chain_id, account)? {
                if matches!(change.operation, RecoverAccount { .. })
                    && !is_marked_applied(wallet_paths, chain_id, &change.body)
                    && is_recovery_pending(client, &change).await?
                {
                    bail!(
                        "an earlier recovery of account {account} may still execute, and would undo \
                         this change. {}, or revoke it with `dervanta account set-recovery-key`",
                        change.describe_resolution()
                    );
                }
            }
        }
    }
    Ok(())
}

async fn is_recovery_pending(client: Option<&Client>, change: &StoredChange) -> Result<bool> {
    let key = PreconditionKey::Recovery(change.account);
    let precondition = change.body.get_preconditions().iter().find(|entry| entry.get_key() == key);
    let Some((client, precondition)) = client.zip(precondition) else {
        return Ok(precondition.is_some());
    };
    let version = client.get_key_history(change.account).await?.value.recovery_version;
    Ok(precondition.check_value(version.0).is_ok() && is_unresolved(client, &change.body).await)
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
        Operation::CreateAccount { .. }
        | Operation::Transfer { .. }
        | Operation::MintItem { .. }
        | Operation::TransferItem { .. }
        | Operation::ListItem { .. }
        | Operation::Market(_)
        | Operation::CancelListing { .. }
        | Operation::BuyItem { .. }
        | Operation::CreateDraw(_)
        | Operation::BuyTickets { .. }
        | Operation::CancelDraw { .. }
        | Operation::Bond(_)
        | Operation::Exit { .. }
        | Operation::Withdraw { .. }
        | Operation::WithdrawIncome { .. }
        | Operation::SubmitEvidence(_)
        | Operation::BurnItem { .. }
        | RecoverAccount { .. }
        | Operation::CreateCollection(_)
        | Operation::MintEditions { .. }
        | Operation::CreateDrawWithRules { .. }
        | Operation::BuyTicketsWithTotal { .. } => None,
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
