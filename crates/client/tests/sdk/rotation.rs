//! Following group keys across rotations.

use std::time::Duration;

use dervanta_client::{Client, ClientConfig, ClientError, SendOutcome, VerificationError};
use dervanta_types::*;

use crate::mock::Fault::*;
use crate::mock::*;

const EVIDENCE_PERIOD: Duration = Duration::from_secs(5 * 120_960);

/// Returns a chain that has replaced one group at each of the heights 2 to 13.
fn create_rotated_chain() -> SharedChain {
    let chain = create_chain(5000);
    (0..12).for_each(|_| chain.lock().rotate_groups(1));
    chain
}

#[track_caller]
fn extract_trust_error<T>(result: Result<T, ClientError>) -> TrustError {
    let error = result.err().expect("the operation must fail");
    match error.get_verification_error() {
        Some(VerificationError::Trust(error)) => error.clone(),
        _ => panic!("expected a TrustError, found {error}"),
    }
}

async fn connect_with_checkpoint(
    chain: &SharedChain,
    checkpoint: Checkpoint,
) -> Result<Client, ClientError> {
    let config = create_config(chain, &[Honest]).await;
    Client::connect(ClientConfig { checkpoint: Some(checkpoint), ..config }).await
}

#[tokio::test]
async fn verifies_states_and_every_beacon_after_all_genesis_groups_retired() {
    let chain = create_rotated_chain();
    let client = connect_client(&chain, &[Honest]).await;
    assert_eq!(client.get_account(AccountId(1)).await.unwrap().height, Height(13));
    let beacons = chain.lock().beacons.clone();
    for beacon in beacons {
        assert_eq!(*client.get_beacon(beacon.height).await.unwrap(), beacon);
        let new_client = connect_client(&chain, &[Honest]).await;
        assert_eq!(*new_client.get_beacon(beacon.height).await.unwrap(), beacon);
    }
}

#[tokio::test]
async fn verifies_receipt_when_all_groups_change_while_it_is_pending() {
    let chain = start_chain(100);
    let client = connect_client(&chain, &[Honest]).await;
    client.get_state().await.unwrap();
    chain.lock().rotate_groups(GROUP_COUNT.into());
    let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(1) };
    let execution = client.execute_operation(&create_signer(1), operation).await.unwrap();
    assert!(matches!(execution.outcome, SendOutcome::Final { .. }), "{execution:?}");
}

#[tokio::test]
async fn rejects_forged_and_truncated_updates() {
    let chain = create_rotated_chain();
    for (fault, expected_error) in [
        (ForgedKey, TrustError::GroupKeysMismatch(Height(2))),
        (ForgedKeyAndState, TrustError::InvalidCertificate(Height(2))),
        (OmittedUpdate, TrustError::DisconnectedChange(Height(3))),
        (TruncatedUpdates, TrustError::GroupKeysMismatch(Height(13))),
    ] {
        let client = connect_client(&chain, &[fault]).await;
        assert_eq!(extract_trust_error(client.get_state().await), expected_error, "{fault:?}");
        assert_eq!(client.get_verifier().get_trusted_height(), Height(0), "{fault:?}");
    }
    let faults = [ForgedKey, ForgedKeyAndState, OmittedUpdate, TruncatedUpdates, Honest];
    assert_eq!(connect_client(&chain, &faults).await.get_state().await.unwrap().height, Height(13));
}

/// Group 0 retires at height 2, and group 4 is active after it.
#[tokio::test]
async fn accepts_a_key_only_while_its_group_is_active() {
    let chain = create_rotated_chain();
    let client = connect_client(&chain, &[Honest]).await;
    client.get_state().await.unwrap();
    let chain = chain.lock();
    for (group_index, height, is_valid) in
        [(0, 2, true), (0, 3, false), (0, 13, false), (4, 2, false), (4, 3, true)]
    {
        let (group_id, height) = (GroupId(group_index), Height(height));
        let state = chain.sign_state(chain.states[height.to_index() - 1], group_id);
        let expected_error = TrustError::UntrustedGroup { group_id, height }.into();
        let error = client.get_verifier().verify_state(&state).err();
        assert_eq!(error, (!is_valid).then_some(expected_error));
    }
    let beacon = chain.sign_beacon(Height(13), Some(GroupId(0)));
    let result = client.get_verifier().verify_beacon(Height(13), &beacon);
    assert!(matches!(result, Err(VerificationError::WrongGroup { .. })), "{result:?}");
}

#[test]
fn accepts_several_changes_in_one_update_only_from_a_group_that_outlasts_them() {
    let chain = create_rotated_chain();
    let chain = chain.lock();
    let changes: Vec<_> =
        chain.updates[..3].iter().flat_map(|update| update.changes.clone()).collect();
    for (group_index, is_valid) in [(1, false), (2, true), (3, true), (4, false)] {
        let state = chain.sign_state(chain.updates[2].state, GroupId(group_index));
        let mut history = KeyHistory::from_genesis(&chain.genesis);
        let result = history.apply_update(&KeyUpdate { state, changes: changes.clone() }, 0);
        assert_eq!(result.is_ok(), is_valid, "group {group_index}: {result:?}");
        let expected_keys = chain.get_keys(Height(if is_valid { 4 } else { 0 }));
        assert_eq!(history.get_checkpoint().group_keys, expected_keys);
    }
}

#[tokio::test]
async fn requires_checkpoint_when_the_log_is_pruned() {
    let chain = create_rotated_chain();
    let checkpoint = connect_client(&chain, &[Honest]).await.export_checkpoint().await.unwrap();
    chain.lock().rotate_groups(2);
    chain.lock().pruned_height = Height(6);
    let client = connect_client(&chain, &[Honest]).await;
    let error = extract_trust_error(client.get_state().await);
    assert_eq!(error, TrustError::Expired(Height(0)));
    assert!(error.to_string().contains("checkpoint"), "{error}");

    let checkpoint = serde_json::from_str(&serde_json::to_string(&checkpoint).unwrap()).unwrap();
    let client = connect_with_checkpoint(&chain, checkpoint).await.unwrap();
    assert_eq!(client.get_state().await.unwrap().height, Height(14));
    // The hash chain reaches back from the checkpoint as far as the nodes retain it.
    assert_eq!(*client.get_beacon(Height(8)).await.unwrap(), chain.lock().beacons[7]);
    let error = extract_trust_error(client.get_beacon(Height(7)).await);
    assert_eq!(error, TrustError::UnknownKeys(Height(5)));
}

#[tokio::test]
async fn rejects_forged_changes_below_a_checkpoint() {
    let chain = create_rotated_chain();
    let checkpoint = connect_client(&chain, &[Honest]).await.export_checkpoint().await.ok();
    let config = ClientConfig { checkpoint, ..create_config(&chain, &[ForgedKey]).await };
    let result = Client::connect(config).await.unwrap().get_beacon(Height(8)).await;
    assert_eq!(extract_trust_error(result), TrustError::DisconnectedChange(Height(13)));
}

#[tokio::test]
async fn rejects_stale_or_foreign_checkpoint() {
    let chain = create_rotated_chain();
    let checkpoint = connect_client(&chain, &[Honest]).await.export_checkpoint().await.unwrap();
    let timestamp_ms = checkpoint.timestamp_ms - EVIDENCE_PERIOD.as_millis() as u64 - 1;
    let result = connect_with_checkpoint(&chain, Checkpoint { timestamp_ms, ..checkpoint.clone() });
    assert_eq!(extract_trust_error(result.await), TrustError::Expired(Height(13)));
    let foreign_checkpoint = Checkpoint { chain_id: ChainId([7; 32]), ..checkpoint };
    let result = connect_with_checkpoint(&chain, foreign_checkpoint).await;
    assert_eq!(extract_trust_error(result), TrustError::InvalidCheckpoint("chain_id"));
}

/// Every other test starts from a genesis whose timestamp is 0.
#[tokio::test]
async fn dates_genesis_by_its_first_update() {
    let chain = create_chain(5000);
    chain.lock().clock_lag = EVIDENCE_PERIOD + Duration::from_secs(1);
    chain.lock().rotate_groups(1);
    chain.lock().clock_lag = Duration::ZERO;
    chain.lock().rotate_groups(1);
    let client = connect_client(&chain, &[Honest]).await;
    assert_eq!(extract_trust_error(client.get_state().await), TrustError::Expired(Height(2)));
}
