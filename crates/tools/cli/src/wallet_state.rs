//! What commands remember about the transactions of a wallet, in a directory beside its file.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use dervanta_client::{Quote, is_listing, iter_steps, lock_file, write_public_file};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

const SEQUENCE_FILE_NAME: &str = "listing-sequence";

/// Returns the directory for the wallet at `wallet_path` on the chain `chain_id`. It is beside the
/// target of a symbolic link, so that all paths of one wallet share it.
pub fn get_state_directory(wallet_path: &Path, chain_id: &ChainId) -> PathBuf {
    let target_path =
        wallet_path.is_symlink().then(|| fs::canonicalize(wallet_path).ok()).flatten();
    target_path
        .as_deref()
        .unwrap_or(wallet_path)
        .with_added_extension("state")
        .join(chain_id.to_string())
}

/// Creates the directory of [`get_state_directory`] durably.
pub fn create_state_directory(wallet_path: &Path, chain_id: &ChainId) -> io::Result<PathBuf> {
    let directory = std::path::absolute(get_state_directory(wallet_path, chain_id))?;
    if !directory.is_dir() {
        fs::create_dir_all(&directory)?;
        directory.ancestors().skip(1).take(2).try_for_each(|path| File::open(path)?.sync_all())?;
    }
    Ok(directory)
}

/// Returns the highest sequence number of the wallet's listings.
pub fn load_listing_sequence(wallet_path: &Path, chain_id: &ChainId) -> Option<u64> {
    read_number(&get_state_directory(wallet_path, chain_id).join(SEQUENCE_FILE_NAME))
}

fn read_number(path: &Path) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Raises the sequence number of a listing in the unsigned `body` above `last_sequence`, and stores
/// it unless a higher one is stored. A slow clock would otherwise give it a lower or equal one.
pub fn advance_listing_sequence(
    wallet_path: &Path,
    chain_id: &ChainId,
    quote: &Quote,
    last_sequence: Option<u64>,
    body: &mut TransactionBody,
) -> io::Result<()> {
    let has_listing = body.iter_operations().any(is_listing);
    let Some(TransactionExtension::ListingSequence(sequence)) =
        body.extensions.first_mut().filter(|_| has_listing)
    else {
        return Ok(());
    };
    let path = create_state_directory(wallet_path, chain_id)?.join(SEQUENCE_FILE_NAME);
    let (mut file, mut text) =
        (lock_file(&path, File::options().read(true).append(true).create(true))?, String::new());
    file.read_to_string(&mut text)?;
    // No current state lags further. A higher number is that of a test chain that was started anew.
    let max_lag = quote.parameters.count_rounds(2 * quote.parameters.get_max_tip_age_ms());
    let max_sequence = get_first_listing_sequence(Height(quote.height.0 + max_lag));
    if let Some(last_sequence) = last_sequence.filter(|&last| last < max_sequence) {
        *sequence = (*sequence).max(last_sequence + 1);
    }
    let stored_sequence = text.trim().parse::<u64>().ok().filter(|&stored| stored < max_sequence);
    let highest_sequence = stored_sequence.unwrap_or(0).max(*sequence);
    write_public_file(&path, format!("{highest_sequence}\n").as_bytes(), true)
}

fn format_start_time_file_name(item: ItemId) -> String {
    format!("item-{item}-start-time")
}

/// Returns whether the time at `path` is after `start_time_ms`. A future time precedes a backward
/// step of the clock, and is ignored.
fn has_later_start_time(path: &Path, start_time_ms: u64) -> bool {
    read_number(path)
        .is_some_and(|time_ms| start_time_ms < time_ms && time_ms <= get_unix_time_ms())
}

/// Returns the existing item that `step` lists or cancels.
fn get_listing_item(step: &GroupOperation) -> Option<ItemId> {
    let (Operation::ListItem { item, .. } | Operation::CancelListing { item }) = step.operation
    else {
        return None;
    };
    (step.reference_mask == 0).then_some(item)
}

/// Returns `steps` without those of accounts other than `account`, such as the ones that it only
/// sponsors. A key can stand for any account, and so can a wallet that records none.
pub fn select_account_steps(
    steps: impl Iterator<Item = (Option<Cosigner>, GroupOperation)>,
    account: Option<AccountId>,
) -> Vec<GroupOperation> {
    let own_steps = steps.filter(|(signer, _)| {
        let accounts = signer.and_then(Cosigner::get_account).zip(account);
        accounts.is_none_or(|(step_account, account)| step_account == account)
    });
    own_steps.map(|(_, step)| step).collect()
}

/// Locks each wallet whose steps list or cancel an item, for the check and the store of their order.
/// It omits an unwritable directory, about which the stores warn.
pub fn lock_listing_order(
    wallet_steps: &[(Vec<GroupOperation>, &Path)],
    chain_id: &ChainId,
) -> Vec<File> {
    // Distinct paths in one order prevent a deadlock.
    let directories: BTreeSet<_> = (wallet_steps.iter())
        .filter(|(steps, _)| steps.iter().any(|step| get_listing_item(step).is_some()))
        .filter_map(|(_, path)| {
            create_state_directory(path, chain_id).and_then(fs::canonicalize).ok()
        })
        .collect();
    let lock_directory = |directory: PathBuf| {
        lock_file(&directory.join("listing-order.lock"), File::options().append(true).create(true))
            .ok()
    };
    directories.into_iter().filter_map(lock_directory).collect()
}

/// Stores the `start_time_ms` of a command for each item that `steps` list or cancel, unless a later
/// one is stored.
pub fn store_start_times_or_warn(
    wallet_path: &Path,
    chain_id: &ChainId,
    steps: &[GroupOperation],
    start_time_ms: u64,
) {
    let store_item = |item| store_start_time(wallet_path, chain_id, item, start_time_ms);
    if let Err(error) = steps.iter().filter_map(get_listing_item).try_for_each(store_item) {
        eprintln!("warning: cannot store the command's start time beside {wallet_path:?}: {error}");
    }
}

fn store_start_time(
    wallet_path: &Path,
    chain_id: &ChainId,
    item: ItemId,
    start_time_ms: u64,
) -> io::Result<()> {
    let path =
        create_state_directory(wallet_path, chain_id)?.join(format_start_time_file_name(item));
    let _lock = lock_file(&path, File::options().read(true).append(true).create(true))?;
    if has_later_start_time(&path, start_time_ms) {
        return Ok(());
    }
    write_public_file(&path, format!("{start_time_ms}\n").as_bytes(), true)
}

/// Fails if a command that started after `start_time_ms` lists or cancels an item that `steps` list.
///
/// A lower sequence number is no alternative: if the later command is never sent, the listing could
/// apply with that number, and an earlier one could then replace it.
pub fn check_start_times(
    wallet_path: &Path,
    chain_id: &ChainId,
    steps: &[GroupOperation],
    start_time_ms: u64,
) -> anyhow::Result<()> {
    let directory = get_state_directory(wallet_path, chain_id);
    for item in steps.iter().filter(|step| is_listing(&step.operation)).filter_map(get_listing_item)
    {
        ensure!(
            !has_later_start_time(
                &directory.join(format_start_time_file_name(item)),
                start_time_ms
            ),
            "a later command of the wallet {wallet_path:?} lists or cancels item {item}, and this \
             listing could replace its result; nothing was signed"
        );
    }
    Ok(())
}

/// Returns the file for the number of the wallet's last listing of the existing item that `step`
/// lists or cancels.
fn get_item_sequence_path(
    wallet_path: &Path,
    chain_id: &ChainId,
    step: &GroupOperation,
) -> Option<PathBuf> {
    let item = get_listing_item(step)?;
    Some(get_state_directory(wallet_path, chain_id).join(format!("listing-sequence-{item}")))
}

/// Stores the sequence number of the signed `body` for each item that it lists.
pub fn store_item_sequences_or_warn(
    wallet_path: &Path,
    chain_id: &ChainId,
    body: &TransactionBody,
) {
    let text = format!("{}\n", body.get_listing_sequence());
    let result = iter_steps(body)
        .filter(|step| is_listing(&step.operation))
        .filter_map(|step| get_item_sequence_path(wallet_path, chain_id, &step))
        .try_for_each(|path| {
            create_state_directory(wallet_path, chain_id)?;
            write_public_file(&path, text.as_bytes(), true)
        });
    if let Err(error) = result {
        eprintln!(
            "warning: cannot store the item's sequence number beside {wallet_path:?}: {error}"
        );
    }
}

/// Fails if `signer` lists or cancels an item in `body`, and the wallet has signed a listing of it
/// with a higher number. A body gets its number when it is created, and not when it is signed.
pub fn check_item_sequences(
    wallet_path: &Path,
    chain_id: &ChainId,
    body: &TransactionBody,
    signer: Cosigner,
) -> anyhow::Result<()> {
    // A number beyond the expiry is that of a test chain that was started anew.
    let later_sequences =
        body.get_listing_sequence().saturating_add(1)..get_first_listing_sequence(body.expiry);
    for (index, step) in iter_steps(body).enumerate() {
        let stored_sequence = get_item_sequence_path(wallet_path, chain_id, &step)
            .filter(|_| body.get_signer(step.signer_index) == Some(signer))
            .and_then(|path| read_number(&path));
        ensure!(
            stored_sequence.is_none_or(|sequence| !later_sequences.contains(&sequence)),
            "the wallet has signed a listing that was created later than step {index}, for the same \
             item, and that could replace it; create this transaction again"
        );
    }
    Ok(())
}
