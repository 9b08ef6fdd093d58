//! Draw proofs across group rotations, from genesis and from a checkpoint.

use std::time::Duration;

use dervanta_client::VerificationError as Error;
use dervanta_client::{
    Client, ClientConfig, ClientError, DrawProof, DrawStage, PlayerProof, VerifiedDraw, WonPrize,
};
use dervanta_types::api::MAX_PAGE_SIZE;
use dervanta_types::*;
use parking_lot::Mutex;

use crate::checkpoints::{connect_with_checkpoint, create_aged_chain, forge_chain};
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

#[tokio::test]
async fn proof_gives_the_online_result_despite_faulty_nodes() {
    let chain = create_rotated_chain();
    let expected = connect_client(&chain, &[Honest]).await.verify_draw(DRAW).await.unwrap();
    let faults = [ForgedContent, ForgedKey, OmittedStep, TruncatedPath, WrongGroup, Honest];
    let proof = export_proof(create_config(&chain, &faults).await).await;
    assert_eq!(verify_proof(&proof, None), Ok(expected));
}

#[tokio::test]
async fn waits_for_settlement_and_reports_progress() {
    let chain = start_chain(1000);
    close_draw(&chain, MAX_PAGE_SIZE as u32 + 1);
    chain.lock().produce_beacon();
    let reports = Mutex::new(Vec::new());
    let client = connect_client(&chain, &[Honest]).await;
    let proof = client.export_draw(DRAW, &|report| reports.lock().push(report)).await.unwrap();
    let result = verify_proof(&proof, None).unwrap();
    assert!(matches!(result.draw.status, DrawStatus::Settled { .. }));

    let reports: Vec<_> =
        reports.lock().iter().map(|report| (report.stage, report.completed_count)).collect();
    let expected_reports = [DrawStage::FetchingPurchases, DrawStage::VerifyingPurchases]
        .map(|stage| [(stage, MAX_PAGE_SIZE), (stage, MAX_PAGE_SIZE + 1)]);
    assert_eq!(reports, expected_reports.concat());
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
    let mut proof = proof;
    let certification = proof.anchor.as_mut().unwrap().certification.as_mut().unwrap();
    certification.state = chain.sign_state(certification.state, group_id);
    assert_eq!(
        verify_proof(&proof, None),
        Err(TrustError::UntrustedGroup { group_id, height }.into())
    );
}

#[tokio::test]
async fn proof_of_a_retired_genesis_group_is_not_anchored_offline_and_refuted_online() {
    let chain = create_aged_chain();
    let forged_chain = forge_chain(&chain);
    let forger_checkpoint = forged_chain.lock().get_checkpoint();
    let forger = connect_with_checkpoint(&forged_chain, forger_checkpoint).await.unwrap();
    let mut proof = forger.export_draw(DRAW, &|_| ()).await.unwrap();
    let state = forged_chain.lock().get_state();
    let key_path =
        forged_chain.lock().find_key_path(Height(0), state.certificate.group_id).unwrap();
    proof.anchor.as_mut().unwrap().certification = Some(Certification { key_path, state });
    // Only the age of the genesis keys tells this proof from a true one.
    proof.verify_offline(proof.chain_id, None, proof.genesis.timestamp_ms, &|_| ()).unwrap();

    let checkpoint = chain.lock().get_checkpoint();
    for checkpoint in [None, Some(&checkpoint)] {
        assert_eq!(verify_proof(&proof, checkpoint), Err(Error::NotAnchored));
    }
    let client = connect_with_checkpoint(&chain, checkpoint).await.unwrap();
    assert_eq!(
        client.verify_draw_proof(&proof, &|_| ()).await,
        Err(Error::FalseDrawRecord(DRAW).into())
    );
}

#[tokio::test]
async fn links_an_old_proof_to_a_newer_checkpoint_that_then_verifies_it_at_any_time() {
    let chain = create_aged_chain();
    let old_checkpoint = chain.lock().get_checkpoint();
    chain.lock().rotate_groups(GROUP_COUNT.into());
    let exporter = connect_with_checkpoint(&chain, old_checkpoint).await.unwrap();
    let proof = exporter.export_draw(DRAW, &|_| ()).await.unwrap();
    assert_eq!(verify_proof(&proof, Some(&old_checkpoint)).unwrap().winners, proof.winners);
    let verify_later = |proof: &DrawProof, checkpoint| {
        proof
            .verify_offline(proof.chain_id, Some(checkpoint), u64::MAX, &|_| ())
            .map(|result| result.0.winners)
    };
    assert_eq!(verify_later(&proof, old_checkpoint), Err(Error::NotAnchored));

    chain.lock().rotate_groups(GROUP_COUNT.into());
    let checkpoint = chain.lock().get_checkpoint();
    chain.lock().produce_block(&[]);
    assert_eq!(verify_proof(&proof, Some(&checkpoint)), Err(Error::NotAnchored));
    let client = connect_with_checkpoint(&chain, checkpoint).await.unwrap();
    let linked_proof = client.anchor_draw_proof(&proof, &checkpoint, &|_| ()).await.unwrap();
    assert_eq!(verify_later(&linked_proof, checkpoint), Ok(proof.winners));
}

#[tokio::test]
async fn exports_a_draw_that_has_left_the_state() {
    let parameters = Parameters { recent_draw_bytes: 0, ..Default::default() };
    let chain =
        SharedChain::new(create_chain_from_genesis(parameters, clock::get_unix_time_ms()).into());
    close_draw(&chain, 10);
    (0..3).for_each(|_| chain.lock().produce_block(&[]));
    assert_eq!(chain.lock().ledger.get_draw(DRAW), None);
    let proof = export_proof(create_config(&chain, &[ForgedCertificate, Honest]).await).await;
    assert_eq!(verify_proof(&proof, None).unwrap().winners.len(), 3);
}

#[tokio::test]
async fn player_proof_shows_tickets_prizes_a_loss_and_the_closing_time() {
    let chain = create_rotated_chain();
    let proof = export_proof(create_config(&chain, &[Honest]).await).await;
    let verify_player = |proof: &PlayerProof| {
        let proof: PlayerProof =
            serde_json::from_str(&serde_json::to_string(proof).unwrap()).unwrap();
        proof.verify_offline(proof.chain_id, None, clock::get_unix_time_ms())
    };
    let Winner { ticket, account } = proof.winners[0];
    let winner_proof = proof.create_player_proof(account).unwrap();
    let result = verify_player(&winner_proof).unwrap();
    assert!(result.tickets.iter().any(|range| range.contains(&ticket.into())));
    assert_eq!(result.prizes[0], WonPrize { ticket, prize: Prize::Coins(Amount(5)) });
    let closing_state = chain.lock().states[BEACON_HEIGHT.to_index() - 2];
    assert_eq!(
        winner_proof.anchor.get_closing_time_ms(),
        Some(closing_state.certificate.statement.timestamp_ms)
    );

    let empty_proof = PlayerProof { leaves: Vec::new(), ..winner_proof.clone() };
    assert_eq!(verify_player(&empty_proof), Err(Error::MissingField("leaf of a winning ticket")));
    // The only leaf is the whole ticket list, so it proves that the account has no ticket.
    let mut other_proof = PlayerProof { account: AccountId(9), ..winner_proof };
    let result = verify_player(&other_proof).unwrap();
    assert_eq!((result.result, result.prizes, result.is_complete), (None, vec![], true));
    let empty_proof = PlayerProof { leaves: Vec::new(), ..other_proof.clone() };
    assert_eq!(verify_player(&empty_proof), Err(Error::MissingField("ticket of the account")));
    other_proof.anchor.certification = None;
    assert_eq!(verify_player(&other_proof), Err(Error::NotAnchored));
    other_proof.leaves[0].leaf.purchases[0].buyer = AccountId(9);
    assert_eq!(verify_player(&other_proof), Err(Error::TicketListMismatch));
}

/// Returns a chain at height 1 that starts at `timestamp_ms`, and whose clock stays there.
fn create_fixed_chain(timestamp_ms: u64) -> SharedChain {
    let mut chain = create_chain_from_genesis(Parameters::default(), timestamp_ms);
    chain.fixed_timestamp_ms = Some(timestamp_ms);
    chain.produce_block(&[]);
    SharedChain::new(chain.into())
}

/// Returns the successor of a chain whose last block closed the draw. Height 1 settles it, with
/// the old chain's next beacon if `is_beacon_published`.
pub fn create_relaunched_chain(timestamp_ms: u64, is_beacon_published: bool) -> SharedChain {
    let old_chain = create_fixed_chain(timestamp_ms - 1);
    close_draw(&old_chain, 3);
    let mut chain = create_chain_from_genesis(Parameters::default(), timestamp_ms);
    let old_chain = old_chain.lock();
    let next_beacon = is_beacon_published.then(|| PreviousBeacon {
        chain_id: old_chain.chain_id,
        beacon: old_chain.sign_beacon(old_chain.ledger.get_height().get_next(), None),
    });
    chain.ledger = old_chain
        .ledger
        .create_successor(next_beacon.as_ref(), [], &Parameters::default())
        .unwrap();
    chain.fixed_timestamp_ms = Some(timestamp_ms);
    chain.produce_block(&[]);
    SharedChain::new(chain.into())
}

#[tokio::test]
async fn exports_a_draw_that_was_closed_at_a_relaunch() {
    let chain = create_relaunched_chain(clock::get_unix_time_ms(), false);
    let proof = export_proof(create_config(&chain, &[Honest]).await).await;
    assert_eq!(verify_proof(&proof, None).unwrap().beacon.height, Height(1));
    let client = connect_client(&chain, &[Honest]).await;
    let player_proof = proof.create_player_proof(proof.winners[0].account).unwrap();
    assert!(!client.verify_player_proof(&player_proof).await.unwrap().prizes.is_empty());
    assert_eq!(player_proof.anchor.get_closing_time_ms(), None);
}

/// The beacon's height is above the tip of the new chain.
#[tokio::test]
async fn exports_and_anchors_a_draw_that_a_previous_chain_decided() {
    let chain = create_relaunched_chain(clock::get_unix_time_ms(), true);
    let draw = chain.lock().ledger.get_draw(DRAW).unwrap();
    let expected_beacon = &draw.get_previous_beacon().unwrap().beacon;
    let checkpoint = chain.lock().get_checkpoint();
    assert!(expected_beacon.height > checkpoint.height);
    let proof = export_proof(create_config(&chain, &[Honest]).await).await;
    assert_eq!(*verify_proof(&proof, None).unwrap().beacon, *expected_beacon);

    let client = connect_client(&chain, &[Honest]).await;
    let anchored_proof = client.anchor_draw_proof(&proof, &checkpoint, &|_| ()).await.unwrap();
    anchored_proof.verify_offline(proof.chain_id, Some(checkpoint), u64::MAX, &|_| ()).unwrap();
    let player_proof = proof.create_player_proof(proof.winners[0].account).unwrap();
    let player_proof = client.anchor_player_proof(&player_proof, &checkpoint).await.unwrap();
    let tickets = player_proof.verify_offline(proof.chain_id, Some(checkpoint), u64::MAX).unwrap();
    assert!(!tickets.prizes.is_empty());
}

/// Both chains have the same genesis, beacons and draw record.
#[tokio::test]
async fn refutes_a_false_closing_time_online() {
    let start_time_ms = clock::get_unix_time_ms();
    let [chain, forged_chain] = [1, 2].map(|offset_ms| {
        let shared_chain = create_fixed_chain(start_time_ms);
        let mut chain = shared_chain.lock();
        let terms = DrawTerms {
            name: "draw".to_owned(),
            ticket_price: Amount(1),
            ticket_cap: 1,
            close_time_ms: u64::MAX,
            prizes: vec![Prize::Coins(Amount(5))],
        };
        let [creation, purchase] = [
            Operation::CreateDraw(Box::new(terms)),
            Operation::BuyTickets { draw: DRAW, ticket_count: 1 },
        ]
        .map(|operation| create_signer(1).sign_operation(&chain.chain_id, Height(50), operation));
        chain.produce_block(&[creation]);
        chain.fixed_timestamp_ms = Some(start_time_ms + offset_ms);
        chain.produce_block(&[purchase]);
        chain.produce_block(&[]);
        shared_chain.clone()
    });
    let proof = export_proof(create_config(&forged_chain, &[Honest]).await).await;
    let client = connect_client(&chain, &[Honest]).await;
    let expected_error = ClientError::from(Error::FalseBeacon(proof.beacon.height));
    assert_eq!(client.verify_draw_proof(&proof, &|_| ()).await, Err(expected_error.clone()));
    let player_proof = proof.create_player_proof(AccountId(1)).unwrap();
    assert_eq!(client.verify_player_proof(&player_proof).await, Err(expected_error));
}

#[tokio::test]
async fn state_below_the_settlement_does_not_refute_a_proof() {
    let start_time_ms = clock::get_unix_time_ms();
    let [chain, lagging_chain] = [(); 2].map(|()| create_fixed_chain(start_time_ms));
    close_draw(&chain, 3);
    chain.lock().produce_block(&[]);
    let proof = export_proof(create_config(&chain, &[Honest]).await).await;
    let client = connect_client(&lagging_chain, &[Honest]).await;
    let verify_online = async || client.verify_draw_proof(&proof, &|_| ()).await.unwrap_err();
    let error = verify_online().await;
    assert!(matches!(error, ClientError::Exhausted { .. }), "absent draw: {error}");
    close_draw(&lagging_chain, 3);
    lagging_chain.lock().produce_beacon();
    let error = verify_online().await;
    assert!(matches!(error, ClientError::Exhausted { .. }), "closed draw: {error}");
}

#[tokio::test]
async fn starts_the_certification_at_the_configured_checkpoint_before_genesis_expires() {
    let chain = create_rotated_chain();
    let checkpoint = chain.lock().get_checkpoint();
    chain.lock().rotate_groups(1);
    let config = create_config(&chain, &[Honest]).await;
    let proof = export_proof(ClientConfig { checkpoint: Some(checkpoint), ..config }).await;
    let last_time_ms = checkpoint.timestamp_ms + proof.genesis.get_max_key_age_ms();
    assert!(Checkpoint::from_genesis(&proof.genesis).is_expired(&proof.genesis, last_time_ms));
    proof.verify_offline(proof.chain_id, Some(checkpoint), last_time_ms, &|_| ()).unwrap();
}

/// Each step spans one height of a lifetime of 8,640, as after sustained exits.
#[tokio::test]
async fn exports_a_proof_whose_key_path_has_many_short_steps() {
    let chain = create_chain(5000);
    close_draw(&chain, 2);
    (0..70).for_each(|_| chain.lock().rotate_groups(GROUP_COUNT.into()));
    let proof = export_proof(create_config(&chain, &[Honest; 3]).await).await;
    assert_eq!(verify_proof(&proof, None).unwrap().winners, proof.winners);
}

#[tokio::test]
async fn waits_for_a_settlement_through_failed_reads() {
    let chain = create_chain(5000);
    close_draw(&chain, 2);
    let (client, wait_timeout) =
        (connect_client(&chain, &[NotSynced]).await, Duration::from_secs(2));
    let expected_error = ClientError::DrawNotSettled { draw: DRAW, wait_timeout };
    assert_eq!(client.wait_for_settlement(DRAW, wait_timeout).await, Err(expected_error));
}

#[tokio::test]
async fn wait_for_a_settlement_fails_only_if_every_endpoint_has_pruned_the_draw() {
    let chain = create_chain(5000);
    close_draw(&chain, 2);
    let client = connect_client(&chain, &[PrunedDraws; 2]).await;
    let error = client.wait_for_settlement(DRAW, Duration::from_secs(30)).await.unwrap_err();
    let ClientError::Exhausted { error, .. } = error else { panic!("unexpected error: {error}") };
    assert_eq!(error.get_code(), Some(api::ErrorCode::Pruned));

    let config = create_config(&chain, &[PrunedDraws, Dead]).await;
    let (client, wait_timeout) = (Client::connect(config).await.unwrap(), Duration::from_secs(5));
    let expected_error = ClientError::DrawNotSettled { draw: DRAW, wait_timeout };
    assert_eq!(client.wait_for_settlement(DRAW, wait_timeout).await, Err(expected_error));
}

#[tokio::test]
async fn refutes_a_false_group_in_a_beacon_of_the_previous_chain_online() {
    let chain = create_relaunched_chain(clock::get_unix_time_ms(), true);
    let mut proof = export_proof(create_config(&chain, &[Honest]).await).await;
    let client = connect_client(&chain, &[Honest]).await;
    proof.anchor = None;
    client.verify_draw_proof(&proof, &|_| ()).await.unwrap();
    proof.beacon.group_id.0 += 1;
    let error = client.verify_draw_proof(&proof, &|_| ()).await.err();
    assert_eq!(error, Some(Error::FalseBeacon(proof.beacon.height).into()));
}

/// The file's paths have the same shape in trees of 12, 13 and 14 leaves.
#[tokio::test]
async fn refutes_a_false_leaf_count_of_the_history_root_online() {
    let chain = create_rotated_chain();
    let mut proof = export_proof(create_config(&chain, &[Honest]).await).await;
    let true_count = chain.lock().get_height().0;
    (0..2).for_each(|_| chain.lock().produce_block(&[]));
    let client = connect_client(&chain, &[Honest]).await;
    for leaf_count in true_count - 1..=true_count + 1 {
        proof.anchor.as_mut().unwrap().history_root.leaf_count = leaf_count;
        let expected_error =
            (leaf_count != true_count).then(|| Error::InvalidPath("history entry").into());
        assert_eq!(client.verify_draw_proof(&proof, &|_| ()).await.err(), expected_error);
        let player_proof = proof.create_player_proof(proof.winners[0].account).unwrap();
        assert_eq!(client.verify_player_proof(&player_proof).await.err(), expected_error);
    }
}
