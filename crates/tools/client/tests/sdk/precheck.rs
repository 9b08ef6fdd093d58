//! Predicted failures, compared with the ledger's receipts.

use std::collections::HashSet;
use std::sync::Arc;

use dervanta_client::*;
use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_ledger_fixture::random_bodies::BodyGenerator;
use dervanta_types::api::ErrorCode;
use dervanta_types::*;
use parking_lot::Mutex;

use crate::effects::{depends_on_earlier_tickets, get_failure};
use crate::mock::Fault::Honest;
use crate::mock::*;
use crate::send::{TRANSFER, is_applied};

fn create_key_wallet() -> Wallet {
    Wallet::from_seed([100; 32], None)
}

#[tokio::test]
async fn predicts_the_receipts_of_random_groups() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Honest]).await;
    let (mut generator, mut failures) = (BodyGenerator::new(1), HashSet::new());
    for _ in 0..2000 {
        let body = generator.generate_body(&chain.lock().ledger);
        let prediction = client.predict_failure(&body).await.unwrap();
        let mut chain = chain.lock();
        let is_unmet = chain.ledger.check_preconditions(&body).is_err();
        let is_unpredictable = depends_on_earlier_tickets(&chain.ledger, &body);
        chain.produce_block(&[Transaction::new(body.clone(), Ed25519Signature([0; 64]))]);
        let receipt = chain.prove_receipt(&body.compute_id(&chain.chain_id)).unwrap().receipt.leaf;
        // No record shows the prizes that the next block pays before its transactions.
        if chain.ledger.iter_closed_draws().next().is_some() {
            chain.produce_block(&[]);
        }
        let expected = get_failure(&receipt)
            .map(|(failure, index)| (failure, index.or((!is_unmet).then_some(0))));
        if is_unpredictable && matches!(expected, Some((Failure::AccountLimitExceeded, _))) {
            continue;
        }
        let actual = prediction.map(|prediction| (prediction.failure, prediction.operation_index));
        assert_eq!(actual, expected, "{body:?}");
        failures.extend(expected.map(|(failure, _)| failure));
    }
    assert_eq!(failures.len(), 24, "{failures:?}");
}

/// The generator's times count from 0, and the mock chain has the current time.
fn postpone_expiry(operation: &mut Operation) {
    let Operation::Market(operation) = operation else { return };
    match &mut **operation {
        MarketOperation::ListItem { listing, .. } => listing.expiry_time_ms = None,
        MarketOperation::CreateOffer(terms) => terms.expiry_time_ms = 1 << 50,
        MarketOperation::CreateGrant { terms, .. } => terms.expiry_time_ms = 1 << 50,
        _ => {}
    }
}

#[tokio::test]
async fn predicts_the_receipts_of_random_market_transactions() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Honest]).await;
    let (mut generator, mut failures) = (BodyGenerator::with_market(1), HashSet::new());
    for _ in 0..2000 {
        let mut body = generator.generate_body(&chain.lock().ledger);
        postpone_expiry(&mut body.operation);
        let prediction = client.predict_failure(&body).await.unwrap();
        let mut chain = chain.lock();
        let is_unpredictable = depends_on_earlier_tickets(&chain.ledger, &body);
        chain.produce_block(&[Transaction::new(body.clone(), Ed25519Signature([0; 64]))]);
        let actual = prediction.map(|prediction| prediction.failure);
        let Some(proof) = chain.prove_receipt(&body.compute_id(&chain.chain_id)) else {
            // The grant is not valid, or its budget cannot pay a fee.
            assert!(actual.is_some(), "{body:?}");
            continue;
        };
        let expected = get_failure(&proof.receipt.leaf).map(|(failure, _)| failure);
        assert!(actual == expected || is_unpredictable, "{actual:?}, {expected:?}: {body:?}");
        failures.extend(actual.filter(|_| body.uses_market()));
        // The next block pays prizes and returns the stock of closed tables.
        chain.produce_block(&[]);
    }
    assert!(failures.len() >= 24 && failures.contains(&Failure::SupplyCapExceeded), "{failures:?}");
}

#[tokio::test]
async fn rejects_a_false_absence_of_a_market_record() {
    use dervanta_ledger_fixture::market::{build_asset, build_asset_mint};

    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Honest]).await;
    for operation in [build_asset(None), build_asset_mint(1, 5, 2)] {
        let transaction = client.sign_operation(&create_signer(1), operation).await.unwrap();
        chain.lock().produce_block(&[transaction]);
    }
    assert_eq!(client.get_balance(AccountId(2), AssetId(1)).await.unwrap().value, Amount(5));
    assert_eq!(client.get_balance(AccountId(1), AssetId(1)).await.unwrap().value, Amount(0));
    assert!(matches!(client.get_asset(AssetId(2)).await, Err(ClientError::NotFound { .. })));
    let client = connect_client(&chain, &[Fault::FalseNotFound]).await;
    let balance_error = client.get_balance(AccountId(2), AssetId(1)).await.unwrap_err();
    for error in [balance_error, client.get_asset(AssetId(1)).await.unwrap_err()] {
        assert_eq!(error.get_verification_error(), Some(&InvalidRecordProof.into()));
    }
}

#[tokio::test]
async fn reads_two_records_before_a_plain_purchase_and_sends_nothing_that_would_fail() {
    let (chain, paths) = (start_chain(1000), Arc::new(Mutex::new(Vec::new())));
    let (mut config, recorded_paths) = (create_config(&chain, &[Honest]).await, paths.clone());
    config.observer = Some(Arc::new(move |exchange: &Exchange| {
        recorded_paths.lock().push(exchange.path.to_string());
    }));
    let (client, signer) = (Client::connect(config).await.unwrap(), create_signer(1));
    let purchase =
        Operation::BuyTicketsWithTotal { draw: DrawId(0), ticket_count: 1, total: Amount(1) };
    let error = client.execute_operation(&signer, purchase.clone()).await.unwrap_err();
    assert!(error.to_string().contains("no draw has index 0"), "{error}");
    assert!(!paths.lock().iter().any(|path| path == "/v1/transactions"));

    let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(1))]);
    let terms =
        DrawTerms { name, ticket_price: Amount(1), ticket_cap: 3, close_time_ms: 1 << 50, prizes };
    client.execute_operation(&signer, Operation::CreateDraw(terms.into())).await.unwrap();
    paths.lock().clear();
    client.execute_operation(&signer, purchase).await.unwrap();
    let mut paths = paths.lock();
    paths[..2].sort();
    assert!(
        paths[0].starts_with("/v1/accounts/1") && paths[1].starts_with("/v1/draws/0"),
        "{paths:?}"
    );
    assert_eq!(paths[2], "/v1/transactions");
}

#[tokio::test]
async fn sends_nothing_that_nodes_would_refuse() {
    use ErrorCode::*;

    let chain = create_chain(60_000);
    let client = connect_client(&chain, &[Honest]).await;
    let close_time_ms = client.get_quote().await.unwrap().timestamp_ms + 1_000;
    let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(1))]);
    let terms = DrawTerms { name, ticket_price: Amount(1), ticket_cap: 3, close_time_ms, prizes };
    let sweep =
        Operation::Transfer { recipient: AccountId(2), amount: Amount(INITIAL_BALANCE - 1) };
    for (sender, operation, timestamp_ms) in [
        (1, Operation::CreateDraw(terms.into()), close_time_ms - 1),
        (3, sweep, close_time_ms + 20_000),
    ] {
        let transaction = client.sign_operation(&create_signer(sender), operation).await.unwrap();
        chain.lock().fixed_timestamp_ms = Some(timestamp_ms);
        chain.lock().produce_block(&[transaction]);
    }
    client.get_state().await.unwrap();

    let wrong_signer = Wallet::from_seed([2; 32], Some(AccountId(1))).create_signer().unwrap();
    for (signer, operation, expected_code) in [
        (create_signer(99), TRANSFER, UnknownSender),
        (wrong_signer, TRANSFER, InvalidSignature),
        (create_signer(3), TRANSFER, InsufficientFee),
        (create_signer(1), Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 }, DrawClosed),
    ] {
        let outcome = client.execute_operation(&signer, operation).await.unwrap().outcome;
        assert!(
            matches!(&outcome, SendOutcome::Refused(error) if error.code == expected_code),
            "{outcome:?}"
        );
    }
    let builder = TransactionBuilder::new(AccountId(1), TRANSFER).with_max_fee(Amount(0));
    let mut transaction = client.prepare_transaction(builder).await.unwrap();
    create_signer(1).sign_transaction(&client.get_chain_id(), &mut transaction).unwrap();
    let error = client.execute_transaction(transaction).await.unwrap_err();
    assert!(
        matches!(&error, ClientError::WouldBeRefused(error) if error.code == FeeTooLow),
        "{error}"
    );
    assert!(chain.lock().pending.is_empty());
}

#[tokio::test]
async fn accepts_a_new_key_that_the_first_read_does_not_show() {
    let (chain, new_wallet) = (create_chain(60_000), create_key_wallet());
    let (account, public_key) = (AccountId(1), new_wallet.get_public_key());
    let client = connect_client(&chain, &[Honest]).await;
    let builder = TransactionBuilder::new(account, Operation::ChangeKey { public_key });
    let mut change = client.prepare_transaction(builder).await.unwrap();
    create_signer(1).sign_transaction(&client.get_chain_id(), &mut change).unwrap();
    new_wallet.cosign_transaction(&client.get_chain_id(), &mut change).unwrap();

    let mut config = create_config(&chain, &[Honest]).await;
    config.observer = Some(Arc::new(move |exchange: &Exchange| {
        if exchange.path.starts_with("/v1/accounts") {
            chain.lock().produce_block(std::slice::from_ref(&change));
        }
    }));
    let client = Client::connect(config).await.unwrap();
    client.check_account_key(account, public_key).await.unwrap();
    let old_key = Wallet::from_seed([1; 32], None).get_public_key();
    let result = client.check_account_key(account, old_key).await;
    assert!(
        matches!(result, Err(ClientError::KeyReplaced { height: Height(2), .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn sends_a_plain_transfer_whose_precheck_cannot_read() {
    let client = connect_client(&start_chain(100), &[Fault::UnreadableAccounts]).await;
    let outcome = client.execute_operation(&create_signer(1), TRANSFER).await.unwrap().outcome;
    assert!(is_applied(&outcome), "{outcome:?}");
}

#[tokio::test]
async fn predicts_a_disguised_sale() {
    use Operation::*;

    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Honest]).await;
    let (seller, buyer, price) = (AccountId(1), AccountId(2), Amount(9));
    let item_count = chain.lock().ledger.get_summary().item_count;
    let [edition, item] = [item_count, item_count + 1].map(ItemId);
    let (name, metadata) = (String::new(), Document { uri: String::new(), hash: Hash::ZERO });
    for (sender, operation) in [
        (
            0,
            CreateCollection(
                CollectionTerms { name, supply_cap: 1, metadata, royalty_ppm: 1 }.into(),
            ),
        ),
        (0, MintEditions { collection: CollectionId(0), count: 1, recipient: seller }),
        (1, MintItem { name: String::new() }),
    ] {
        let transaction = client.sign_operation(&create_signer(sender), operation).await;
        chain.lock().produce_block(&[transaction.unwrap()]);
    }
    let builder = TransactionBuilder::new(seller, ListItem { item, price })
        .add_operation(buyer, BuyItem { item, price })
        .add_operation(seller, TransferItem { item: edition, recipient: buyer });
    let body = client.prepare_transaction(add_initial_versions(builder)).await.unwrap().body;
    let prediction = client.predict_failure(&body).await.unwrap();
    assert_eq!(prediction.map(|prediction| prediction.failure), Some(Failure::RoyaltyBypassed));
}

#[tokio::test]
async fn predicts_the_failure_of_a_return_to_a_replaced_key() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Honest]).await;
    let (account, chain_id) = (AccountId(1), client.get_chain_id());
    let wallets = [1, 100].map(|byte| Wallet::from_seed([byte; 32], Some(account)));
    for (index, expected) in [(0, None), (1, Some(Failure::WeakPublicKey))] {
        let (signer, new_wallet) = (wallets[index].create_signer().unwrap(), &wallets[1 - index]);
        let public_key = new_wallet.get_public_key();
        let builder = TransactionBuilder::new(account, Operation::ChangeKey { public_key });
        let mut transaction = client.prepare_transaction(builder).await.unwrap();
        signer.sign_transaction(&chain_id, &mut transaction).unwrap();
        new_wallet.cosign_transaction(&chain_id, &mut transaction).unwrap();
        let prediction = client.predict_failure(&transaction.body).await.unwrap();

        let mut chain = chain.lock();
        chain.produce_block(std::slice::from_ref(&transaction));
        let proof = chain.prove_receipt(&transaction.body.compute_id(&chain_id)).unwrap();
        let failure = match proof.receipt.leaf.outcome {
            Outcome::Applied(_) => None,
            Outcome::Failed(failure) => Some(failure),
        };
        assert_eq!(failure, expected);
        assert_eq!(prediction.map(|prediction| prediction.failure), expected);
    }
}
