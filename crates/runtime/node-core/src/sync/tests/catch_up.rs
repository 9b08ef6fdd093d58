//! A node with an expired tip among true and forged peers, each with the real service.

use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_sync::PinnedBlock;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Certificate, Checkpoint, Height, ValidatorId};

use super::tip_trust::{configure_checkpoint, start_sources};
use super::trust::{Fixture, LOG_NAMES, YEAR_MS};
use crate::key_setup::FileStore;
use crate::sync::checkpoint_sources::CheckpointConfig;
use crate::sync::gaps::GapFiller;
use crate::sync::service::{SyncConfig, SyncOutput, SyncService};
use crate::sync::store_confirmation;
use crate::wire::PeerMessage;

const STEP: Duration = Duration::from_millis(50);

/// Returns an empty node, and a true and a forged chain of `block_count` old blocks. The forgers hold
/// every key, and their last block is current.
pub fn create_nodes(block_count: u64, is_archive: bool) -> [Fixture; 3] {
    let node = Fixture::with_options(YEAR_MS, is_archive);
    let (mut peer, mut forger) = (node.create_peer(), node.create_peer());
    for height in 1..=block_count {
        peer.apply_block(node.genesis.header.timestamp_ms + 5000 * height);
        forger.apply_block(node.genesis.header.timestamp_ms + 5000 * height - 1);
    }
    forger.apply_block(get_unix_time_ms());
    [node, peer, forger]
}

/// Exchanges all messages for 100 s of virtual time, which exceeds an archive's wait for blocks.
/// Only the first node has `checkpoints`.
fn run_services(nodes: &mut [Fixture; 3], checkpoints: CheckpointConfig) {
    run_services_with(nodes, checkpoints, || {});
}

/// Performs [`run_services`], and calls `inject_fault` before each step.
pub fn run_services_with(
    nodes: &mut [Fixture; 3],
    checkpoints: CheckpointConfig,
    inject_fault: impl FnMut(),
) {
    try_run_services(nodes, checkpoints, inject_fault).unwrap();
}

/// Performs [`run_services_with`] until a poll stops a node.
pub fn try_run_services(
    nodes: &mut [Fixture; 3],
    checkpoints: CheckpointConfig,
    mut inject_fault: impl FnMut(),
) -> anyhow::Result<()> {
    let mut configs = [checkpoints].into_iter();
    let mut services = [0, 1, 2].map(|index| {
        let (node, identity) = (&nodes[index], nodes[index].get_identity(index));
        let store = FileStore::new(node.get_path("data"));
        let config = SyncConfig {
            identity,
            checkpoints: configs.next().unwrap_or_default(),
            key_directory: node.get_path("keys").into(),
            has_index: false,
            seed: Hash::ZERO,
        };
        SyncService::start(node.chain.clone(), store, config).unwrap()
    });
    for now in (0..2000).map(|step| step * STEP) {
        inject_fault();
        services[0].record_claim();
        for (index, node) in nodes.iter_mut().enumerate() {
            for output in services[index].poll_outputs(now, Vec::new(), |_| 0)? {
                match output {
                    SyncOutput::Send(peer, message) => {
                        let message =
                            PeerMessage::decode(&message.encode(), message.get_priority());
                        if let Some(service) = services.get_mut(peer.to_index()) {
                            service
                                .handle_message(now, ValidatorId(index as u32), message.unwrap())
                                .unwrap();
                        }
                    }
                    SyncOutput::BanPeer(peer, cause) => assert_eq!(peer.0, 2, "{cause:?}"),
                    SyncOutput::InstallSnapshot(snapshot) => {
                        node.writer.install_snapshot(*snapshot).unwrap();
                    }
                    SyncOutput::ExecuteBlock(block)
                        if block.get_height() > node.chain.stored.get_height() =>
                    {
                        node.writer.apply_block(&block).unwrap();
                    }
                    SyncOutput::RepairBlock(block) => node.writer.repair_block(&block).unwrap(),
                    _ => {}
                }
            }
        }
    }
    Ok(())
}

fn assert_same_blocks(node: &Fixture, peer: &Fixture) {
    let [node, peer] = [node, peer].map(|fixture| &fixture.chain.stored);
    assert_eq!(node.get_height(), peer.get_height());
    for height in (1..=peer.get_height().0).map(Height) {
        assert_eq!(node.load_final_block(height), peer.load_final_block(height), "height {height}");
        assert_eq!(node.read_history_leaf(height), peer.read_history_leaf(height));
    }
    assert_eq!(node.list_repairable_leaf_heights(), []);
}

pub fn get_checkpoint(fixture: &Fixture) -> Checkpoint {
    fixture.chain.head.read_state().create_checkpoint()
}

#[test]
fn executes_only_the_blocks_that_a_confirmed_checkpoint_proves_if_no_snapshot_exists() {
    let mut nodes = create_nodes(150, false);
    let (key_directory, checkpoint) = (nodes[0].create_key_directory(), get_checkpoint(&nodes[1]));
    store_confirmation(&key_directory, checkpoint, None, get_unix_time_ms()).unwrap();
    start_sources(&nodes[0], CheckpointConfig::default()).unwrap();
    assert!(!nodes[0].chain.head.may_follow_chain());

    run_services(&mut nodes, CheckpointConfig::default());
    assert_same_blocks(&nodes[0], &nodes[1]);
    assert!(nodes[0].chain.head.may_follow_chain());
}

/// No state of the true chain is certified, and its peer lacks the history record of height 4.
#[test]
fn installs_the_snapshot_that_its_checkpoint_proves_and_backfills_by_hash() {
    for is_archive in [false, true] {
        let [mut node, mut peer, mut forger] = create_nodes(99, is_archive);
        (1..=3)
            .for_each(|height| node.apply_block(node.genesis.header.timestamp_ms + 5000 * height));
        peer.apply_block(peer.genesis.header.timestamp_ms + 500_000);
        for fixture in [&mut peer, &mut forger] {
            fixture.write_snapshot();
            fixture.apply_block(get_unix_time_ms());
        }
        let peer = peer.lose_records(&["history"], 4..=4);
        let checkpoint = get_checkpoint(&peer);
        let block_id = peer.chain.stored.find_block_id(Height(20)).unwrap();
        let pinned_block = Some(PinnedBlock { height: Height(20), block_id });
        let mut nodes = [node, peer, forger];
        run_services(
            &mut nodes,
            CheckpointConfig { pinned_block, ..configure_checkpoint(checkpoint) },
        );
        assert_eq!(nodes[0].chain.stored.list_snapshot_heights(), [Height(100)]);
        assert_eq!(nodes[0].chain.stored.get_manifest().get_fields().verified_block, pinned_block);
        assert_same_blocks(&nodes[0], &nodes[1]);
    }
}

/// Returns an archive that has synced from a peer that lost heights 20 to 22 and 41 to 80, and that peer.
fn sync_across_lost_heights(log_names: &[&str]) -> [Fixture; 2] {
    let [node, mut peer, forger] = create_nodes(150, true);
    peer.write_snapshot();
    peer.apply_block(get_unix_time_ms());
    let peer = peer.lose_records(log_names, 20..=22).lose_records(log_names, 41..=80);
    let checkpoints = configure_checkpoint(get_checkpoint(&peer));
    let mut nodes = [node, peer, forger];
    run_services(&mut nodes, checkpoints.clone());
    // The second step finds the gaps unchanged, and so reports their blocks as unavailable.
    let mut gap_filler = GapFiller::new(None);
    for now in [0, 60].map(Duration::from_secs) {
        gap_filler.run_step(&nodes[0].chain.stored, now).unwrap();
    }
    run_services(&mut nodes, checkpoints);
    let [node, peer, _] = nodes;
    while node.chain.stored.recompute_records(&mut Vec::new()).unwrap() {}
    [node, peer]
}

#[test]
fn backfills_the_blocks_below_those_that_no_peer_has() {
    for log_names in [&LOG_NAMES[..], &["blocks"]] {
        let nodes = sync_across_lost_heights(log_names);
        let [node, peer] = nodes.each_ref().map(|fixture| &fixture.chain.stored);
        assert_eq!(node.list_block_gaps(), [20..=22, 41..=80]);
        for height in (1..=151).map(Height) {
            let mut expected = peer.load_final_block(height);
            if let Some(block) = expected.as_mut().filter(|_| height.0 == 40) {
                block.certificate = Certificate::create_placeholder(&block.block.header);
            }
            assert_eq!(node.load_final_block(height), expected, "height {height}");
        }
        assert!(node.read_results_record(Height(19)).is_some());
    }
}

#[test]
fn archive_restores_results_above_a_lost_block() {
    for log_names in [&LOG_NAMES[..], &["blocks"]] {
        let nodes = sync_across_lost_heights(log_names);
        let [node, peer] = nodes.each_ref().map(|fixture| &fixture.chain.stored);
        assert!(node.read_results_record(Height(100)).is_some());
        for height in (1..=150).map(Height) {
            // Nothing verifies the results of a height whose history record is lost.
            let expected = peer.read_history_record(height).and(peer.read_results_record(height));
            assert_eq!(node.read_results_record(height), expected, "height {height}");
        }
    }
}
