//! What commands remember about the transactions of a wallet, in a directory beside its file.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use dervanta_types::ChainId;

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
