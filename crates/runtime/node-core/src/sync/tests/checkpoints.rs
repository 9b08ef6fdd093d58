//! The checkpoints with which a node starts, and the requests to its URLs.

use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_log_capture::capture_events;
use dervanta_types::{Checkpoint, Height};

use super::trust::{Fixture, YEAR_MS};
use crate::sync::PAUSE_REPORT_FRAGMENT;
use crate::sync::checkpoint_sources::{CheckpointConfig, CheckpointSources};

/// The test answers in place of the URL, which is never requested.
pub fn configure_url(fragment: &str) -> CheckpointConfig {
    CheckpointConfig { urls: vec![format!("http://url.invalid{fragment}")], ..Default::default() }
}

/// Requires that a request is due, and answers it with `checkpoint`.
pub fn answer_request(
    sources: &mut CheckpointSources,
    checkpoint: Checkpoint,
) -> anyhow::Result<()> {
    sources.urls.skip_backoff();
    assert!(sources.urls.start_due_request(Duration::ZERO));
    sources.handle_download(Ok(checkpoint))?;
    sources.poll_checkpoints()
}

#[test]
fn only_a_node_with_blocks_starts_without_a_current_checkpoint() {
    let mut fixture = Fixture::new(YEAR_MS);
    let can_start =
        |fixture: &Fixture, checkpoint| fixture.create_sources(checkpoint).check_start().is_ok();
    let expired_checkpoint = Checkpoint::from_genesis(&fixture.genesis.header);
    assert!(!can_start(&fixture, None));
    assert!(!can_start(&fixture, Some(expired_checkpoint)));
    assert!(can_start(&fixture.create_peer(), Some(fixture.create_current_checkpoint())));
    fixture.apply_block(expired_checkpoint.timestamp_ms + 5000);
    assert!(can_start(&fixture, None));
    assert!(!fixture.chain.head.may_follow_chain());
    assert!(can_start(&Fixture::new(0), None));
}

#[test]
fn requests_its_urls_only_while_the_tip_and_every_checkpoint_have_expired() {
    for genesis_age_ms in [0, YEAR_MS] {
        let fixture = Fixture::new(genesis_age_ms);
        let mut sources = fixture.create_configured_sources(configure_url(""));
        sources.poll_checkpoints().unwrap();
        if genesis_age_ms > 0 {
            answer_request(&mut sources, Checkpoint::from_genesis(&fixture.genesis.header))
                .unwrap();
            answer_request(&mut sources, fixture.create_current_checkpoint()).unwrap();
        }
        assert!(!sources.urls.start_due_request(Duration::from_secs(3600)));
        assert_eq!(fixture.chain.head.may_follow_chain(), genesis_age_ms == 0);
    }
}

#[test]
fn detects_a_chain_that_contradicts_the_checkpoint() {
    let mut fixture = Fixture::new(YEAR_MS);
    fixture.apply_block(fixture.genesis.header.timestamp_ms + 5000);
    let checkpoint = fixture.chain.head.read_state().create_checkpoint();
    let false_checkpoint = Checkpoint { history_hash: Some(Hash::ZERO), ..checkpoint };
    let higher_checkpoint = Checkpoint { height: Height(500), ..checkpoint };
    for (checkpoint, is_valid) in [
        (checkpoint, true),
        (false_checkpoint, false),
        (higher_checkpoint, true),
        (Checkpoint { timestamp_ms: checkpoint.timestamp_ms - 1, ..higher_checkpoint }, false),
    ] {
        let mut sources = fixture.create_sources(Some(checkpoint));
        assert_eq!(sources.poll_checkpoints().is_ok(), is_valid);
    }
}

/// The genesis of a testnet has expired, and its nodes name each other as checkpoint URLs.
#[test]
fn warns_of_an_expired_checkpoint_url_only_once_the_chain_has_advanced() {
    let mut fixture = Fixture::new(YEAR_MS);
    let genesis_checkpoint = Checkpoint::from_genesis(&fixture.genesis.header);
    let mut sources = fixture.create_configured_sources(configure_url(PAUSE_REPORT_FRAGMENT));
    let mut send_six_requests = || {
        sources.poll_checkpoints().unwrap();
        (0..6).for_each(|_| answer_request(&mut sources, genesis_checkpoint).unwrap());
    };
    assert_eq!(capture_events(&mut send_six_requests).first(), None);
    fixture.apply_block(fixture.create_current_checkpoint().timestamp_ms);
    assert_eq!(capture_events(send_six_requests)[0]["event"], "checkpoint_url_failed");
}
