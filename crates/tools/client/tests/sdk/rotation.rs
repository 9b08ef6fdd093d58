//! Following group keys across rotations.

use std::sync::Arc;

use dervanta_client::{
    Client, ClientConfig, ClientError, Observer, SendOutcome, VerificationError,
};
use dervanta_types::*;

use crate::mock::Fault::*;
use crate::mock::*;

/// Returns a chain that has replaced one group at each of the heights 2 to 13.
fn create_rotated_chain() -> SharedChain {
    let chain = create_chain(5000);
    (0..12).for_each(|_| chain.lock().rotate_groups(1));
    chain
}

#[track_caller]
pub fn extract_trust_error<T>(result: Result<T, ClientError>) -> TrustError {
    let error = result.err().expect("the operation must fail");
    match error.get_verification_error() {
        Some(VerificationError::Trust(error)) => error.clone(),
        _ => panic!("expected a TrustError, found {error}"),
    }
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
async fn rejects_forged_and_truncated_key_paths() {
    use TrustError::*;
    let chain = create_rotated_chain();
    let faults = [ForgedKey, ForgedKeyAndState, OmittedStep, TruncatedPath, Honest];
    for &fault in &faults[..4] {
        let client = connect_client(&chain, &[fault]).await;
        match (fault, extract_trust_error(client.get_state().await)) {
            (ForgedKey, GroupKeysMismatch(_))
            | (ForgedKeyAndState, InvalidCertificate(_))
            | (OmittedStep | TruncatedPath, UntrustedGroup { .. }) => {}
            other => panic!("unexpected fault and error {other:?}"),
        }
        assert_eq!(client.get_verifier().get_trusted_height(), Height(0), "{fault:?}");
    }
    assert_eq!(connect_client(&chain, &faults).await.get_state().await.unwrap().height, Height(13));
}

/// Group 0 retires at height 2.
#[tokio::test]
async fn refuses_new_states_from_a_group_that_is_known_to_have_retired() {
    let chain = create_rotated_chain();
    let client = connect_client(&chain, &[Honest]).await;
    client.get_state().await.unwrap();
    let (chain, group_id) = (chain.lock(), GroupId(0));
    let verify_state = |index: usize| {
        client.get_verifier().verify_state(&chain.sign_state(chain.states[index], group_id)).err()
    };
    assert_eq!(verify_state(1), None);
    assert_eq!(
        verify_state(12),
        Some(TrustError::UntrustedGroup { group_id, height: Height(13) }.into())
    );
}

/// Every rotation replaces all groups, so no step can be skipped.
#[tokio::test]
async fn continues_a_key_path_that_exceeds_one_response() {
    let parameters = Parameters { group_lifetime: 1, ..Default::default() };
    let chain =
        SharedChain::new(create_chain_from_genesis(parameters, clock::get_unix_time_ms()).into());
    chain.lock().produce_block(&[]);
    close_draw(&chain, 2);
    (0..70).for_each(|_| chain.lock().rotate_groups(GROUP_COUNT.into()));
    let client = connect_client(&chain, &[Honest]).await;
    assert_eq!(client.get_state().await.unwrap().height, Height(72));
    assert_eq!(client.get_verifier().get_signature_check_count(), 70);
    let proof = client.export_draw(DrawId(0), &|_| ()).await.unwrap();
    proof.verify_winners(client.get_chain_id(), None, &|_| ()).unwrap();
}

/// The steps are true, but each spans one height of a lifetime of 8,640.
#[tokio::test]
async fn limits_the_short_steps_that_one_node_can_serve() {
    let chain = create_chain(5000);
    (0..70).for_each(|_| chain.lock().rotate_groups(GROUP_COUNT.into()));
    let (sender, paths) = std::sync::mpsc::channel();
    let observer: Observer = Arc::new(move |exchange| _ = sender.send(exchange.path.clone()));
    let config =
        ClientConfig { observer: Some(observer), ..create_config(&chain, &[Honest]).await };
    Client::connect(config).await.unwrap().get_state().await.unwrap();
    assert_eq!(paths.try_iter().filter(|path| path.starts_with("/v1/state")).count(), 2);

    let chain = chain.lock();
    let (start, group_id) =
        (Checkpoint::from_genesis(&chain.genesis), chain.get_state().certificate.group_id);
    let mut path = chain.find_key_path(start.height, group_id).unwrap();
    let end_height = path.get_end_checkpoint(&chain.chain_id).unwrap().height;
    path.steps.extend(chain.find_key_path(end_height, group_id).unwrap().steps);
    let expected_error = TrustError::DisconnectedStep(end_height.get_next());
    assert_eq!(path.verify_response(&chain.chain_id, &start), Err(expected_error));
}
