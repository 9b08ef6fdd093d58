//! Converts the files that an earlier release wrote, while their node is stopped.

#[cfg(test)]
mod tests;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{UpgradeReport, UpgradeTrust, has_node_data, needs_upgrade, prepare_upgrade};
use dervanta_storage::{DirectoryLock, StoragePath};
use dervanta_types::clock::get_unix_time_ms;

use crate::keys::KeyDirectory;
use crate::safety_log::bind_safety_log;

/// What the operator states about a node's files.
#[derive(Debug, Clone, Default)]
pub struct UpgradeOptions {
    /// Verifies the stored blocks.
    pub trust: UpgradeTrust,
    /// Whether a safety log without a file identity is current even if no data of an earlier release
    /// accompanies it. Such a log is otherwise taken for a restored backup.
    pub is_log_confirmed: bool,
}

/// Upgrades the directories of a stopped node. It changes no file if it refuses them, and a second
/// call finishes one that was interrupted.
pub fn upgrade_node(
    genesis: &Genesis,
    key_directory: &Path,
    data_directory: &Path,
    options: &UpgradeOptions,
) -> Result<UpgradeReport> {
    let keys = KeyDirectory::open(key_directory)?;
    keys.check_chain(genesis.chain_id)?;
    keys.check_safety_log_owner()?;
    let _lock = DirectoryLock::acquire(key_directory).context("the node must be stopped")?;
    let log_path = keys.get_safety_log_path().into();
    let report = upgrade_files(genesis, &log_path, &data_directory.into(), options)?;
    if options.is_log_confirmed {
        keys.bind_safety_log_owner()?;
    }
    Ok(report)
}

/// Performs [`upgrade_node`], if it is needed, on a network whose operator has always held every key.
pub fn upgrade_test_node(
    genesis: &Genesis,
    key_directory: &Path,
    data_directory: &Path,
) -> Result<()> {
    if KeyDirectory::has_identity(key_directory) && needs_upgrade(genesis, data_directory)? {
        let trust = UpgradeTrust { trusts_stored_chain: true, ..UpgradeTrust::default() };
        let options = UpgradeOptions { trust, is_log_confirmed: false };
        upgrade_node(genesis, key_directory, data_directory, &options)
            .with_context(|| format!("cannot upgrade {}", data_directory.display()))?;
    }
    Ok(())
}

fn upgrade_files(
    genesis: &Genesis,
    log_path: &StoragePath,
    data_directory: &StoragePath,
    options: &UpgradeOptions,
) -> Result<UpgradeReport> {
    if !options.is_log_confirmed {
        ensure!(data_directory.exists(), "{data_directory} does not exist");
        ensure!(
            has_node_data(genesis, data_directory)?,
            "{data_directory} holds no data of a node; check data_directory and its mount. A node \
             without data needs no upgrade"
        );
    }
    let upgrade = prepare_upgrade(genesis, data_directory, &options.trust, get_unix_time_ms())?;
    // The log comes first, because the node starts as soon as its data directory is current.
    if options.is_log_confirmed || needs_upgrade(genesis, data_directory)? {
        bind_safety_log(log_path)?;
    }
    Ok(upgrade.apply_changes()?)
}
