//! Rebuilds the state from the data directory.
//!
//! A record that fails its checksum is damaged, and peers replace it. One that passes it but cannot
//! be used shows a fault in this program, which every node would meet alike. Recovery then stops, and
//! it removes no block or snapshot before it has ruled that out.
//!
//! Afterwards each log is empty or ends at the tip, and no snapshot is above the tip.

use std::cmp::Reverse;
use std::sync::Arc;

use dervanta_state::{Rules, SnapshotError, State};
use dervanta_storage::{HeightLog, StorageError};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::{FinalBlock, Height, History};

use super::certification::CertificateRecovery;
use super::recent::RECENT_BLOCK_COUNT;
use super::store::Store;
use super::{ChainError, ChainState};
use crate::genesis::Genesis;

pub(super) fn recover_state(
    genesis: &Genesis,
    rules: &Rules,
    store: &Store,
    certificates: Option<&mut CertificateRecovery>,
) -> Result<ChainState, ChainError> {
    let (base_state, damaged_snapshots) = load_base_state(genesis, store)?;
    let base_height = base_state.tip.height;
    let mut state = ChainState::from(base_state);
    index_recent_results(store, &mut state);
    replay_blocks(rules, store, &mut state, certificates)?;

    let height = state.tip.height;
    store.claim_directory(&genesis.chain_id)?;
    align_log(&store.blocks, height)?;
    align_results(store, height, &state.history)?;
    for snapshot_height in store.snapshots.list_heights().into_iter().map(Height) {
        if snapshot_height > height || damaged_snapshots.contains(&snapshot_height) {
            store.snapshots.remove_snapshot(snapshot_height.0)?;
        }
    }
    if state.tip.certificate.is_none() && height > Height(0) {
        let block = store.read_block(height);
        let block = block.filter(|block| block.block.header.compute_id() == state.tip.block_id);
        state.replicated.tip.certificate = block.map(|block| block.certificate);
        if state.tip.certificate.is_none() {
            store.mark_damaged(height);
        }
    }
    tracing::info!(base_height = base_height.0, height = height.0, "recovered the chain");
    Ok(state)
}

/// Returns whether `log` reaches `height` and has no gap after it.
pub(super) fn is_connected(log: &HeightLog, height: Height) -> bool {
    log.get_range()
        .is_some_and(|range| *range.start() <= height.get_next().0 && height.0 <= *range.end())
}

/// Makes `log` end at `height`, or empties it if it does not reach that height.
fn align_log(log: &HeightLog, height: Height) -> Result<(), StorageError> {
    if is_connected(log, height) { log.truncate_after(height.0) } else { log.clear() }
}

/// Aligns the logs that execution writes with the state of `height`, which has `history`.
fn align_results(store: &Store, height: Height, history: &History) -> Result<(), ChainError> {
    align_log(&store.results, height)?;
    store.history.align_log(history)
}

/// Loads the newest undamaged state, and lists the damaged snapshots that it passed over. A state
/// that the block log connects to takes precedence, because any other costs the node its history.
fn load_base_state(genesis: &Genesis, store: &Store) -> Result<(State, Vec<Height>), ChainError> {
    let mut heights: Vec<_> = store.snapshots.list_heights().into_iter().map(Height).collect();
    heights.push(Height(0));
    heights.sort_by_key(|&height| Reverse((is_connected(&store.blocks, height), height)));
    let mut damaged_heights = Vec::new();
    for height in heights.into_iter().take_while(|&height| height > Height(0)) {
        match load_snapshot(genesis, store, height) {
            Err(ChainError::Storage(error)) if error.is_corruption() => {
                tracing::warn!(height = height.0, %error, "skipping a damaged snapshot");
                damaged_heights.push(height);
            }
            result => return Ok((result?, damaged_heights)),
        }
    }
    Ok((genesis.load_state()?, damaged_heights))
}

pub(super) fn load_snapshot(
    genesis: &Genesis,
    store: &Store,
    height: Height,
) -> Result<State, ChainError> {
    let reject = |cause| ChainError::UnusableRecord { record_name: "snapshot", height, cause };
    match State::read_snapshot(genesis.chain_id, store.snapshots.open_snapshot(height.0)?) {
        Ok(state) if state.tip.height == height => Ok(state),
        Ok(_) => Err(reject(SnapshotError::Mismatch("height").to_string())),
        Err(error) => Err(ChainError::from_snapshot_error(error, reject)),
    }
}

fn index_recent_results(store: &Store, state: &mut ChainState) {
    let last_height = store.blocks.get_range().map_or(state.tip.height.0, |range| *range.end());
    let first_height = last_height.saturating_sub(RECENT_BLOCK_COUNT as u64) + 1;
    let heights = (first_height..=state.tip.height.0).map(Height);
    for results in heights.filter_map(|height| store.read_results(height)) {
        Arc::make_mut(&mut state.recent).insert_results(results.into());
    }
}

/// Executes the log above the tip up to its first damaged block, and restores missing results.
fn replay_blocks(
    rules: &Rules,
    store: &Store,
    state: &mut ChainState,
    mut certificates: Option<&mut CertificateRecovery>,
) -> Result<(), ChainError> {
    let last_height = Height(store.blocks.get_range().map_or(0, |range| *range.end()));
    let mut next_block = read_next_block(store, state)?;
    while let Some(block) = next_block {
        let (parent_height, parent_history) = (state.tip.height, state.history.clone());
        rules.check_next_block(state)?;
        if let Some(certificates) = &mut certificates {
            certificates.inspect_parent(state, &block.block.header, last_height);
        }
        let applied_block = state.execute_block(rules, &block.block);
        state.replicated.tip.certificate = Some(block.certificate);
        // The next header confirms the execution before its results can replace the stored ones.
        next_block = read_next_block(store, state)?;
        if store.has_results(&applied_block) {
            store.index_finished_draws(&applied_block.results)?;
        } else {
            align_results(store, parent_height, &parent_history)?;
            store.append_results(&applied_block)?;
        }
    }
    Ok(())
}

/// Returns the stored block that extends `state`, or `None` if it is absent or damaged.
fn read_next_block(store: &Store, state: &ChainState) -> Result<Option<FinalBlock>, ChainError> {
    let height = state.tip.height.get_next();
    let record = match store.blocks.read(height.0) {
        Err(error) if error.is_corruption() => {
            tracing::warn!(height = height.0, %error, "truncating the block log at a damaged block");
            None
        }
        result => result?,
    };
    let Some(record) = record else { return Ok(None) };
    let reject = |cause| ChainError::UnusableRecord { record_name: "block", height, cause };
    let block: FinalBlock = decode_versioned(&record).map_err(|error| reject(error.to_string()))?;
    state.check_header(&block.block.header).map_err(|error| reject(error.to_string()))?;
    Ok(Some(block))
}
