//! What a node does while its chain is not known to contain a checkpoint.

use std::fs;

use dervanta_chain::ChainError;
use dervanta_crypto::Hash;
use dervanta_sync::{CheckpointError, LocalChain, PinnedBlock};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use super::catch_up::{run_services_with, try_run_services};
use super::tip_trust::{configure_checkpoint, configure_pin, create_node, start_sources};
use super::trust::{Fixture, YEAR_MS};
use crate::sync::checkpoint_sources::CheckpointConfig;
use crate::sync::store_confirmation;

/// Applies a current block, and returns whether the node then serves current state and may sign.
fn apply_current_block(fixture: &mut Fixture) -> [bool; 2] {
    let tip_time_ms = fixture.chain.head.read_state().tip.timestamp_ms;
    fixture.apply_block(get_unix_time_ms().max(tip_time_ms + 1));
    let head = &fixture.chain.head;
    [head.is_synced(), head.get_pending_checkpoints().is_empty()]
}

/// Returns a node at height 0, `block_count` blocks, and both forms of the last one's checkpoint.
fn create_lagging_node(block_count: u64) -> (Fixture, Vec<FinalBlock>, [CheckpointConfig; 2]) {
    let mut peer = Fixture::new(60_000);
    let blocks = Vec::from_iter((1..=block_count).map(|index| {
        let block = peer.create_next_block(peer.genesis.header.timestamp_ms + 5000 * index);
        peer.writer.apply_block(&block).unwrap();
        block
    }));
    let state = peer.chain.head.read_state();
    let pin = PinnedBlock { height: state.tip.height, block_id: state.tip.block_id };
    let configs = [configure_checkpoint(state.create_checkpoint()), configure_pin(pin)];
    drop(state);
    (peer.restart_node(|path| fs::remove_dir_all(path).unwrap()), blocks, configs)
}

#[test]
fn checkpoint_is_pending_until_the_tip_reaches_it() {
    for config_index in 0..2 {
        let (mut fixture, blocks, configs) = create_lagging_node(2);
        let mut sources = start_sources(&fixture, configs[config_index].clone()).unwrap();
        for block in &blocks {
            assert!(!fixture.chain.head.get_pending_checkpoints().is_empty());
            let (height, block_id) = (block.get_height(), block.block.header.compute_id());
            fixture.chain.head.record_proven_block(PinnedBlock { height, block_id });
            fixture.writer.apply_block(block).unwrap();
            sources.poll_checkpoints().unwrap();
        }
        assert_eq!(apply_current_block(&mut fixture), [true, true]);
    }
}

#[test]
fn block_that_contradicts_a_checkpoint_is_neither_stored_nor_published() {
    for config_index in 0..2 {
        let (mut fixture, _, configs) = create_lagging_node(1);
        start_sources(&fixture, configs[config_index].clone()).unwrap();
        let block = fixture.create_next_block(fixture.genesis.header.timestamp_ms + 1);
        let error = fixture.writer.apply_block(&block).err();
        assert!(matches!(error, Some(ChainError::Checkpoint(_))), "{error:?}");
        assert_eq!(fixture.chain.head.get_height(), Height(0));
        assert_eq!(fixture.restart_node(|_| {}).chain.head.get_height(), Height(0));
    }
}

#[test]
fn node_stores_no_fork_below_its_checkpoint() {
    for config_index in 0..2 {
        let (mut fixture, _, configs) = create_lagging_node(2);
        start_sources(&fixture, configs[config_index].clone()).unwrap();
        let block = fixture.create_next_block(fixture.genesis.header.timestamp_ms + 1);
        _ = fixture.writer.apply_block(&block);
        assert!(!fixture.chain.has_block(Height(1)), "the node has stored block 1 of a fork");
    }
}

/// Returns an empty node with an unexpired genesis, and a true and a forked chain of `block_count`
/// blocks, with both forms of the true checkpoint of `checkpoint_height`.
fn create_forked_nodes(
    block_count: u64,
    checkpoint_height: u64,
) -> ([Fixture; 3], [CheckpointConfig; 2]) {
    let node = Fixture::new(8 * 3_600_000);
    let (mut peer, mut forger, mut configs) = (node.create_peer(), node.create_peer(), None);
    for height in 1..=block_count {
        peer.apply_block(node.genesis.header.timestamp_ms + 5000 * height);
        forger.apply_block(node.genesis.header.timestamp_ms + 5000 * height - 1);
        if height == checkpoint_height {
            let state = peer.chain.head.read_state();
            let pin = PinnedBlock { height: state.tip.height, block_id: state.tip.block_id };
            configs = Some([configure_checkpoint(state.create_checkpoint()), configure_pin(pin)]);
        }
    }
    ([node, peer, forger], configs.unwrap())
}

#[test]
fn links_the_true_blocks_to_its_checkpoint_and_refuses_a_certified_fork() {
    for config_index in 0..2 {
        let (mut nodes, configs) = create_forked_nodes(150, 150);
        // Neither peer has a snapshot, and the test plays the replica.
        run_services_with(&mut nodes, configs[config_index].clone(), || {});
        let [mut node, peer, forger] = nodes;
        for height in (1..=150).map(Height) {
            let error = node
                .writer
                .check_checkpoints(&forger.chain.load_final_block(height).unwrap().block.header);
            assert!(
                height.0 == 150 || matches!(error, Err(ChainError::Checkpoint(_))),
                "height {height}"
            );
            node.writer.apply_block(&peer.chain.load_final_block(height).unwrap()).unwrap();
        }
    }
}

/// The snapshot of height 90 is above the first checkpoint by more than its own history records.
#[test]
fn installs_only_a_snapshot_on_the_chain_of_its_checkpoint() {
    for (checkpoint_height, config_index, source_index) in [20, 80, 90]
        .into_iter()
        .flat_map(|height| (0..4).map(move |index| (height, index / 2, 1 + index % 2)))
    {
        let (mut nodes, configs) = create_forked_nodes(90, checkpoint_height);
        nodes[source_index].write_snapshot();
        for (fixture, offset_ms) in nodes[1..].iter_mut().zip([1, 0]) {
            fixture.apply_block(fixture.genesis.header.timestamp_ms + 500_000 + offset_ms);
        }
        assert_snapshot_sync(nodes, configs[config_index].clone(), source_index == 1);
    }
}

#[test]
fn installs_only_a_snapshot_that_is_an_ancestor_of_its_checkpoint() {
    for (config_index, source_index) in (0..4).map(|index| (index / 2, 1 + index % 2)) {
        let (mut nodes, _) = create_forked_nodes(90, 90);
        nodes[source_index].write_snapshot();
        for (fixture, offset_ms) in nodes[1..].iter_mut().zip([1, 0]) {
            let timestamp_ms = fixture.genesis.header.timestamp_ms + 500_000 + offset_ms;
            (0..5).for_each(|index| fixture.apply_block(timestamp_ms + 5000 * index));
        }
        let state = nodes[1].chain.head.read_state();
        let pin = PinnedBlock { height: state.tip.height, block_id: state.tip.block_id };
        let configs = [configure_checkpoint(state.create_checkpoint()), configure_pin(pin)];
        assert_snapshot_sync(nodes, configs[config_index].clone(), source_index == 1);
    }
}

fn assert_snapshot_sync(mut nodes: [Fixture; 3], config: CheckpointConfig, is_snapshot_true: bool) {
    let result = try_run_services(&mut nodes, config.clone(), || {});
    let expected_height = Height(if is_snapshot_true { 90 } else { 0 });
    assert_eq!(nodes[0].chain.head.get_height(), expected_height, "{config:?}: {result:?}");
    assert!(result.is_ok() || !is_snapshot_true, "{config:?}: {result:?}");
}

#[test]
fn uncompared_checkpoint_blocks_the_node_until_the_operator_removes_it() {
    let (mut fixture, checkpoint, block) = create_node(0);
    fixture.prune_tip();
    let newer_checkpoint = fixture.chain.head.read_state().create_checkpoint();
    let mut fixture =
        fixture.restart_node(|path| fs::remove_dir_all(path.join("history-leaves")).unwrap());
    let false_checkpoint = Checkpoint { history_hash: Some(Hash::ZERO), ..checkpoint };
    let checkpoints = vec![false_checkpoint, newer_checkpoint];
    for config in [
        configure_checkpoint(false_checkpoint),
        CheckpointConfig { checkpoints, ..Default::default() },
        configure_pin(PinnedBlock { block_id: BlockId([1; 32]), ..block }),
    ] {
        start_sources(&fixture, config.clone()).unwrap();
        assert_eq!(apply_current_block(&mut fixture), [false, false], "{config:?}");
        start_sources(&fixture, CheckpointConfig::default()).unwrap();
        assert_eq!(apply_current_block(&mut fixture), [true, true], "{config:?}");
    }
}

#[test]
fn unreachable_pin_admits_no_block_until_the_operator_removes_it() {
    let (mut fixture, _, block) = create_node(0);
    start_sources(&fixture, configure_pin(PinnedBlock { height: Height(1_000_000), ..block }))
        .unwrap();
    let error =
        fixture.writer.apply_block(&fixture.create_next_block(get_unix_time_ms() + 2)).err();
    assert!(matches!(error, Some(ChainError::UnlinkedBlock { .. })), "{error:?}");
    let head = &fixture.chain.head;
    assert!(!head.is_synced() && !head.get_pending_checkpoints().is_empty());
    start_sources(&fixture, CheckpointConfig::default()).unwrap();
    assert_eq!(apply_current_block(&mut fixture), [true, true]);
}

/// The node stops between the verification of a snapshot and its installation.
#[test]
fn pinned_block_stays_pending_until_the_snapshot_above_it_is_installed() {
    let (fixture, _, [_, config]) = create_lagging_node(1);
    start_sources(&fixture, config.clone()).unwrap().record_snapshot(Height(9)).unwrap();
    start_sources(&fixture, config).unwrap();
    assert!(!fixture.chain.head.get_pending_checkpoints().is_empty());
}

#[test]
fn corrected_confirmation_replaces_a_mistaken_one() -> Result<(), CheckpointError> {
    let (fixture, checkpoint, _) = create_node(YEAR_MS);
    let mut sources = start_sources(&fixture, CheckpointConfig::default())?;
    for (height, is_pending) in [(Height(7), true), (checkpoint.height, false)] {
        let confirmed = Checkpoint { height, ..checkpoint };
        store_confirmation(&fixture.create_key_directory(), confirmed, None, get_unix_time_ms())
            .unwrap();
        sources.poll_checkpoints().unwrap();
        assert_eq!(!fixture.chain.head.get_pending_checkpoints().is_empty(), is_pending);
    }
    Ok(())
}

#[test]
fn deletion_withdraws_a_mistaken_confirmation() {
    let (fixture, checkpoint, _) = create_node(YEAR_MS);
    let confirmed = Checkpoint { height: Height(7), ..checkpoint };
    store_confirmation(&fixture.create_key_directory(), confirmed, None, get_unix_time_ms())
        .unwrap();
    let mut sources = start_sources(&fixture, CheckpointConfig::default()).unwrap();
    assert!(!fixture.chain.head.get_pending_checkpoints().is_empty());
    fs::remove_file(fixture.get_path("keys/confirmed-checkpoint.json")).unwrap();
    sources.poll_checkpoints().unwrap();
    assert!(fixture.chain.head.get_pending_checkpoints().is_empty());
}
