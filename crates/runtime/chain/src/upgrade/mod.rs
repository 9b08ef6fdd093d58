//! Verifies and converts, once, a data directory that an earlier release wrote.
//!
//! Those releases stored blocks on the signatures of expired keys. Each step here is durable before
//! the next starts, and none changes which records are verified, so a second call finishes the first.

mod verification;

use std::ops::RangeInclusive;

use dervanta_storage::{DirectoryLock, HeightLog, HeightSet, StoragePath, create_directory};
use dervanta_sync::PinnedBlock;
use dervanta_types::{ChainId, Checkpoint, Height};

use self::verification::{UnverifiedRecords, find_unverified_records};
use crate::genesis::Genesis;
use crate::store::*;
use crate::{ChainError, UpgradeError};

/// The files in which earlier releases kept trust and progress.
const OBSOLETE_FILE_NAMES: [&str; 10] = [
    "checkpoint-expected",
    "checkpoint-required",
    "clock-offset",
    "expired-height",
    "expiry-tracked",
    "installed-snapshot",
    "pruned-roots",
    "scrub-position",
    "unlinked-ranges",
    "verified-checkpoints",
];
/// Number of heights that are on the disk twice while they move.
const MOVE_HEIGHT_COUNT: u64 = 256;

/// What the operator knows about the true chain. None is needed before the genesis has expired.
#[derive(Debug, Clone, Default)]
pub struct UpgradeTrust {
    /// Each verifies the stored blocks that lead to it, and if it is unexpired, their descendants.
    pub checkpoints: Vec<Checkpoint>,
    /// They verify as `checkpoints` do.
    pub pinned_blocks: Vec<PinnedBlock>,
    /// Whether no stored block can be forged, because one operator has always held every key.
    pub trusts_stored_chain: bool,
    /// Whether the newest blocks may move to `import/`. Otherwise the upgrade fails unless they are
    /// verified, so that a wrong or outdated checkpoint costs no node its state.
    pub allows_rollback: bool,
}

/// The result of [`PreparedUpgrade::apply_changes`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct UpgradeReport {
    /// The highest stored height.
    pub height: Height,
    /// The ascending runs of heights whose records this call has moved to `import/`.
    pub unverified_heights: Vec<RangeInclusive<u64>>,
}

/// Returns whether `data_directory` needs [`prepare_upgrade`], and changes no file.
pub fn needs_upgrade(
    genesis: &Genesis,
    data_directory: impl Into<StoragePath>,
) -> Result<bool, ChainError> {
    let directory = data_directory.into();
    let has_files = |name| directory.join(name).list_directory().map(|paths| !paths.is_empty());
    Ok(match read_directory_version(&directory, &genesis.chain_id)? {
        Some(version) => version < DIRECTORY_VERSION,
        // Only a current directory has leaves, so a lost marker alone requires no verification.
        None if directory.join(LEAF_DIRECTORY_NAME).exists() => false,
        None => has_files("blocks")? || has_files("snapshots")?,
    })
}

/// Returns whether a node of any release has used `data_directory`, and changes no file.
pub fn has_node_data(
    genesis: &Genesis,
    data_directory: impl Into<StoragePath>,
) -> Result<bool, ChainError> {
    let directory = data_directory.into();
    Ok(read_directory_version(&directory, &genesis.chain_id)?.is_some()
        || directory.join(LEAF_DIRECTORY_NAME).exists()
        || needs_upgrade(genesis, directory)?)
}

/// Fails if [`needs_upgrade`] holds.
pub fn check_upgrade(
    genesis: &Genesis,
    data_directory: impl Into<StoragePath>,
) -> Result<(), ChainError> {
    let directory = data_directory.into();
    match needs_upgrade(genesis, &directory)? {
        true => Err(UpgradeError::Required { directory: directory.get_path().into() }.into()),
        false => Ok(()),
    }
}

/// Locks the stopped node's `data_directory`, and verifies its records with `trust`. It changes no
/// file, and is the only step that can refuse.
pub fn prepare_upgrade(
    genesis: &Genesis,
    data_directory: impl Into<StoragePath>,
    trust: &UpgradeTrust,
    now_ms: u64,
) -> Result<PreparedUpgrade, ChainError> {
    let directory = data_directory.into();
    let lock = DirectoryLock::acquire(&directory)?;
    let is_needed = needs_upgrade(genesis, &directory)?;
    let may_be_forged = !trust.trusts_stored_chain
        && Checkpoint::from_genesis(&genesis.header).is_expired(&genesis.header, now_ms);
    let unverified = (is_needed && may_be_forged)
        .then(|| find_unverified_records(genesis, &directory, trust, now_ms))
        .transpose()?;
    Ok(PreparedUpgrade {
        directory,
        chain_id: genesis.chain_id,
        is_needed,
        unverified,
        _lock: lock,
    })
}

/// A verified and locked data directory.
pub struct PreparedUpgrade {
    directory: StoragePath,
    chain_id: ChainId,
    is_needed: bool,
    /// `None` if no record needs a verification.
    unverified: Option<UnverifiedRecords>,
    _lock: DirectoryLock,
}

impl PreparedUpgrade {
    /// Moves the unverified records to `import/`, and last marks the directory as current.
    pub fn apply_changes(self) -> Result<UpgradeReport, ChainError> {
        let directory = &self.directory;
        if self.is_needed {
            if let Some(records) = &self.unverified {
                move_to_import(directory, records)?;
            }
            convert_marker_files(directory)?;
            match read_directory_version(directory, &self.chain_id)? {
                Some(_) => write_marker(directory, &self.chain_id)?,
                // Only recovery shows that the directory belongs to this chain.
                None => create_directory(directory.join(LEAF_DIRECTORY_NAME))?,
            }
        }
        let blocks = BlockLogs::open(directory, HeightLog::open_read_only)?.blocks;
        let heights = HeightSet::from_iter(
            self.unverified.unwrap_or_default().log_heights.into_iter().flatten(),
        );
        Ok(UpgradeReport {
            height: Height(blocks.get_range().map_or(0, |range| *range.end())),
            unverified_heights: heights.into_iter().collect(),
        })
    }
}

/// The index stays, because it serves no history until its last block matches the chain's.
fn move_to_import(directory: &StoragePath, records: &UnverifiedRecords) -> Result<(), ChainError> {
    let import_directory = directory.join(IMPORT_DIRECTORY_NAME);
    // An interrupted call may have moved everything without making that durable.
    if records.snapshot_heights.is_empty()
        && records.log_heights.iter().all(HeightSet::is_empty)
        && !import_directory.exists()
    {
        return Ok(());
    }
    create_directory(import_directory.join("snapshots"))?;
    let move_file = |name: &str| -> Result<(), ChainError> {
        let (path, new_path) = (directory.join(name), import_directory.join(name));
        if path.read_entry_kind()?.is_some() {
            path.rename_to(&new_path)?;
        }
        Ok(())
    };
    if records.is_rollback {
        ["state-certificates", "validator-owners"].into_iter().try_for_each(move_file)?;
    }
    for height in &records.snapshot_heights {
        move_file(&format!("snapshots/{:020}.snapshot", height.0))?;
    }
    for parent in [&import_directory, directory] {
        create_directory(parent.join("snapshots"))?;
        parent.join("snapshots").sync_directory()?;
        parent.sync_directory()?;
    }
    // A digest would accept a peer's copy of forged results.
    DigestFile::erase_digests_outside(directory, &records.verified_heights)?;
    let logs = BlockLogs::open(directory, HeightLog::open)?;
    let import_logs = BlockLogs::open(&import_directory, HeightLog::open)?;
    let last_height = records.verified_heights.last().map_or(0, |range| *range.end());
    for ((log, import_log), heights) in
        logs.list_logs().into_iter().zip(import_logs.list_logs()).zip(&records.log_heights)
    {
        heights.iter().try_for_each(|range| move_records(log, import_log, range))?;
        log.truncate_after(last_height)?;
        // This removes the torn tail that an interrupted call has left as a kept file.
        import_log.salvage_records(|_, _| Ok::<_, ChainError>(()))?;
    }
    Ok(())
}

fn move_records(
    log: &HeightLog,
    import_log: &HeightLog,
    heights: &RangeInclusive<u64>,
) -> Result<(), ChainError> {
    for first_height in heights.clone().step_by(MOVE_HEIGHT_COUNT as usize) {
        let heights = first_height..=(first_height + MOVE_HEIGHT_COUNT - 1).min(*heights.end());
        for height in heights.clone() {
            if let Some(record) = log.read(height)? {
                import_log.write(height, &record)?;
            }
        }
        import_log.sync()?;
        log.erase_records(heights)?;
    }
    Ok(())
}

fn convert_marker_files(directory: &StoragePath) -> Result<(), ChainError> {
    let read_text = |name| {
        let bytes = directory.join(name).read_file().unwrap_or_default().unwrap_or_default();
        String::from_utf8(bytes).unwrap_or_default()
    };
    ManifestFile::open(directory).edit_fields(|manifest| {
        let block =
            read_text("verified-checkpoints").lines().rev().find_map(|line| line.parse().ok());
        manifest.verified_block = block.or(manifest.verified_block);
        manifest.installed_height =
            read_text("installed-snapshot").parse().unwrap_or(manifest.installed_height);
        manifest.awaits_checkpoint |= directory.join("checkpoint-expected").exists();
    })?;
    OBSOLETE_FILE_NAMES.into_iter().try_for_each(|name| directory.join(name).remove_file())?;
    Ok(directory.sync_directory()?)
}
