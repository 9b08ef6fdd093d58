//! Following group keys across rotations.

use dervanta_client::{ClientError, SendOutcome, VerificationError};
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
    let chain = create_chain(5000);
    close_draw(&chain, 2);
    (0..70).for_each(|_| chain.lock().rotate_groups(GROUP_COUNT.into()));
    let client = connect_client(&chain, &[Honest]).await;
    assert_eq!(client.get_state().await.unwrap().height, Height(72));
    assert_eq!(client.get_verifier().get_signature_check_count(), 70);
    let proof = client.export_draw(DrawId(0), &|_| ()).await.unwrap();
    proof.verify_winners(client.get_chain_id(), None, &|_| ()).unwrap();
}
