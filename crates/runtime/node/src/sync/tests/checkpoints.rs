//! A node whose old tip is extended by validators with unlocked bonds.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use dervanta_block_fixture::create_block;
use dervanta_crypto::Hash;
use dervanta_sync::{CheckpointError, CheckpointSource, FinalityVerifier, RequiredCheckpoints};
use dervanta_types::{Checkpoint, Header, Height, ValidatorId};

use super::trust::{Fixture, YEAR_MS, is_accepted};
use crate::logging::capture::capture_events;
use crate::sync::PAUSE_REPORT_FRAGMENT;
use crate::sync::checkpoint_sources::CheckpointSources;

pub const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts an HTTP server that answers every request with `checkpoint`, and returns its URL.
pub fn serve_checkpoint(checkpoint: Checkpoint) -> String {
    serve_and_count_requests(checkpoint, Arc::default())
}

fn serve_and_count_requests(checkpoint: Checkpoint, request_count: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
            request_count.fetch_add(1, Ordering::Relaxed);
            write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{checkpoint}").unwrap();
        }
    });
    url
}

/// Polls until `sources` trusts the tip, or returns its error.
pub fn wait_for_verdict(sources: &mut CheckpointSources) -> Result<(), CheckpointError> {
    let deadline = Instant::now() + DOWNLOAD_TIMEOUT;
    while !sources.trust_root.has_bonded_validators() {
        assert!(Instant::now() < deadline, "no verdict within {DOWNLOAD_TIMEOUT:?}");
        sources.poll_checkpoints().map_err(|error| error.downcast::<CheckpointError>().unwrap())?;
        thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}

#[test]
fn only_a_validator_of_a_stored_tip_starts_without_a_current_checkpoint() {
    let mut fixture = Fixture::new(YEAR_MS);
    let (validator_id, observer_id) = (ValidatorId(0), ValidatorId(9));
    let can_start = |fixture: &Fixture, checkpoint| {
        [validator_id, observer_id]
            .map(|id| fixture.create_sources(checkpoint).check_start(id).is_ok())
    };
    let expired_checkpoint = Checkpoint::from_genesis(&fixture.genesis.header);
    assert_eq!(can_start(&fixture, None), [false, false]);
    assert_eq!(can_start(&fixture, Some(expired_checkpoint)), [false, false]);
    assert_eq!(can_start(&fixture, Some(fixture.create_current_checkpoint())), [true, true]);
    fixture.apply_block(expired_checkpoint.timestamp_ms + 5000);
    assert_eq!(can_start(&fixture, None), [true, false]);
    assert_eq!(can_start(&Fixture::new(0), None), [true, true]);
}

#[test]
fn forged_recent_block_below_the_checkpoint_anchors_no_snapshot() {
    let mut fixture = Fixture::new(YEAR_MS);
    let checkpoint = fixture.create_current_checkpoint();
    let mut sources = fixture.create_sources(Some(checkpoint));
    fixture.apply_block(checkpoint.timestamp_ms);
    sources.poll_checkpoints().unwrap();
    assert!(!is_accepted(&mut sources, fixture.sign_offers(Height(7))));
}

#[test]
fn checkpoint_url_exposes_a_forged_recent_block_also_after_a_restart() {
    let mut fixture = Fixture::new(YEAR_MS);
    let checkpoint = fixture.create_current_checkpoint();
    let urls = vec![serve_checkpoint(checkpoint)];
    let mut sources = fixture.create_sources_with(None, urls.clone(), Arc::default());
    sources.poll_checkpoints().unwrap();
    fixture.apply_block(checkpoint.timestamp_ms + 1);
    for _ in 0..2 {
        assert!(!is_accepted(&mut sources, fixture.sign_offers(Height(7))));
        assert_eq!(
            wait_for_verdict(&mut sources),
            Err(CheckpointError::HistoryMismatch {
                height: Height(1),
                origin: CheckpointSource::Url
            })
        );
        sources = fixture.create_sources_with(None, urls.clone(), Arc::default());
    }
}

#[test]
fn needs_no_checkpoint_url_once_the_chain_has_reached_its_checkpoint() {
    let mut fixture = Fixture::new(YEAR_MS);
    let expired_url = serve_checkpoint(Checkpoint::from_genesis(&fixture.genesis.header));
    let mut sources = fixture.create_sources_with(None, vec![expired_url.clone()], Arc::default());
    sources.poll_checkpoints().unwrap();
    fixture.apply_block(fixture.create_current_checkpoint().timestamp_ms);
    assert!(!sources.trust_root.has_bonded_validators());

    let current_url = serve_checkpoint(fixture.chain.head.read_state().create_checkpoint());
    let restart_node = |url| fixture.create_sources_with(None, vec![url], Arc::default());
    assert_eq!(wait_for_verdict(&mut restart_node(current_url)), Ok(()));
    assert!(is_accepted(&mut restart_node(expired_url), fixture.sign_offers(Height(7))));
}

#[test]
fn detects_a_chain_that_contradicts_the_checkpoint() {
    let mut fixture = Fixture::new(YEAR_MS);
    fixture.apply_block(fixture.genesis.header.timestamp_ms + 5000);
    let checkpoint = fixture.chain.head.read_state().create_checkpoint();
    let false_checkpoint = Checkpoint { history_hash: Some(Hash::ZERO), ..checkpoint };
    for (checkpoint, is_valid) in [(checkpoint, true), (false_checkpoint, false)] {
        let mut sources = fixture.create_sources(Some(checkpoint));
        assert_eq!(sources.poll_checkpoints().is_ok(), is_valid);
    }

    let required_checkpoints = RequiredCheckpoints::default();
    required_checkpoints.insert_checkpoint(
        Checkpoint { height: Height(500), ..checkpoint },
        CheckpointSource::Option,
    );
    for (height, delay_ms, is_valid) in [(1, 1, false), (500, 0, true), (501, 1, true)] {
        let timestamp_ms = checkpoint.timestamp_ms + delay_ms;
        let header = Header {
            version: 3,
            timestamp_ms,
            ..(*create_block(Height(height)).block.header).clone()
        };
        assert_eq!(required_checkpoints.check_header(&header).is_ok(), is_valid, "height {height}");
    }
}

/// The genesis of a testnet has expired, and its nodes name each other as checkpoint URLs.
#[test]
fn warns_of_an_expired_checkpoint_url_only_once_the_chain_has_advanced() {
    let mut fixture = Fixture::new(YEAR_MS);
    let request_count = Arc::new(AtomicUsize::new(0));
    let genesis_checkpoint = Checkpoint::from_genesis(&fixture.genesis.header);
    let url =
        serve_and_count_requests(genesis_checkpoint, request_count.clone()) + PAUSE_REPORT_FRAGMENT;
    let mut sources = fixture.create_sources_with(None, vec![url], Arc::default());
    let mut send_six_requests = || {
        let deadline = Instant::now() + DOWNLOAD_TIMEOUT;
        request_count.store(0, Ordering::Relaxed);
        while request_count.load(Ordering::Relaxed) < 6 {
            assert!(Instant::now() < deadline, "too few requests within {DOWNLOAD_TIMEOUT:?}");
            sources.urls.skip_backoff();
            sources.poll_checkpoints().unwrap();
            thread::sleep(Duration::from_millis(5));
        }
    };
    assert_eq!(capture_events(&mut send_six_requests).first(), None);
    fixture.apply_block(fixture.create_current_checkpoint().timestamp_ms);
    assert_eq!(capture_events(send_six_requests)[0]["event"], "checkpoint_url_failed");
}
