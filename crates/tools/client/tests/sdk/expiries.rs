//! Prechecks agree with the ledger while the confirmed time lags behind the timestamp.

use dervanta_client::{Client, Signer};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_ledger_fixture::fixture::build_transfer;
use dervanta_ledger_fixture::market::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::mock::*;

/// The records are created this long ago, and expire halfway to the present.
const PAUSE_MS: u64 = 120_000;

fn create_scoped_signer() -> Signer {
    Signer::new(AccountId(1), SigningKey::from_seed(&[99; 32])).with_grant(GrantId(0))
}

fn build_grant_until(expiry_time_ms: u64) -> Operation {
    let terms = build_grant_terms(&[(BudgetKind::COINS, 99)], &[2], 0);
    let public_key = create_scoped_signer().get_scoped_key().unwrap().public_key;
    build_grant(GrantTerms { public_key, expiry_time_ms, ..terms }, RecordVersion(0))
}

/// Returns a chain of `version` that has just resumed with `held_jump_ms`. Account 1 owns item 0, and
/// has as many grants as it can. Those, and the offer of account 2 for that item, are past their expiry.
fn create_resumed_chain(version: u32, held_jump_ms: u64) -> SharedChain {
    let chain = create_old_chain(std::time::Duration::from_millis(PAUSE_MS));
    let (mut state, expiry_time_ms) = (chain.lock(), get_unix_time_ms() - PAUSE_MS / 2);
    let offer = OfferTerms {
        target: OfferTarget::Item(ItemId(0)),
        asset: AssetId::COIN,
        price: Amount(5),
        quantity: 1,
        expiry_time_ms,
        commission: None,
    };
    let mut operations =
        vec![(1, build_grant_until(expiry_time_ms)); MAX_LIVE_GRANT_COUNT as usize];
    operations.push((1, Operation::MintItem { name: String::new() }));
    operations.push((2, MarketOperation::CreateOffer(offer).into()));
    let block = Vec::from_iter(operations.into_iter().map(|(account, operation)| {
        create_signer(account).sign_operation(&state.chain_id, Height(9), operation)
    }));
    state.version = version;
    state.produce_block(&block);
    (state.clock_lag, state.held_jump_ms) = (Default::default(), held_jump_ms);
    state.produce_block(&[]);
    drop(state);
    chain
}

/// Returns the predicted failure of `transaction`, after comparing it with that of the next block.
async fn predict_and_execute(
    chain: &SharedChain,
    client: &Client,
    transaction: Transaction,
) -> Option<Failure> {
    let prediction = client.predict_failure(&transaction.body).await.unwrap();
    let mut chain = chain.lock();
    let id = transaction.body.compute_id(&chain.chain_id);
    chain.produce_block(&[transaction]);
    let failure = get_failure(chain.prove_receipt(&id).unwrap().receipt.leaf.outcome);
    assert_eq!(prediction.map(|cause| cause.failure), failure);
    failure
}

#[tokio::test]
async fn offer_past_an_unconfirmed_expiry_is_suspended_from_version_5() {
    for (version, expected) in [(4, Failure::ExpiryTimePassed), (5, Failure::SalesSuspended)] {
        let chain = create_resumed_chain(version, PAUSE_MS);
        let client = connect_client(&chain, &[Fault::Honest]).await;
        let (builder, _) =
            client.prepare_acceptance(AccountId(1), OfferId(0), ItemId(0)).await.unwrap();
        let transaction = client.sign_builder(&create_signer(1), builder).await.unwrap();
        assert_eq!(predict_and_execute(&chain, &client, transaction).await, Some(expected));
    }
}

#[tokio::test]
async fn grant_has_ended_only_once_its_expiry_is_confirmed() {
    for (held_jump_ms, expected) in
        [(PAUSE_MS, Failure::SalesSuspended), (0, Failure::UnknownGrant)]
    {
        let client = connect_client(&create_resumed_chain(5, held_jump_ms), &[Fault::Honest]).await;
        let transaction =
            client.sign_operation(&create_scoped_signer(), build_transfer(2, 1)).await;
        let prediction = client.predict_failure(&transaction.unwrap().body).await.unwrap();
        assert_eq!(prediction.map(|cause| cause.failure), Some(expected));
    }
}

#[tokio::test]
async fn expired_grants_block_no_new_one() {
    for fault in [Fault::Honest, Fault::FalseIndex] {
        let chain = create_resumed_chain(5, PAUSE_MS);
        let client = connect_client(&chain, &[fault]).await;
        let transaction =
            client.sign_operation(&create_signer(1), build_grant_until(1 << 50)).await;
        assert_eq!(predict_and_execute(&chain, &client, transaction.unwrap()).await, None);
    }
}

#[tokio::test]
async fn precheck_refuses_a_grant_beyond_the_unexpired_ones() {
    for (held_jump_ms, fault) in [(PAUSE_MS, Fault::Honest), (0, Fault::FalseIndex)] {
        let chain = create_resumed_chain(5, held_jump_ms);
        let chain_id = chain.lock().chain_id;
        let sign_grant =
            || create_signer(1).sign_operation(&chain_id, Height(9), build_grant_until(1 << 50));
        chain
            .lock()
            .produce_block(&Vec::from_iter((0..MAX_LIVE_GRANT_COUNT).map(|_| sign_grant())));
        let client = connect_client(&chain, &[fault]).await;
        let failure = predict_and_execute(&chain, &client, sign_grant()).await;
        assert_eq!(failure, Some(Failure::GrantLimitExceeded));
    }
}
