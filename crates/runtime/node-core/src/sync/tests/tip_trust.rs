//! Whether a node votes and serves state: with an expired tip, and with a checkpoint at a pruned height.

use std::fs;

use dervanta_crypto::Hash;
use dervanta_sync::{CheckpointError, CheckpointSource, PinnedBlock};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use super::checkpoints::{answer_request, configure_url};
use super::trust::{Fixture, YEAR_MS};
use crate::sync::checkpoint_sources::{CheckpointConfig, CheckpointSources};
use crate::sync::{PAUSE_REPORT_FRAGMENT, store_confirmation};

const OTHER_CHAIN_ID: ChainId = ChainId([7; 32]);

pub fn start_sources(
    fixture: &Fixture,
    config: CheckpointConfig,
) -> Result<CheckpointSources, CheckpointError> {
    let mut sources = fixture.create_configured_sources(config);
    sources.check_start().map_err(|error| error.downcast::<CheckpointError>().unwrap())?;
    Ok(sources)
}

pub fn configure_checkpoint(checkpoint: Checkpoint) -> CheckpointConfig {
    CheckpointConfig { checkpoints: vec![checkpoint], ..CheckpointConfig::default() }
}

pub fn configure_pin(pinned_block: PinnedBlock) -> CheckpointConfig {
    CheckpointConfig { pinned_block: Some(pinned_block), ..CheckpointConfig::default() }
}

/// Returns a node at height 1 with that height's checkpoint and pinned block.
pub fn create_node(genesis_age_ms: u64) -> (Fixture, Checkpoint, PinnedBlock) {
    let mut fixture = Fixture::new(genesis_age_ms);
    fixture.apply_block(fixture.genesis.header.timestamp_ms + 1);
    let state = fixture.chain.head.read_state();
    let block = PinnedBlock { height: state.tip.height, block_id: state.tip.block_id };
    (fixture, state.create_checkpoint(), block)
}

#[test]
fn compares_a_checkpoint_with_a_pruned_height() {
    let (mut fixture, checkpoint, _) = create_node(0);
    fixture.prune_tip();
    let false_checkpoint = Checkpoint { history_hash: Some(Hash::ZERO), ..checkpoint };
    assert_eq!(
        start_sources(&fixture, configure_checkpoint(false_checkpoint)).err(),
        Some(CheckpointError::HistoryMismatch {
            height: Height(1),
            origin: CheckpointSource::Option
        })
    );
    start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
    assert!(fixture.chain.head.may_follow_chain());
}

#[test]
fn compares_a_checkpoint_once_a_peer_supplies_its_leaf() {
    let (mut fixture, checkpoint, _) = create_node(0);
    fixture.prune_tip();
    let run = fixture.chain.stored.read_leaf_run(fixture.chain.stored.get_height()).unwrap();
    let fixture =
        fixture.restart_node(|path| fs::remove_dir_all(path.join("history-leaves")).unwrap());
    let false_checkpoint = Checkpoint { history_hash: Some(Hash::ZERO), ..checkpoint };
    let mut sources = start_sources(&fixture, configure_checkpoint(false_checkpoint)).unwrap();

    let height = fixture.chain.stored.list_repairable_leaf_heights()[0];
    assert!(fixture.chain.stored.repair_leaves(run.into_prefix(height).unwrap()).unwrap());
    let error = sources.poll_checkpoints().unwrap_err().downcast().unwrap();
    assert!(matches!(error, CheckpointError::HistoryMismatch { .. }), "{error:?}");
}

#[test]
fn compares_a_pinned_block_at_a_pruned_height_with_a_peers_true_record() {
    let (mut fixture, _, block) = create_node(0);
    let false_block = PinnedBlock { block_id: BlockId([1; 32]), ..block };
    let error = start_sources(&fixture, configure_pin(false_block)).err();
    assert!(matches!(error, Some(CheckpointError::Contradicted { .. })), "{error:?}");
    start_sources(&fixture, configure_pin(block)).unwrap();

    let record = fixture.chain.stored.read_history_record(Height(1)).unwrap();
    let forged_record = create_node(0).0.chain.stored.read_history_record(Height(1)).unwrap();
    fixture.prune_tip();
    let fixture = fixture.restart_node(|_| {});
    assert_eq!(
        start_sources(&fixture, configure_pin(block)).unwrap().get_uncompared_height(),
        None
    );
    let error = start_sources(&fixture, configure_pin(false_block))
        .unwrap()
        .handle_history_record(&record)
        .unwrap_err()
        .downcast()
        .unwrap();
    assert!(matches!(error, CheckpointError::Contradicted { .. }), "{error:?}");

    let fixture = fixture.restart_node(|path| fs::remove_file(path.join("manifest")).unwrap());
    let mut sources = start_sources(&fixture, configure_pin(block)).unwrap();
    for (record, expected) in [(forged_record, Some(Height(1))), (record, None)] {
        sources.handle_history_record(&record).unwrap();
        assert_eq!(sources.get_uncompared_height(), expected);
    }
}

#[test]
fn compares_its_chain_with_a_url_that_reported_a_pause_before_a_restart() {
    let (mut fixture, paused_checkpoint, _) = create_node(YEAR_MS);
    let mut sources = start_sources(&fixture, configure_url(PAUSE_REPORT_FRAGMENT)).unwrap();
    answer_request(&mut sources, paused_checkpoint).unwrap();
    let true_checkpoint = Checkpoint { height: Height(2), ..fixture.create_current_checkpoint() };
    fixture.apply_block(true_checkpoint.timestamp_ms);
    drop(sources);

    let fixture = fixture.restart_node(|_| {});
    let mut sources = start_sources(&fixture, configure_url(PAUSE_REPORT_FRAGMENT)).unwrap();
    let error = answer_request(&mut sources, true_checkpoint).unwrap_err().downcast().unwrap();
    assert!(matches!(error, CheckpointError::HistoryMismatch { .. }), "{error:?}");
}

#[test]
fn validator_extends_an_expired_tip_only_with_a_confirmation() {
    let (fixture, checkpoint, _) = create_node(YEAR_MS);
    start_sources(&fixture, configure_checkpoint(fixture.create_current_checkpoint())).unwrap();
    assert!(!fixture.chain.head.may_follow_chain());
    let mut sources = start_sources(&fixture, CheckpointConfig::default()).unwrap();
    assert!(!fixture.chain.head.may_follow_chain());

    for (chain_id, expected) in [(OTHER_CHAIN_ID, false), (fixture.genesis.chain_id, true)] {
        store_confirmation(
            &fixture.create_key_directory(),
            checkpoint,
            Some(chain_id),
            get_unix_time_ms(),
        )
        .unwrap();
        sources.poll_checkpoints().unwrap();
        assert_eq!(fixture.chain.head.may_follow_chain(), expected);
    }
}

/// The node behind any other URL may have been cut off together with this one.
#[test]
fn extends_an_expired_tip_only_if_a_url_that_reports_pauses_has_stopped_there_too() {
    let (fixture, checkpoint, _) = create_node(YEAR_MS);
    let higher_checkpoint = Checkpoint { height: Height(2), ..checkpoint };
    let version1_checkpoint = Checkpoint { history_hash: None, ..higher_checkpoint };
    let distant_height = Height(fixture.genesis.header.parameters.evidence_period);
    for (url_checkpoint, fragment, expected) in [
        (checkpoint, PAUSE_REPORT_FRAGMENT, true),
        (checkpoint, "", false),
        (Checkpoint::from_genesis(&fixture.genesis.header), PAUSE_REPORT_FRAGMENT, false),
        (higher_checkpoint, PAUSE_REPORT_FRAGMENT, false),
        (version1_checkpoint, PAUSE_REPORT_FRAGMENT, true),
        (
            Checkpoint { height: distant_height, ..version1_checkpoint },
            PAUSE_REPORT_FRAGMENT,
            false,
        ),
    ] {
        let mut sources = start_sources(&fixture, configure_url(fragment)).unwrap();
        assert!(!fixture.chain.head.may_follow_chain());
        answer_request(&mut sources, url_checkpoint).unwrap();
        assert_eq!(fixture.chain.head.may_follow_chain(), expected, "{url_checkpoint}{fragment}");
    }
}
