//! Draw proofs across group rotations, from genesis and from a checkpoint.

use std::time::Duration;

use dervanta_client::VerificationError as Error;
use dervanta_client::{Client, ClientConfig, DrawProof, DrawStage, VerifiedDraw};
use dervanta_types::api::MAX_PAGE_SIZE;
use dervanta_types::*;
use parking_lot::Mutex;

use crate::mock::Fault::*;
use crate::mock::*;

const DRAW: DrawId = DrawId(0);
/// The chain of [`create_rotated_chain`] settles its draw at this height.
const BEACON_HEIGHT: Height = Height(8);

/// Replaces one group at each of the heights 2 to 6 and 8 to 13. The draw closes at height 7, so
/// genesis, its beacon and the newest state have no group in common.
fn create_rotated_chain() -> SharedChain {
    let chain = create_chain(5000);
    (0..5).for_each(|_| chain.lock().rotate_groups(1));
    close_draw(&chain, 10);
    (0..6).for_each(|_| chain.lock().rotate_groups(1));
    chain
}

/// Returns the proof after a round trip through JSON.
async fn export_proof(config: ClientConfig) -> DrawProof {
    let client = Client::connect(config).await.unwrap();
    let proof = client.export_draw(DRAW, &|_| ()).await.unwrap();
    serde_json::from_str(&serde_json::to_string(&proof).unwrap()).unwrap()
}

fn verify_proof(proof: &DrawProof, checkpoint: Option<&Checkpoint>) -> Result<VerifiedDraw, Error> {
    proof.clone().verify_winners(proof.chain_id, checkpoint.cloned(), &|_| ())
}

async fn export_checkpoint(chain: &SharedChain) -> Checkpoint {
    connect_client(chain, &[Honest]).await.export_checkpoint().await.unwrap()
}

#[tokio::test]
async fn proof_gives_the_online_result_despite_faulty_nodes() {
    let chain = create_rotated_chain();
    let expected = connect_client(&chain, &[Honest]).await.verify_draw(DRAW).await.unwrap();
    let faults = [ForgedContent, ForgedKey, OmittedUpdate, TruncatedUpdates, WrongGroup, Honest];
    let proof = export_proof(create_config(&chain, &faults).await).await;
    assert_eq!((proof.key_updates.len(), &proof.checkpoint), (11, &None));
    assert_eq!(verify_proof(&proof, None), Ok(expected));
}

#[tokio::test]
async fn proves_draw_before_settlement_and_reports_progress() {
    let chain = create_chain(5000);
    close_draw(&chain, MAX_PAGE_SIZE as u32 + 1);
    chain.lock().produce_beacon();
    let reports = Mutex::new(Vec::new());
    let client = connect_client(&chain, &[Honest]).await;
    let proof = client.export_draw(DRAW, &|report| reports.lock().push(report)).await.unwrap();
    let result = verify_proof(&proof, None).unwrap();
    assert_eq!(result.draw.status, DrawStatus::Closed { closing_height: Height(2) });

    let reports: Vec<_> =
        reports.lock().iter().map(|report| (report.stage, report.completed_count)).collect();
    let expected_reports = [DrawStage::FetchingPurchases, DrawStage::VerifyingPurchases]
        .map(|stage| [(stage, MAX_PAGE_SIZE), (stage, MAX_PAGE_SIZE + 1)]);
    assert_eq!(reports, expected_reports.concat());
}

#[tokio::test]
async fn verifies_proof_whose_keys_have_expired_by_the_clock() {
    let chain = create_chain(5000);
    chain.lock().clock_lag = Duration::from_hours(24 * 365);
    chain.lock().rotate_groups(1);
    close_draw(&chain, 10);
    chain.lock().rotate_groups(1);
    chain.lock().clock_lag = Duration::ZERO;
    chain.lock().produce_block(&[]);
    // Only a client with a recent checkpoint can still read this chain.
    let mut history = KeyHistory::from_genesis(&chain.lock().genesis);
    chain.lock().updates.iter().for_each(|update| history.apply_update(update, 0).unwrap());
    let state = chain.lock().get_state();
    history.record_statement(&state.certificate.statement, state.summary.group_keys_hash);
    let checkpoint = Some(history.get_checkpoint().clone());

    let config = ClientConfig { checkpoint, ..create_config(&chain, &[Honest]).await };
    let proof = export_proof(config).await;
    assert_eq!(proof.checkpoint, None);
    assert_eq!(verify_proof(&proof, None).unwrap().winners, proof.winners);
}

/// Each of these signatures is valid, and only its group or its height is wrong.
#[tokio::test]
async fn rejects_genuine_signatures_of_other_groups_and_heights() {
    let chain = create_rotated_chain();
    let proof = export_proof(create_config(&chain, &[Honest]).await).await;
    let chain = chain.lock();
    let expected = proof.beacon.group_id;
    for actual in (0..15).map(GroupId).filter(|group_id| *group_id != expected) {
        let beacon = chain.sign_beacon(BEACON_HEIGHT, Some(actual));
        let result = verify_proof(&DrawProof { beacon, ..proof.clone() }, None);
        assert_eq!(result, Err(Error::WrongGroup { expected, actual }));
    }
    let beacon = chain.sign_beacon(BEACON_HEIGHT.get_next(), None);
    let expected_error = Error::HeightMismatch { expected: BEACON_HEIGHT, actual: beacon.height };
    assert_eq!(verify_proof(&DrawProof { beacon, ..proof.clone() }, None), Err(expected_error));

    let (group_id, height) = (GroupId(0), chain.get_height());
    let state = chain.sign_state(proof.state, group_id);
    let expected_error = TrustError::UntrustedGroup { group_id, height }.into();
    assert_eq!(verify_proof(&DrawProof { state, ..proof }, None), Err(expected_error));
}

#[tokio::test]
async fn rejects_proof_without_any_one_key_update_or_with_too_many() {
    let proof = export_proof(create_config(&create_rotated_chain(), &[Honest]).await).await;
    for index in 0..proof.key_updates.len() {
        let mut proof = proof.clone();
        proof.key_updates.remove(index);
        assert!(matches!(verify_proof(&proof, None), Err(Error::Trust(_))), "update {index}");
    }
    let key_updates = vec![proof.key_updates[0].clone(); 1 << 15];
    let result = verify_proof(&DrawProof { key_updates, ..proof }, None);
    assert!(matches!(result, Err(Error::TooManyKeys { .. })), "{result:?}");
}

#[tokio::test]
async fn starts_at_checkpoint_when_the_log_is_pruned() {
    let chain = create_chain(5000);
    (0..5).for_each(|_| chain.lock().rotate_groups(1));
    let earlier_checkpoint = export_checkpoint(&chain).await;
    close_draw(&chain, 10);
    (0..5).for_each(|_| chain.lock().rotate_groups(1));
    let later_checkpoint = export_checkpoint(&chain).await;
    chain.lock().rotate_groups(1);
    chain.lock().pruned_height = Height(4);

    let checkpoints = [earlier_checkpoint, later_checkpoint];
    for checkpoint in &checkpoints {
        let config = create_config(&chain, &[Honest]).await;
        let mut proof =
            export_proof(ClientConfig { checkpoint: Some(checkpoint.clone()), ..config }).await;
        assert_eq!(proof.checkpoint.as_ref(), Some(checkpoint));
        assert_eq!(verify_proof(&proof, None), Err(Error::UntrustedCheckpoint(checkpoint.height)));
        for trusted_checkpoint in &checkpoints {
            let result = verify_proof(&proof, Some(trusted_checkpoint));
            assert_eq!(result.unwrap().winners, proof.winners);
        }
        let change = &mut proof.key_updates[0].changes[0];
        change.removed[0].public_key = change.added[0].public_key;
        for trusted_checkpoint in &checkpoints {
            let result = verify_proof(&proof, Some(trusted_checkpoint));
            assert!(matches!(result, Err(Error::Trust(_))), "{result:?}");
        }
    }
}
