//! Rebuilds the state from the data directory.
//!
//! Every step removes only data that cannot be used, so a crash during recovery is harmless.
//! Afterwards each log is empty or ends at the tip, and no snapshot is above the tip.

use std::cmp::Reverse;
use std::sync::Arc;

use dervanta_state::{SnapshotError, State};
use dervanta_storage::HeightLog;
use dervanta_types::Height;

use super::recent::RECENT_BLOCK_COUNT;
use super::store::{Store, decode_block};
use super::{ChainError, ChainState};
use crate::genesis::Genesis;

pub(super) fn recover_state(genesis: &Genesis, store: &Store) -> Result<ChainState, ChainError> {
    let mut state = ChainState::from(load_base_state(genesis, store)?);
    let base_height = state.tip.height;
    if !is_connected(&store.blocks, base_height) {
        store.blocks.clear()?;
    }
    store.results.truncate_after(base_height.0)?;
    if !is_connected(&store.results, base_height) {
        store.results.clear()?;
    }
    store.history.align_log(&state.history)?;
    index_recent_results(store, &mut state);
    replay_blocks(store, &mut state)?;

    let height = state.tip.height;
    for snapshot_height in store.snapshots.list_heights() {
        if snapshot_height > height.0 {
            store.snapshots.remove_snapshot(snapshot_height)?;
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

/// Loads the newest usable state. One that the block log connects to takes precedence, because
/// any other costs the node its whole history.
fn load_base_state(genesis: &Genesis, store: &Store) -> Result<State, ChainError> {
    let mut heights: Vec<_> = store.snapshots.list_heights().into_iter().map(Height).collect();
    heights.push(Height(0));
    heights.sort_by_key(|&height| Reverse((is_connected(&store.blocks, height), height)));
    for height in heights.into_iter().take_while(|&height| height > Height(0)) {
        let result = match store.snapshots.open_snapshot(height.0) {
            Ok(reader) => State::read_snapshot(genesis.chain_id, reader),
            Err(error) if error.is_corruption() => Err(SnapshotError::Io(error.into())),
            Err(error) => return Err(error.into()),
        };
        match result {
            Ok(state) if state.tip.height == height => return Ok(state),
            result => {
                let error = result.err().unwrap_or(SnapshotError::Mismatch("height"));
                tracing::warn!(height = height.0, %error, "removing an unusable snapshot");
                store.snapshots.remove_snapshot(height.0)?;
            }
        }
    }
    Ok(genesis.load_state()?)
}

fn index_recent_results(store: &Store, state: &mut ChainState) {
    let last_height = store.blocks.get_range().map_or(state.tip.height.0, |range| *range.end());
    let first_height = last_height.saturating_sub(RECENT_BLOCK_COUNT as u64) + 1;
    let heights = (first_height..=state.tip.height.0).map(Height);
    for results in heights.filter_map(|height| store.read_results(height)) {
        Arc::make_mut(&mut state.recent).insert_results(results.into());
    }
}

/// Executes the log above the tip, and truncates it before the first unusable block.
fn replay_blocks(store: &Store, state: &mut ChainState) -> Result<(), ChainError> {
    loop {
        let height = state.tip.height.get_next();
        let block = match store.blocks.read(height.0) {
            Ok(None) => return Ok(()),
            Ok(Some(record)) => decode_block(&record, height),
            Err(error) if error.is_corruption() => None,
            Err(error) => return Err(error.into()),
        };
        let Some(block) = block.filter(|block| state.check_header(&block.block.header).is_ok())
        else {
            tracing::warn!(
                height = height.0,
                "truncating the block log at a damaged or unconnected block"
            );
            return Ok(store.blocks.truncate_after(state.tip.height.0)?);
        };
        store.append_results(&state.execute_block(&block))?;
    }
}
