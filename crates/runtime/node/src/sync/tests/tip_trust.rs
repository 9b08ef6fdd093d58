//! Whether a node votes and serves state: with an expired tip, and with a checkpoint at a pruned height.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use dervanta_api::{KeySource, StatusSource};
use dervanta_chain::{ChainState, VerifiedSnapshot};
use dervanta_crypto::Hash;
use dervanta_index::ChainSource;
use dervanta_storage::HeightLog;
use dervanta_sync::{CheckpointError, CheckpointSource, FinalityVerifier, PinnedBlock};
use dervanta_transfer::{BlockPiece, BlockRequest};
use dervanta_types::api::CheckpointResponse;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use super::checkpoints::{DOWNLOAD_TIMEOUT, serve_checkpoint, wait_for_verdict};
use super::trust::{Fixture, YEAR_MS};
use crate::checkpoint_option::CheckpointFile;
use crate::keys::{KeyDirectory, SigningHistory};
use crate::sync::block_cache::BlockCache;
use crate::sync::checkpoint_sources::{CheckpointConfig, CheckpointSources};
use crate::sync::{PAUSE_REPORT_FRAGMENT, confirm_checkpoint, restore_tip_trust};

const OTHER_CHAIN_ID: ChainId = ChainId([7; 32]);

fn start_sources(
    fixture: &Fixture,
    config: CheckpointConfig,
) -> Result<CheckpointSources, CheckpointError> {
    let mut sources = fixture.create_configured_sources(config, Arc::default());
    sources
        .check_start(ValidatorId(0))
        .map_err(|error| error.downcast::<CheckpointError>().unwrap())?;
    Ok(sources)
}

fn poll_until(sources: &mut CheckpointSources, is_done: impl Fn(&CheckpointSources) -> bool) {
    let deadline = Instant::now() + DOWNLOAD_TIMEOUT;
    while !is_done(sources) {
        assert!(Instant::now() < deadline, "no result within {DOWNLOAD_TIMEOUT:?}");
        sources.poll_checkpoints().unwrap();
        thread::sleep(Duration::from_millis(5));
    }
}

fn configure_checkpoint(checkpoint: Checkpoint) -> CheckpointConfig {
    CheckpointConfig { checkpoint: Some(checkpoint), ..CheckpointConfig::default() }
}

fn configure_pin(pinned_block: PinnedBlock) -> CheckpointConfig {
    CheckpointConfig { pinned_block: Some(pinned_block), ..CheckpointConfig::default() }
}

/// Returns a node at height 1 with that height's checkpoint and pinned block.
fn create_node(genesis_age_ms: u64) -> (Fixture, Checkpoint, PinnedBlock) {
    let mut fixture = Fixture::new(genesis_age_ms);
    fixture.apply_block(fixture.genesis.header.timestamp_ms + 1);
    let state = fixture.chain.head.read_state();
    let block = PinnedBlock { height: state.tip.height, block_id: state.tip.block_id };
    (fixture, state.create_checkpoint(), block)
}

/// Leaves the data directory as a snapshot sync over height 1 does.
fn forget_first_height(fixture: &mut Fixture) {
    fixture.prune_tip();
    fs::remove_file(fixture.get_path("data/pruned-roots")).unwrap();
}

fn get_tip_block(state: &ChainState) -> PinnedBlock {
    PinnedBlock { height: state.tip.height, block_id: state.tip.block_id }
}

/// Performs the steps that precede the installation of a peer's snapshot, and returns it.
fn prepare_snapshot(fixture: &Fixture, sources: &mut CheckpointSources) -> VerifiedSnapshot {
    let snapshot = fixture.download_snapshot();
    sources.record_snapshot(get_tip_block(snapshot.get_state())).unwrap();
    snapshot
}

/// Installs a peer's snapshot, and returns whether the node then serves each of the blocks 1 and 2.
fn install_snapshot(fixture: &mut Fixture, sources: &mut CheckpointSources) -> [bool; 2] {
    let snapshot = prepare_snapshot(fixture, sources);
    assert!(fixture.chain.stored.may_install_snapshot(get_tip_block(snapshot.get_state())));
    assert!(fixture.writer.install_snapshot(snapshot).unwrap());
    sources.finish_snapshot(fixture.chain.head.get_height()).unwrap();
    sources.poll_checkpoints().unwrap();
    assert!(!fixture.chain.has_unverified_blocks());
    [1, 2].map(|height| fixture.chain.stored.load_final_block(Height(height)).is_some())
}

/// Returns a current checkpoint at a height that [`Fixture::download_snapshot`] skips.
fn create_skipped_checkpoint(fixture: &Fixture) -> Checkpoint {
    Checkpoint { height: Height(3), timestamp_ms: u64::MAX, ..fixture.create_current_checkpoint() }
}

fn create_key_directory(fixture: &Fixture) -> KeyDirectory {
    KeyDirectory::create_from_seed(&fixture.get_path("keys"), &[9; 32], SigningHistory::Unused)
        .unwrap()
}

#[test]
fn compares_checkpoints_and_pinned_blocks_with_pruned_heights() {
    let (mut fixture, checkpoint, block) = create_node(0);
    fixture.prune_tip();
    let false_checkpoint = Checkpoint { history_hash: Some(Hash::ZERO), ..checkpoint };
    assert_eq!(
        start_sources(&fixture, configure_checkpoint(false_checkpoint)).err(),
        Some(CheckpointError::HistoryMismatch {
            height: Height(1),
            origin: CheckpointSource::Option
        })
    );
    let false_block = PinnedBlock { block_id: BlockId([1; 32]), ..block };
    let error = start_sources(&fixture, configure_pin(false_block)).err();
    assert!(matches!(error, Some(CheckpointError::Contradicted { .. })), "{error:?}");
    for config in [configure_checkpoint(checkpoint), configure_pin(block)] {
        start_sources(&fixture, config).unwrap();
        assert!(fixture.chain.head.may_follow_chain());
    }
}

#[test]
fn refuses_to_start_with_a_checkpoint_that_nothing_can_verify() {
    let (mut fixture, checkpoint, block) = create_node(0);
    forget_first_height(&mut fixture);
    for config in [configure_checkpoint(checkpoint), configure_pin(block)] {
        assert_eq!(
            start_sources(&fixture, config).err(),
            Some(CheckpointError::Incomparable {
                height: Height(1),
                origin: CheckpointSource::Option
            })
        );
    }
}

#[test]
fn verifies_an_unexpired_checkpoint_without_its_history_root_by_a_state_certificate() {
    for genesis_age_ms in [0, YEAR_MS] {
        let (mut fixture, checkpoint, _) = create_node(genesis_age_ms);
        forget_first_height(&mut fixture);
        for is_local_state in [false, true] {
            assert!(start_sources(&fixture, configure_checkpoint(checkpoint)).is_err());
            let mut statement = fixture.chain.head.read_state().get_statement();
            statement.block_id.0[0] ^= u8::from(!is_local_state);
            let signature = fixture.sign_statement(statement).signature;
            fixture.apply_signed_block(statement.timestamp_ms + 1, Some(signature));
        }
        let other_keys_checkpoint = Checkpoint { digest: Hash::ZERO, ..checkpoint };
        assert!(start_sources(&fixture, configure_checkpoint(other_keys_checkpoint)).is_err());
        let result = start_sources(&fixture, configure_checkpoint(checkpoint));
        assert_eq!(result.is_ok(), genesis_age_ms == 0);
        assert_eq!(fixture.chain.head.may_follow_chain(), genesis_age_ms == 0);
    }
}

#[test]
fn compares_its_chain_with_a_url_that_reported_a_pause_before_a_restart() {
    let (mut fixture, paused_checkpoint, _) = create_node(YEAR_MS);
    let configure_url = |checkpoint| CheckpointConfig {
        urls: vec![serve_checkpoint(checkpoint) + PAUSE_REPORT_FRAGMENT],
        ..CheckpointConfig::default()
    };
    let mut sources = start_sources(&fixture, configure_url(paused_checkpoint)).unwrap();
    poll_until(&mut sources, |_| fixture.chain.head.may_follow_chain());
    let true_checkpoint = fixture.create_current_checkpoint();
    fixture.apply_block(true_checkpoint.timestamp_ms + 1);

    let mut sources = start_sources(&fixture, configure_url(true_checkpoint)).unwrap();
    assert!(fixture.chain.head.may_follow_chain() && fixture.chain.head.read_checkpoint().is_ok());
    let result = wait_for_verdict(&mut sources);
    assert!(matches!(result, Err(CheckpointError::HistoryMismatch { .. })), "{result:?}");
}

#[test]
fn stays_out_of_consensus_until_a_url_verifies_a_higher_checkpoint() {
    let (mut fixture, checkpoint, block) = create_node(0);
    forget_first_height(&mut fixture);
    let urls = vec![serve_checkpoint(fixture.chain.head.read_state().create_checkpoint())];
    let (chain, checkpoint, pinned_block) = (&fixture.chain, Some(checkpoint), Some(block));
    let config = CheckpointConfig { checkpoint, pinned_block, urls };
    let mut sources = start_sources(&fixture, config).unwrap();
    assert!(
        !chain.head.may_follow_chain()
            && !chain.head.is_synced()
            && chain.head.read_checkpoint().is_err()
    );

    poll_until(&mut sources, |_| chain.head.may_follow_chain());
    assert!(chain.head.read_checkpoint().is_ok());
    start_sources(&fixture, CheckpointConfig { checkpoint, pinned_block, urls: Vec::new() })
        .unwrap();
}

#[test]
fn remembers_a_verified_checkpoint_and_pinned_block_after_their_height_is_gone() {
    let (mut fixture, checkpoint, block) = create_node(0);
    let list_configs = || [configure_checkpoint(checkpoint), configure_pin(block)];
    list_configs().into_iter().for_each(|config| _ = start_sources(&fixture, config).unwrap());
    forget_first_height(&mut fixture);
    for config in list_configs() {
        start_sources(&fixture, config).unwrap();
        assert!(fixture.chain.head.may_follow_chain());
    }
}

/// The node crashes between the installation and `finish_snapshot`.
#[test]
fn remembers_a_checkpoint_and_a_pinned_block_that_a_snapshot_skips() {
    let (mut fixture, _, block) = create_node(0);
    let checkpoint = Some(create_skipped_checkpoint(&fixture));
    let pinned_block = Some(PinnedBlock { height: Height(2), ..block });
    let create_config = || CheckpointConfig { checkpoint, pinned_block, urls: Vec::new() };
    let snapshot =
        prepare_snapshot(&fixture, &mut start_sources(&fixture, create_config()).unwrap());
    assert!(fixture.chain.head.read_checkpoint().is_err());
    fixture.writer.install_snapshot(snapshot).unwrap();
    for _ in 0..2 {
        start_sources(&fixture, create_config()).unwrap();
        assert!(fixture.chain.head.read_checkpoint().is_ok());
        forget_first_height(&mut fixture);
    }
}

/// After the crash, the old chain passes both heights in a run with other options.
#[test]
fn snapshot_that_was_never_installed_verifies_no_checkpoint_or_pinned_block() {
    let (mut fixture, _, block) = create_node(0);
    let checkpoint = create_skipped_checkpoint(&fixture);
    let block = PinnedBlock { height: Height(2), ..block };
    let list_configs = || [configure_checkpoint(checkpoint), configure_pin(block)];
    let config = CheckpointConfig { pinned_block: Some(block), ..configure_checkpoint(checkpoint) };
    prepare_snapshot(&fixture, &mut start_sources(&fixture, config).unwrap());
    (0..2).for_each(|_| fixture.apply_block(get_unix_time_ms() + 1));
    forget_first_height(&mut fixture);
    for config in list_configs() {
        let error = start_sources(&fixture, config).err();
        assert!(matches!(error, Some(CheckpointError::Incomparable { .. })), "{error:?}");
    }
}

#[test]
fn validator_extends_an_expired_tip_only_with_a_checkpoint_or_a_confirmation() {
    let (fixture, checkpoint, _) = create_node(YEAR_MS);
    start_sources(&fixture, configure_checkpoint(fixture.create_current_checkpoint())).unwrap();
    assert!(fixture.chain.head.may_follow_chain());
    let mut sources = start_sources(&fixture, CheckpointConfig::default()).unwrap();
    assert!(!fixture.chain.head.may_follow_chain());

    create_key_directory(&fixture);
    for (chain_id, expected) in [(OTHER_CHAIN_ID, false), (fixture.genesis.chain_id, true)] {
        confirm_checkpoint(
            &fixture.get_path("keys"),
            checkpoint,
            Some(chain_id),
            get_unix_time_ms(),
        )
        .unwrap();
        sources.poll_checkpoints().unwrap();
        assert_eq!(fixture.chain.head.may_follow_chain(), expected);
    }
}

#[test]
fn extends_an_expired_tip_only_if_its_url_has_stopped_there_too() {
    let (fixture, checkpoint, _) = create_node(YEAR_MS);
    let lower_checkpoint = Checkpoint::from_genesis(&fixture.genesis.header);
    for (url_checkpoint, expected) in [(lower_checkpoint, false), (checkpoint, true)] {
        let config = CheckpointConfig {
            urls: vec![serve_checkpoint(url_checkpoint) + PAUSE_REPORT_FRAGMENT],
            ..Default::default()
        };
        let mut sources = start_sources(&fixture, config).unwrap();
        assert!(!fixture.chain.head.may_follow_chain());
        poll_until(&mut sources, |sources| sources.urls.get_paused_height().is_some());
        assert_eq!(fixture.chain.head.may_follow_chain(), expected);
    }
}

#[test]
fn archive_distrusts_the_blocks_above_its_expired_tip_until_it_reaches_a_checkpoint() {
    let mut fixture = Fixture::with_options(YEAR_MS, true);
    let checkpoint = fixture.create_current_checkpoint();
    let is_unverified = |fixture: &Fixture, checkpoint| {
        start_sources(fixture, configure_checkpoint(checkpoint)).unwrap();
        fixture.chain.has_unverified_blocks()
    };
    assert!(!is_unverified(&fixture, checkpoint));
    for timestamp_ms in [fixture.genesis.header.timestamp_ms + 1, checkpoint.timestamp_ms] {
        fixture.apply_block(timestamp_ms);
        assert!(is_unverified(&fixture, checkpoint));
    }
    assert!(!is_unverified(&fixture, fixture.chain.head.read_state().create_checkpoint()));
}

#[test]
fn pruning_node_records_its_expired_tip_and_withholds_higher_heights_from_an_index() {
    let mut fixture = Fixture::new(YEAR_MS);
    let config = || configure_checkpoint(create_skipped_checkpoint(&fixture));
    let (first_config, second_config) = (config(), config());
    start_sources(&fixture, first_config).unwrap();
    assert_eq!(fs::read_to_string(fixture.get_path("data/expired-height")).unwrap(), "0");

    fixture.apply_block(fixture.genesis.header.timestamp_ms + 1);
    let mut sources = start_sources(&fixture, second_config).unwrap();
    install_snapshot(&mut fixture, &mut sources);
    assert!(ChainSource::has_withheld_height(&*fixture.chain, Height(1)..=Height(1)));
}

/// Returns a node that has executed block 2 on its expired tip, below a current checkpoint.
fn extend_expired_tip(is_archive: bool) -> (Fixture, CheckpointSources) {
    let mut fixture = Fixture::with_options(YEAR_MS, is_archive);
    fixture.create_sources(None).poll_checkpoints().unwrap();
    fixture.apply_block(fixture.genesis.header.timestamp_ms + 1);
    let checkpoint = fixture.create_current_checkpoint();
    let mut sources = start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
    assert!(!fixture.chain.has_unverified_blocks());
    fixture.apply_block(checkpoint.timestamp_ms);
    assert!(fixture.chain.has_unverified_blocks());
    sources.poll_checkpoints().unwrap();
    (fixture, sources)
}

/// Validators without a bond may have signed the block, which only the checkpoint's height reveals.
#[test]
fn withholds_a_block_above_an_expired_tip_until_a_current_checkpoint_verifies_it() {
    let (fixture, _) = extend_expired_tip(false);
    let check_withholding = |fixture: &Fixture, expected: bool| {
        let (chain, request) = (&fixture.chain, BlockRequest::Outline(Height(2)));
        let (piece, _) = BlockCache::default().answer_request(chain, Duration::ZERO, request);
        assert_eq!(matches!(piece, BlockPiece::Unavailable(_)), expected);
        assert_eq!(chain.has_unverified_blocks(), expected);
        assert_eq!(
            [1, 2].map(|height| chain.is_height_unverified(Height(height))),
            [false, expected]
        );
    };
    check_withholding(&fixture, true);
    let fixture = fixture.restart_node(|_| {});
    restore_tip_trust(&fixture.chain, &fixture.get_path("data")).unwrap();
    check_withholding(&fixture, true);

    // The block's timestamp is recent, and this start has no checkpoint.
    let sources = start_sources(&fixture, CheckpointConfig::default()).unwrap();
    check_withholding(&fixture, true);
    assert!(!fixture.chain.head.may_follow_chain() && !sources.trust_root.has_bonded_validators());

    let checkpoint = fixture.chain.head.read_state().create_checkpoint();
    start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
    check_withholding(&fixture, false);
    assert!(fixture.chain.head.may_follow_chain());
}

/// The URL's node has the same expired tip, but the chain may have advanced without both.
#[test]
fn expired_checkpoint_of_a_url_does_not_replace_a_confirmation() {
    let (fixture, checkpoint, _) = create_node(YEAR_MS);
    let config =
        CheckpointConfig { urls: vec![serve_checkpoint(checkpoint)], ..Default::default() };
    let mut sources = start_sources(&fixture, config).unwrap();
    poll_until(&mut sources, |sources| sources.urls.get_paused_height().is_some());
    assert!(!fixture.chain.head.may_follow_chain() && fixture.chain.head.read_checkpoint().is_ok());

    create_key_directory(&fixture);
    confirm_checkpoint(&fixture.get_path("keys"), checkpoint, None, get_unix_time_ms()).unwrap();
    sources.poll_checkpoints().unwrap();
    assert!(fixture.chain.head.may_follow_chain());
}

#[test]
fn takes_no_snapshot_that_would_keep_unverified_records_above_the_tip() {
    for is_archive in [true, false] {
        let (mut fixture, sources) = extend_expired_tip(is_archive);
        // The next block makes the writer store the results of block 2.
        fixture.apply_block(get_unix_time_ms() + 1);
        drop(sources);
        let fixture = fixture.restart_node(|directory| {
            HeightLog::open(directory.join("blocks")).unwrap().truncate_after(1).unwrap();
        });
        let config = configure_checkpoint(fixture.create_current_checkpoint());
        start_sources(&fixture, config).unwrap();
        assert_eq!(fixture.chain.head.get_height(), Height(1));
        for (height, expected) in [(2, false), (3, true)] {
            let block = PinnedBlock { height: Height(height), block_id: BlockId([1; 32]) };
            assert_eq!(fixture.chain.stored.may_install_snapshot(block), expected);
        }
        assert!(fixture.chain.has_unverified_blocks());
    }
}

/// The executor continues with the stored blocks before `finish_snapshot`.
#[test]
fn snapshot_verifies_no_stored_block_above_it() {
    let (mut fixture, mut sources) = extend_expired_tip(true);
    let snapshot = prepare_snapshot(&fixture, &mut sources);
    assert!(fixture.writer.install_snapshot(snapshot).unwrap());
    let (height, checkpoint) =
        (fixture.chain.head.get_height(), fixture.create_current_checkpoint());
    fixture.apply_block(get_unix_time_ms() + 1);
    sources.finish_snapshot(height).unwrap();
    assert!(fixture.chain.has_unverified_blocks());
    start_sources(
        &fixture,
        configure_checkpoint(Checkpoint { timestamp_ms: u64::MAX, ..checkpoint }),
    )
    .unwrap();
    assert_eq!(fixture.chain.stored.get_expired_height(), Some(height));
}

#[test]
fn distrusts_its_tip_after_a_crash_before_the_installation_of_a_snapshot() {
    let (fixture, _) = extend_expired_tip(true);
    let checkpoint = fixture.create_current_checkpoint();
    let mut sources = start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
    prepare_snapshot(&fixture, &mut sources);
    drop(sources);
    let fixture = fixture.restart_node(|_| {});
    start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
    assert!(fixture.chain.has_unverified_blocks());
}

#[test]
fn archive_takes_a_snapshot_above_an_unprovable_tip_and_distrusts_that_tip_if_it_is_lost() {
    let (mut fixture, _) = extend_expired_tip(true);
    let config = configure_checkpoint(create_skipped_checkpoint(&fixture));
    let mut sources = start_sources(&fixture, config).unwrap();
    assert_eq!(install_snapshot(&mut fixture, &mut sources), [true, false]);
    drop(sources);
    let fixture = fixture.restart_node(|path| fs::remove_dir_all(path.join("snapshots")).unwrap());
    restore_tip_trust(&fixture.chain, &fixture.get_path("data")).unwrap();
    assert_eq!(fixture.chain.head.get_height(), Height(2));
    assert_eq!(fixture.chain.stored.get_expired_height(), Some(Height(1)));
}

#[test]
fn keeps_no_pruned_root_of_an_unverified_block() {
    let (mut fixture, _) = extend_expired_tip(false);
    fixture.prune_tip();
    let has_root = |height| fixture.chain.stored.load_height_digests(Height(height)).is_some();
    assert_eq!([1, 2].map(has_root), [true, false]);
}

/// Returns an archive at height 1 as release d33159a leaves it, with `checkpoint-required` if
/// `has_marker`.
fn create_untracked_archive(is_expired: bool, has_marker: bool) -> Fixture {
    let mut fixture = Fixture::with_options(YEAR_MS, true);
    fixture.apply_block(match is_expired {
        true => fixture.genesis.header.timestamp_ms + 1,
        false => get_unix_time_ms(),
    });
    if has_marker {
        fs::write(fixture.get_path("data/checkpoint-required"), []).unwrap();
    }
    fixture
}

/// Block 1 extends an expired genesis, of which release d33159a left no reliable record.
#[test]
fn upgraded_archive_takes_a_snapshot_and_withholds_its_blocks_until_its_tip_is_pinned() {
    for (is_expired, has_marker) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = create_untracked_archive(is_expired, has_marker);
        let block_id = fixture.chain.head.read_state().tip.block_id;
        let checkpoint = create_skipped_checkpoint(&fixture);
        start_sources(&fixture, CheckpointConfig::default()).unwrap();
        start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
        let mut sources = start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
        assert!(fixture.chain.has_unverified_blocks());
        assert_eq!(install_snapshot(&mut fixture, &mut sources), [false, false]);

        for (block_id, expected) in [(BlockId([1; 32]), false), (block_id, true)] {
            let config = configure_pin(PinnedBlock { height: Height(1), block_id });
            assert_eq!(start_sources(&fixture, config).is_ok(), expected);
            assert_eq!(fixture.chain.stored.load_final_block(Height(1)).is_some(), expected);
        }
    }
}

#[test]
fn upgraded_archive_that_has_matched_a_checkpoint_serves_its_blocks_below_a_later_snapshot() {
    let mut fixture = create_untracked_archive(false, false);
    let checkpoint = fixture.chain.head.read_state().create_checkpoint();
    start_sources(&fixture, configure_checkpoint(checkpoint)).unwrap();
    let config = configure_checkpoint(create_skipped_checkpoint(&fixture));
    let mut sources = start_sources(&fixture, config).unwrap();
    assert!(!fixture.chain.has_unverified_blocks());
    assert_eq!(install_snapshot(&mut fixture, &mut sources), [true, false]);
}

#[test]
fn refuses_the_checkpoint_file_of_another_chain() {
    let (fixture, checkpoint, _) = create_node(0);
    let (path, own_chain_id) = (fixture.get_path("checkpoint.json"), fixture.genesis.chain_id);
    create_key_directory(&fixture).bind_chain(own_chain_id).unwrap();
    for (chain_id, is_valid) in [(OTHER_CHAIN_ID, false), (own_chain_id, true)] {
        let response = CheckpointResponse::new(chain_id, checkpoint);
        fs::write(&path, serde_json::to_vec(&response).unwrap()).unwrap();
        let file = CheckpointFile::read_file(&path).unwrap();
        assert_eq!(file.check_chain(own_chain_id).is_ok(), is_valid);
        let result = confirm_checkpoint(&fixture.get_path("keys"), checkpoint, Some(chain_id), 1);
        assert_eq!(result.is_ok(), is_valid);
        assert_eq!(fixture.get_path("keys/confirmed-checkpoint.json").exists(), is_valid);
    }
}

#[test]
#[should_panic(expected = "known issue: release d33159a recorded no expired tip")]
fn known_issue_upgraded_node_trusts_forged_blocks_without_a_checkpoint() {
    let (fixture, _) = extend_expired_tip(true);
    // Release d33159a wrote neither file.
    for path in ["data/expired-height", "data/expiry-tracked"] {
        fs::remove_file(fixture.get_path(path)).unwrap();
    }
    let fixture = fixture.restart_node(|_| {});
    restore_tip_trust(&fixture.chain, &fixture.get_path("data")).unwrap();
    start_sources(&fixture, CheckpointConfig::default()).unwrap();
    assert!(
        fixture.chain.has_unverified_blocks(),
        "known issue: release d33159a recorded no expired tip"
    );
}
