//! Rebuilds the state from the data directory.
//!
//! A record that fails its checksum is damaged, and peers replace it. One that passes it but cannot
//! be used shows a fault in this program, which every node would meet alike. Recovery then stops, and
//! it removes no block or snapshot before it has ruled that out.
//!
//! It removes no intact record. Afterwards the logs reach the
//! tip, with lost records for the heights that they lack. They also keep the records above a damaged
//! block, which are above the tip.

use std::sync::Arc;

use dervanta_state::{Rules, SnapshotError, State};
use dervanta_storage::{HeightLog, SnapshotStore, StorageError};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::{FinalBlock, Height};

use super::head::{CertificateRecovery, RecentPlays};
use super::recent::RECENT_BLOCK_COUNT;
use super::store::{BlockArchive, Store, write_marker};
use super::{AppliedBlock, ChainError, ChainState};
use crate::genesis::Genesis;

pub(super) fn recover_state(
    genesis: &Genesis,
    rules: &Rules,
    store: &Store,
    certificates: &mut CertificateRecovery,
    plays: &RecentPlays,
) -> Result<ChainState, ChainError> {
    find_recent_lost_records(store);
    let (mut state, skipped_snapshots) =
        match rebuild_newest_snapshot(genesis, rules, store, certificates) {
            Some(state) => (state, Vec::new()),
            None => {
                let (state, skipped_snapshots) = load_base_state(genesis, store)?;
                (state.into(), skipped_snapshots)
            }
        };
    let base_height = state.tip.height;
    store.recover_installation(base_height)?;
    index_recent_results(store, &mut state);
    replay_blocks(rules, store, &mut state, Some(certificates), plays, |block, is_stored| {
        if !is_stored {
            return store.append_results(block);
        }
        block.history_records.iter().try_for_each(|record| store.insert_leaf(record))?;
        store.index_finished_draws(&block.results)
    })?;

    let height = state.tip.height;
    write_marker(&store.directory, &genesis.chain_id)?;
    store.extend_logs(height, &state.history)?;
    if !skipped_snapshots.is_empty() {
        // A later start may read a skipped snapshot, and would not recompute the results below it.
        store.sync_results()?;
    }
    for (snapshot_height, error) in skipped_snapshots {
        if error.is_corruption() {
            store.snapshots.remove_snapshot(snapshot_height.0)?;
        } else {
            store.snapshots.exclude_snapshot(snapshot_height.0);
        }
    }
    if state.tip.certificate.is_none() && height > Height(0) {
        let block = store.logs.read_block(height);
        let block = block.filter(|block| block.block.header.compute_id() == state.tip.block_id);
        state.replicated.tip.certificate = block.map(|block| block.certificate);
        if state.tip.certificate.is_none() {
            store.logs.blocks.mark_damaged(height.0..=height.0);
        }
    }
    tracing::info!(base_height = base_height.0, height = height.0, "recovered the chain");
    Ok(state)
}

/// Finds the records that were never stored, such as those below a peer's snapshot, among the heights
/// that recovery reads. A read would otherwise report each of them as new damage.
fn find_recent_lost_records(store: &Store) {
    let snapshot_height = store.snapshots.list_heights().last().copied().unwrap_or(0);
    let min_height = snapshot_height.saturating_sub(RECENT_BLOCK_COUNT as u64);
    store.logs.list_logs().into_iter().for_each(|log| log.find_lost_records_from(min_height));
}

/// Returns the state after the newest stored block or snapshot, and writes nothing.
pub(super) fn read_final_state(
    genesis: &Genesis,
    rules: &Rules,
    store: &Store,
) -> Result<ChainState, ChainError> {
    let mut state = ChainState::from(load_base_state(genesis, store)?.0);
    replay_blocks(rules, store, &mut state, None, &RecentPlays::default(), |_, _| Ok(()))?;
    let last_heights =
        [&store.logs.blocks, &store.logs.results].map(|log| Some(*log.get_range()?.end()));
    let heights = last_heights.into_iter().flatten().chain(store.snapshots.list_heights());
    let (height, stored_height) = (state.tip.height, Height(heights.max().unwrap_or(0)));
    if height < stored_height {
        return Err(ChainError::IncompleteChain { height, stored_height });
    }
    Ok(state)
}

/// Returns whether the range of `log` reaches `height`, and includes every later height.
pub(super) fn is_connected(log: &HeightLog, height: Height) -> bool {
    log.get_range()
        .is_some_and(|range| *range.start() <= height.get_next().0 && height.0 <= *range.end())
}

/// Loads the newest state that is intact and readable, and lists the snapshots that it skipped.
fn load_base_state(
    genesis: &Genesis,
    store: &Store,
) -> Result<(State, Vec<(Height, StorageError)>), ChainError> {
    let mut skipped_snapshots = Vec::new();
    for height in store.snapshots.list_heights().into_iter().rev().map(Height) {
        match load_snapshot(genesis, &store.snapshots, height) {
            Err(ChainError::Storage(error)) if error.is_corruption() || error.is_unreadable() => {
                tracing::warn!(height = height.0, %error, "skipping a damaged snapshot");
                skipped_snapshots.push((height, error));
            }
            result => return Ok((result?, skipped_snapshots)),
        }
    }
    Ok((genesis.load_state()?, skipped_snapshots))
}

/// Computes the state of the newest snapshot from an older state, if the newest certified state lies
/// between them. Reads need that state's ledger during a pause, and this way both share their memory.
fn rebuild_newest_snapshot(
    genesis: &Genesis,
    rules: &Rules,
    store: &Store,
    certificates: &mut CertificateRecovery,
) -> Option<ChainState> {
    let (heights, stored_height) =
        (store.snapshots.list_heights(), certificates.get_stored_height());
    let certified_height = stored_height.or_else(|| find_certified_height(store, &heights))?.0;
    let newest_height = Height(*heights.last().filter(|&&height| height > certified_height)?);
    let mut state =
        ChainState::from(match heights.iter().rfind(|&&height| height <= certified_height) {
            Some(&height) => load_snapshot(genesis, &store.snapshots, Height(height)).ok()?,
            None if is_connected(&store.logs.blocks, Height(0)) => genesis.load_state().ok()?,
            None => return None,
        });
    let last_height = stored_height.map_or(Height(certified_height + 1), |_| newest_height);
    store.logs.blocks.find_lost_records_from(state.tip.height.0);
    while state.tip.height < newest_height {
        // The blocks below a peer's snapshot were never stored, which is no damage to report.
        store.logs.blocks.is_intact(state.tip.height.get_next().0).then_some(())?;
        let block = read_next_block(store, &state).ok()??;
        rules.check_next_block(&state).ok()?;
        certificates.inspect_parent(&state, &block.block.header, last_height);
        state.execute_block(rules, &block.block);
        state.replicated.tip.certificate = Some(block.certificate);
    }
    Some(ChainState { recent: Arc::default(), ..state })
}

/// Returns the newest height that a header between the last two `snapshot_heights` certifies.
///
/// Release d33159a stored no other certificates, and a peer needs one to verify a snapshot.
fn find_certified_height(store: &Store, snapshot_heights: &[u64]) -> Option<Height> {
    let (&newest_height, older_heights) = snapshot_heights.split_last()?;
    let heights = older_heights.last().map_or(1, |height| height + 1)..=newest_height;
    (heights.rev().map_while(|height| store.logs.read_block(Height(height))))
        .find(|block| block.block.header.parent_state_signature.is_some())
        .and_then(|block| block.get_height().get_previous())
}

pub(super) fn load_snapshot(
    genesis: &Genesis,
    snapshots: &SnapshotStore,
    height: Height,
) -> Result<State, ChainError> {
    let reject = |cause| ChainError::UnusableRecord { record_name: "snapshot", height, cause };
    match State::read_snapshot(genesis.chain_id, snapshots.open_snapshot(height.0)?) {
        Ok(state) if state.tip.height == height => Ok(state),
        Ok(_) => Err(reject(SnapshotError::Mismatch("height").to_string())),
        Err(error) => Err(ChainError::from_snapshot_error(error, reject)),
    }
}

fn index_recent_results(store: &Store, state: &mut ChainState) {
    let last_height =
        store.logs.blocks.get_range().map_or(state.tip.height.0, |range| *range.end());
    let first_height = last_height.saturating_sub(RECENT_BLOCK_COUNT as u64) + 1;
    let heights = (first_height..=state.tip.height.0).map(Height);
    for results in heights.filter_map(|height| store.decode_indexed_results(height)) {
        Arc::make_mut(&mut state.recent).insert_results(results);
    }
}

/// Executes the log above the tip up to its first damaged block. It passes on each block's results,
/// and whether the store has them.
///
/// It checks every receipt root, and only those state roots that it needs. Each of these confirms
/// the blocks before it.
fn replay_blocks(
    rules: &Rules,
    store: &Store,
    state: &mut ChainState,
    mut certificates: Option<&mut CertificateRecovery>,
    plays: &RecentPlays,
    handle_results: impl Fn(&AppliedBlock, bool) -> Result<(), ChainError>,
) -> Result<(), ChainError> {
    let last_height = Height(store.logs.blocks.get_range().map_or(0, |range| *range.end()));
    let certified_height = find_certified_height(store, &[state.tip.height.0, last_height.0]);
    let stored_height = certificates.as_deref().and_then(CertificateRecovery::get_stored_height);
    let is_root_unused = |height| Some(height) < certified_height && Some(height) != stored_height;
    let mut next_block = read_next_block(store, state)?;
    while let Some(block) = next_block {
        rules.check_next_block(state)?;
        if let Some(certificates) = &mut certificates {
            certificates.inspect_parent(state, &block.block.header, last_height);
        }
        let height = block.get_height();
        if is_root_unused(height) && !state.needs_roots(&block.block.header) {
            state.replicated.defer_roots();
        }
        let applied_block = state.execute_block(rules, &block.block);
        state.replicated.tip.certificate = Some(block.certificate);

        // The next header confirms the execution before its results can replace the stored ones.
        let is_stored = store.has_results(&applied_block);
        next_block = read_stored_block(store, height.get_next())?;
        let has_recent_plays = RecentPlays::needs_state(state, last_height);
        if !is_stored
            || has_recent_plays
            || !is_root_unused(height)
            || next_block.as_ref().is_none_or(|next| state.needs_roots(&next.block.header))
        {
            state.replicated.update_roots();
        }
        next_block.iter().try_for_each(|block| check_next_block(state, block))?;
        if has_recent_plays {
            plays.insert_state(state);
        }
        handle_results(&applied_block, is_stored)?;
    }
    Ok(())
}

/// Returns the stored block that extends `state`, or `None` if it is absent or damaged.
fn read_next_block(store: &Store, state: &ChainState) -> Result<Option<FinalBlock>, ChainError> {
    let block = read_stored_block(store, state.tip.height.get_next())?;
    block.iter().try_for_each(|block| check_next_block(state, block)).map(|()| block)
}

fn check_next_block(state: &ChainState, block: &FinalBlock) -> Result<(), ChainError> {
    (state.check_stored_header(&block.block.header))
        .map_err(|error| reject_block(state.tip.height.get_next(), error))
}

/// Returns the stored block of `height`, or `None` if it is absent or damaged.
fn read_stored_block(store: &Store, height: Height) -> Result<Option<FinalBlock>, ChainError> {
    let record = match store.logs.blocks.read(height.0) {
        Err(error) if error.is_corruption() || error.is_unreadable() => {
            tracing::warn!(height = height.0, %error, "stopping the replay at a damaged block");
            None
        }
        result => result?,
    };
    let block = record.map(|record| decode_versioned(&record)).transpose();
    block.map_err(|error| reject_block(height, error))
}

fn reject_block(height: Height, cause: impl ToString) -> ChainError {
    ChainError::UnusableRecord { record_name: "block", height, cause: cause.to_string() }
}
