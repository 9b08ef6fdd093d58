//! Roots of trust on a chain that is older than its evidence period.

use std::time::Duration;

use dervanta_client::{
    Client, ClientConfig, ClientError, VerificationError, Verifier, parse_checkpoint,
};
use dervanta_types::api::CheckpointResponse;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::mock::Fault::*;
use crate::mock::*;
use crate::rotation::extract_trust_error;

/// Returns a chain that settled draw 0 three evidence periods ago, and has since replaced its groups.
pub fn create_aged_chain() -> SharedChain {
    let chain = create_old_chain(3 * EVIDENCE_PERIOD);
    close_draw(&chain, 10);
    for period_count in [3, 2, 1, 0] {
        chain.lock().clock_lag = period_count * EVIDENCE_PERIOD;
        chain.lock().rotate_groups(GROUP_COUNT.into());
    }
    chain
}

/// Returns what the retired genesis groups of `chain` can sign: another draw 0, with current
/// timestamps and a greater height.
pub fn forge_chain(chain: &SharedChain) -> SharedChain {
    let genesis = chain.lock().genesis.clone();
    let forged_chain = SharedChain::new(
        create_chain_from_genesis(genesis.parameters, genesis.timestamp_ms).into(),
    );
    forged_chain.lock().produce_block(&[]);
    close_draw(&forged_chain, 7);
    (0..10).for_each(|_| forged_chain.lock().produce_block(&[]));
    assert_eq!(forged_chain.lock().chain_id, chain.lock().chain_id);
    forged_chain
}

pub async fn connect_with_checkpoint(
    chain: &SharedChain,
    checkpoint: Checkpoint,
) -> Result<Client, ClientError> {
    let config = create_config(chain, &[Honest]).await;
    Client::connect(ClientConfig { checkpoint: Some(checkpoint), ..config }).await
}

#[tokio::test]
async fn refuses_current_state_that_a_retired_genesis_group_forged() {
    let chain = create_aged_chain();
    let forged_chain = forge_chain(&chain);
    let result = Client::connect(create_config(&forged_chain, &[Honest]).await).await;
    let error = extract_trust_error(result);
    assert_eq!(error, TrustError::Expired(Height(0)));
    assert!(error.to_string().contains("supply a current checkpoint"), "{error}");
    let result =
        Verifier::new(chain.lock().genesis.clone()).verify_state(&forged_chain.lock().get_state());
    assert_eq!(result, Err(error.into()));

    let checkpoint = chain.lock().get_checkpoint();
    let client = connect_with_checkpoint(&forged_chain, checkpoint).await.unwrap();
    let expected_error = TrustError::CheckpointMismatch(checkpoint.height);
    assert_eq!(extract_trust_error(client.get_draw(DrawId(0)).await), expected_error);
    assert_eq!(extract_trust_error(client.get_beacon(Height(6)).await), expected_error);
}

/// The checkpoint's block retires the group that certifies it.
#[tokio::test]
async fn verifies_early_history_with_only_a_current_checkpoint() {
    let chain = create_aged_chain();
    let (checkpoint, beacons) = {
        let chain = chain.lock();
        (chain.get_checkpoint(), chain.beacons.clone())
    };
    chain.lock().pruned_height = checkpoint.height;
    let client = connect_with_checkpoint(&chain, checkpoint).await.unwrap();
    assert_eq!(client.verify_draw(DrawId(0)).await.unwrap().winners.len(), 3);
    for beacon in beacons {
        assert_eq!(*client.get_beacon(beacon.height).await.unwrap(), beacon);
    }
    let entry = client.get_history_entry(Height(3)).await.unwrap().value;
    assert_eq!(entry.retired_groups, [0, 1, 2, 3].map(GroupId));
    assert_eq!(entry.activated_keys, chain.lock().get_keys(Height(3)));
}

/// A group must not stay trusted by signing states with ever newer timestamps.
#[test]
fn ages_each_key_from_the_block_that_proved_it() {
    let chain = create_old_chain(EVIDENCE_PERIOD / 2);
    let mut chain = chain.lock();
    let expiry_ms = chain.genesis.timestamp_ms + chain.genesis.get_max_key_age_ms();
    let verifier = Verifier::new(chain.genesis.clone()).with_time(expiry_ms);
    chain.fixed_timestamp_ms = Some(expiry_ms + 1);
    chain.produce_block(&[]);
    verifier.verify_state(&chain.get_state()).unwrap();
    chain.produce_block(&[]);
    let result = verifier.verify_state(&chain.get_state());
    assert!(
        matches!(result, Err(VerificationError::Trust(TrustError::UntrustedGroup { .. }))),
        "{result:?}"
    );
}

/// The timestamp can fall again. Under version 4, bonds then unlock an evidence period after the
/// confirmed time.
#[test]
fn ages_keys_from_the_confirmed_time() {
    let chain = create_old_chain(EVIDENCE_PERIOD / 2);
    let mut chain = chain.lock();
    chain.version = 4;
    let confirmed_time_ms = chain.genesis.timestamp_ms + 10_000;
    let jump_ms = 2 * 86_400_000;
    (chain.fixed_timestamp_ms, chain.held_jump_ms) = (Some(confirmed_time_ms + jump_ms), jump_ms);
    chain.produce_block(&[]);
    let verifier = Verifier::new(chain.genesis.clone());
    verifier.verify_state(&chain.get_state()).unwrap();
    let expiry_ms = confirmed_time_ms + chain.genesis.get_max_key_age_ms();
    for (time_ms, expected) in [(expiry_ms, true), (expiry_ms + 1, false)] {
        let later_verifier = Verifier::new(chain.genesis.clone()).with_time(time_ms);
        assert_eq!(later_verifier.trust_checkpoint(verifier.get_checkpoint()).is_ok(), expected);
    }
}

#[test]
fn two_pauses_of_four_days_expire_no_checkpoint() {
    const PAUSE_MS: u64 = 4 * 86_400_000;
    let chain = create_chain(5000);
    let mut chain = chain.lock();
    let mut checkpoint = Checkpoint::from_genesis(&chain.genesis);
    for held_jump_ms in [PAUSE_MS, 2 * PAUSE_MS, 3 * PAUSE_MS] {
        let time_ms = chain.genesis.timestamp_ms + 10_000 + held_jump_ms;
        (chain.fixed_timestamp_ms, chain.held_jump_ms) = (Some(time_ms), held_jump_ms);
        chain.produce_block(&[]);
        let verifier = Verifier::new(chain.genesis.clone()).with_time(time_ms);
        verifier.trust_checkpoint(checkpoint).unwrap();
        let group_keys = chain.genesis.group_keys.clone();
        let start_keys = compute_list_root(&group_keys);
        let path = KeyPath { start_keys, steps: Vec::new(), group_keys };
        verifier.apply_key_path(&checkpoint, &path).unwrap();
        verifier.verify_state(&chain.get_state()).unwrap();
        checkpoint = verifier.get_checkpoint();
        let expiry_ms = time_ms + chain.genesis.get_max_key_age_ms();
        assert!(!checkpoint.is_expired(&chain.genesis, expiry_ms));
        assert!(checkpoint.is_expired(&chain.genesis, expiry_ms + 1));
    }
}

#[tokio::test]
async fn replaces_a_stored_checkpoint_from_a_corrected_clock_step() {
    let (chain, directory) = (create_chain(5000), tempfile::tempdir().unwrap());
    let step_ms = 12 * 86_400_000;
    let (chain_id, future_checkpoint) = {
        let mut chain = chain.lock();
        let time_ms = clock::get_unix_time_ms() + step_ms;
        (chain.fixed_timestamp_ms, chain.held_jump_ms) = (Some(time_ms), step_ms);
        chain.produce_block(&[]);
        let checkpoint = chain.get_checkpoint();
        (chain.fixed_timestamp_ms, chain.held_jump_ms) = (Some(time_ms - step_ms + 5000), 0);
        chain.produce_block(&[]);
        (chain.chain_id, checkpoint)
    };
    let path = directory.path().join(chain_id.to_string());
    std::fs::write(path, future_checkpoint.to_string()).unwrap();
    let checkpoint_directory = Some(directory.path().into());
    let config = ClientConfig { checkpoint_directory, ..create_config(&chain, &[Honest]).await };
    Client::connect(config).await.unwrap().get_state().await.unwrap();
    let stored_checkpoint =
        dervanta_client::CheckpointStore::new(directory.path(), &chain_id).load_checkpoint();
    assert_eq!(stored_checkpoint, Some(chain.lock().get_checkpoint()));
}

#[tokio::test]
async fn quotes_no_cached_state_whose_timestamp_may_have_fallen() {
    let chain = create_chain(1_000);
    let client = connect_client(&chain, &[Honest]).await;
    for jump_ms in [600_000, 0] {
        let expected_height = {
            let mut chain = chain.lock();
            chain.fixed_timestamp_ms = Some(get_unix_time_ms() + jump_ms);
            chain.held_jump_ms = jump_ms;
            chain.produce_block(&[]);
            chain.get_state().certificate.statement.height
        };
        if jump_ms > 0 {
            client.get_state().await.unwrap();
        }
        assert_eq!(client.get_quote().await.unwrap().height, expected_height);
    }
}

#[tokio::test]
async fn refuses_expired_redated_and_foreign_checkpoints() {
    let chain = create_old_chain(EVIDENCE_PERIOD);
    let checkpoint = chain.lock().get_checkpoint();
    let result = connect_with_checkpoint(&chain, checkpoint).await;
    assert_eq!(extract_trust_error(result), TrustError::Expired(Height(1)));

    let foreign_checkpoint = create_chain(4000).lock().get_checkpoint();
    for checkpoint in
        [Checkpoint { timestamp_ms: get_unix_time_ms(), ..checkpoint }, foreign_checkpoint]
    {
        let client = connect_with_checkpoint(&chain, checkpoint).await.unwrap();
        assert_eq!(
            extract_trust_error(client.get_state().await),
            TrustError::CheckpointMismatch(Height(1))
        );
    }
}

#[tokio::test]
async fn takes_a_checkpoint_from_a_trusted_url_and_then_renews_the_stored_one() {
    let (chain, directory) = (create_old_chain(2 * EVIDENCE_PERIOD), tempfile::tempdir().unwrap());
    let checkpoint_directory = Some(directory.path().join("checkpoints"));
    let config = ClientConfig {
        checkpoint_directory,
        allow_stale: true,
        ..create_config(&chain, &[Honest]).await
    };
    let mut checkpoint_urls =
        vec![start_node(&chain, Dead).await, format!("{}/v1/checkpoint", config.endpoints[0])];
    for clock_lag in [EVIDENCE_PERIOD / 2, EVIDENCE_PERIOD / 4, Duration::ZERO] {
        chain.lock().clock_lag = clock_lag;
        chain.lock().rotate_groups(GROUP_COUNT.into());
        let checkpoint_urls = std::mem::take(&mut checkpoint_urls);
        let client =
            Client::connect(ClientConfig { checkpoint_urls, ..config.clone() }).await.unwrap();
        let height = client.get_state().await.unwrap().height;
        // The next client can only start from the checkpoint that this one has stored.
        chain.lock().pruned_height = height;
    }
}

#[tokio::test]
async fn names_a_local_clock_that_is_ahead_or_far_behind() {
    let chain = create_chain(5000);
    let client = connect_client(&chain, &[Honest]).await;
    for (clock_offset_seconds, expected_text) in
        [(30, Some("local clock is ahead")), (-300, None), (-7200, Some("ms behind"))]
    {
        chain.lock().fixed_timestamp_ms =
            get_unix_time_ms().checked_add_signed(-1000 * clock_offset_seconds);
        chain.lock().produce_block(&[]);
        match (client.get_state().await, expected_text) {
            (Ok(_), None) => {}
            (Err(error), Some(text)) if error.to_string().contains(text) => {}
            (result, _) => panic!("clock offset of {clock_offset_seconds} s: {result:?}"),
        }
    }
}

#[test]
fn parses_text_json_and_the_file_of_version_1() {
    let chain = create_chain(5000);
    let chain = chain.lock();
    let checkpoint = chain.get_checkpoint();
    let json = serde_json::to_string(&CheckpointResponse::new(chain.chain_id, checkpoint)).unwrap();
    for text in [json, format!("\u{feff} {checkpoint}\r\n").to_uppercase()] {
        assert_eq!(parse_checkpoint(&text), Ok(checkpoint));
    }
    for text in ["", "{}", "1:2:3:4", &format!("{checkpoint}:")] {
        assert_eq!(parse_checkpoint(text), Err(ParseCheckpointError), "{text}");
    }

    let text = include_str!("../../../../../fixtures/version-1/checkpoint.json");
    let (checkpoint, object) =
        (parse_checkpoint(text).unwrap(), text.parse::<serde_json::Value>().unwrap());
    let keys: Vec<GroupKey> = serde_json::from_value(object["group_keys"].clone()).unwrap();
    let chain_id = object["chain_id"].as_str().unwrap().parse().unwrap();
    assert_eq!(checkpoint.check_keys(&chain_id, &compute_list_root(&keys)), Ok(()));
    assert_eq!(checkpoint.to_string().parse(), Ok(checkpoint));
}
