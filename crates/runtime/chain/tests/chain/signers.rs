//! Cosignatures, scoped keys, and signatures across a key change.

use dervanta_lanes::EntryVerdict;
use dervanta_types::api::ErrorCode::{InsufficientFee, InvalidSignature};
use dervanta_types::api::TransactionStatus::{Applied, Pending};
use dervanta_types::*;

use crate::support::*;

pub const NEW_KEY_INDEX: u32 = 50;

/// Signs `operation` of account 0 with `cosigners`, which all have the key at `key_index`.
pub fn sign_group(
    fixture: &Fixture,
    operation: Operation,
    cosigners: &[Cosigner],
    key_index: u32,
) -> Transaction {
    let group =
        AtomicGroup { cosigners: cosigners.to_vec(), payer_index: 0, operations: Vec::new() };
    let (body, chain_id) =
        (fixture.sign_operation(0, 9, operation).body, &fixture.genesis.chain_id);
    let mut transaction = body.with_group(group).sign(chain_id, &get_account_key(0));
    for signer_index in 1..=cosigners.len() as u8 {
        transaction.sign_as(chain_id, signer_index, &get_account_key(key_index));
    }
    transaction
}

fn build_batch(transaction: &Transaction) -> Batch {
    Batch::from_entries(&[Entry::Account(transaction.clone())])
}

#[tokio::test]
async fn cosignature_is_valid_only_for_its_transaction_and_signer_index() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let cosigners =
        [Cosigner::Account(AccountId(1)), Cosigner::Key(get_account_key(1).get_public_key())];
    let [valid, other] = [1, 2].map(|amount| {
        sign_group(&fixture, fixture.sign_transfer(0, 9, amount).body.operation, &cosigners, 1)
    });
    for signature in [other.cosignatures[0], valid.cosignatures[1], valid.signature] {
        let mut forged = valid.clone();
        forged.cosignatures[0] = signature;
        assert!(!node.chain.verifier.verify_batch(&build_batch(&forged), Height(0)));
        let entry = (fixture.create_query(&forged).id, Entry::Account(forged.clone()));
        assert_eq!(node.chain.verifier.check_entries(&[entry], Height(0)), [EntryVerdict::Forged]);
        assert_eq!(node.api.submit_transactions(&[forged]).await, Err((400, InvalidSignature)));
    }
    assert!(node.chain.verifier.verify_batch(&build_batch(&valid), Height(0)));
    assert_eq!(node.api.submit_transactions(&[valid]).await, Ok(vec![Pending]));
}

#[tokio::test]
async fn key_change_invalidates_no_batch_and_incriminates_no_relay() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let (stale, new_key) = (fixture.sign_transfer(0, 9, 1), get_account_key(NEW_KEY_INDEX));
    let current = stale.body.clone().sign(&fixture.genesis.chain_id, &new_key);
    let (id, public_key) = (fixture.create_query(&stale).id, new_key.get_public_key());
    assert!(node.chain.verifier.verify_batch(&build_batch(&stale), Height(0)));
    assert_eq!(node.api.submit_transactions(std::slice::from_ref(&stale)).await, Ok(vec![Pending]));

    let change = Operation::ChangeKey { public_key };
    node.commit_transactions(&[sign_group(
        &fixture,
        change,
        &[Cosigner::Key(public_key)],
        NEW_KEY_INDEX,
    )]);
    assert!(node.chain.verifier.verify_batch(&build_batch(&stale), Height(0)));
    assert!(!node.chain.verifier.verify_batch(&build_batch(&stale), Height(1)));
    assert!(node.chain.verifier.verify_batch(&build_batch(&current), Height(1)));
    assert_eq!(
        node.chain.verifier.check_entries(&[(id, Entry::Account(stale.clone()))], Height(1)),
        [EntryVerdict::Unusable]
    );
    let entries = [(id, Entry::Account(current.clone()))];
    assert_eq!(node.chain.verifier.check_entries(&entries, Height(0)), [EntryVerdict::Unusable]);
    assert!(matches!(
        node.chain.verifier.check_entries(&entries, Height(1))[0],
        EntryVerdict::Valid(_)
    ));

    assert_eq!(node.api.submit_transactions(&[stale]).await, Err((400, InvalidSignature)));
    assert_eq!(node.api.submit_transactions(&[current]).await, Ok(vec![Pending]));
    assert_eq!(*node.submitted_ids.lock(), [id; 2], "the new signature must reach the lanes");
}

#[tokio::test]
async fn resubmission_of_an_applied_transaction_reports_it_after_a_key_change() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let public_key = get_account_key(NEW_KEY_INDEX).get_public_key();
    let change = Operation::ChangeKey { public_key };
    let transactions = [
        fixture.sign_transfer(0, 9, 1),
        sign_group(&fixture, change, &[Cosigner::Key(public_key)], NEW_KEY_INDEX),
    ];
    node.commit_transactions(&transactions);
    assert_eq!(node.api.submit_transactions(&transactions).await, Ok(vec![Applied; 2]));
    node.commit_empty_blocks(9);
    assert_eq!(node.api.submit_transactions(&transactions).await, Ok(vec![Applied; 2]));
}

#[tokio::test]
async fn sponsored_transaction_is_queued_for_its_payer() {
    let fixture = Fixture::new();
    let (node, chain_id) = (fixture.start_node().await, &fixture.genesis.chain_id);
    let cosigners = vec![Cosigner::Account(AccountId(2))];
    let mut transaction = (fixture.sign_transfer(0, 9, 1).body)
        .with_group(AtomicGroup { cosigners, payer_index: 1, operations: Vec::new() })
        .sign(chain_id, &get_account_key(0));
    transaction.sign_as(chain_id, 1, &get_account_key(2));
    let entry = (fixture.create_query(&transaction).id, Entry::Account(transaction));
    let verdict = node.chain.verifier.check_entries(&[entry], Height(0))[0];
    let EntryVerdict::Valid(admission) = verdict else { panic!("the verdict is {verdict:?}") };
    assert_eq!((admission.payer.index, admission.cost), (2, 2));
}

#[tokio::test]
async fn scoped_key_has_its_own_queue_and_its_revocation_invalidates_no_batch() {
    let fixture = Fixture::new();
    let (mut node, key) = (fixture.start_node().await, get_account_key(NEW_KEY_INDEX));
    let terms = GrantTerms {
        public_key: key.get_public_key(),
        expiry_time_ms: 1 << 52,
        permissions: vec![Permission::Transfer],
        budgets: vec![Budget { kind: BudgetKind::COINS, amount: Amount(2) }],
        counterparties: vec![AccountId(1)],
    };
    let transfers = [0, 1, 2].map(|salt| {
        let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(0) };
        let mut body = TransactionBody { salt, ..fixture.sign_operation(0, 9, operation).body };
        let scoped_key = ScopedKey { grant: GrantId(0), public_key: terms.public_key };
        body.set_extension(TransactionExtension::ScopedKey(scoped_key.into()));
        body.sign(&fixture.genesis.chain_id, &key)
    });
    let entries = [(fixture.create_query(&transfers[2]).id, Entry::Account(transfers[2].clone()))];
    let grant = MarketOperation::CreateGrant { terms, version: RecordVersion(0) };
    node.commit_transactions(&[fixture.sign_operation(0, 9, grant.into())]);
    let forged = transfers[0].body.clone().sign(&fixture.genesis.chain_id, &get_account_key(0));
    assert!(!node.chain.verifier.verify_batch(&build_batch(&forged), Height(1)));
    let verdict = node.chain.verifier.check_entries(&entries, Height(1))[0];
    let EntryVerdict::Valid(admission) = verdict else { panic!("the verdict is {verdict:?}") };
    assert!(admission.payer.index > u32::MAX.into(), "the grant shares the queue of an account");
    assert_eq!(admission.allowance, 2);
    assert_eq!(node.api.submit_transactions(&transfers[..2]).await, Ok(vec![Pending; 2]));
    assert_eq!(node.api.submit_transactions(&transfers[2..]).await, Err((400, InsufficientFee)));

    let block = [
        transfers[0].clone(),
        fixture.sign_operation(0, 9, MarketOperation::RevokeAllGrants.into()),
    ];
    assert_eq!(node.api.submit_transactions(&block).await, Ok(vec![Pending; 2]));
    node.commit_transactions(&block);
    assert_eq!(node.api.submit_transactions(&block).await, Ok(vec![Applied; 2]));
    assert_eq!(node.drop_unusable_transactions(), [fixture.create_query(&transfers[1]).id]);
    assert!(node.chain.verifier.verify_batch(&build_batch(&transfers[2]), Height(2)));
    assert_eq!(node.chain.verifier.check_entries(&entries, Height(2)), [EntryVerdict::Unusable]);
    assert_eq!(node.api.submit_transactions(&transfers[2..]).await, Err((400, InvalidSignature)));
}

#[tokio::test]
async fn producer_refuses_a_grant_between_its_expiry_and_its_removal() {
    let fixture = Fixture::new();
    let (mut node, key) = (fixture.start_node().await, get_account_key(NEW_KEY_INDEX));
    let (public_key, expiry_time_ms) = (key.get_public_key(), 1 << 52);
    let (permissions, counterparties) = (vec![Permission::Transfer], vec![AccountId(1)]);
    let budgets = vec![Budget { kind: BudgetKind::COINS, amount: Amount(9) }];
    let terms = GrantTerms { public_key, expiry_time_ms, permissions, budgets, counterparties };
    let grant = MarketOperation::CreateGrant { terms, version: RecordVersion(0) };
    node.commit_transactions(&[fixture.sign_operation(0, 9, grant.into())]);
    let mut body = fixture.sign_transfer(0, 9, 1).body;
    let scoped_key = ScopedKey { grant: GrantId(0), public_key };
    body.set_extension(TransactionExtension::ScopedKey(scoped_key.into()));
    let transfer = body.sign(&fixture.genesis.chain_id, &key);
    let entries = [(fixture.create_query(&transfer).id, Entry::Account(transfer))];
    let verdict = node.chain.verifier.check_entries(&entries, Height(1))[0];
    assert!(matches!(verdict, EntryVerdict::Valid(_)), "{verdict:?}");

    // One timestamp cannot advance the closing time this far.
    node.apply_block(&node.build_block(&[], expiry_time_ms));
    assert!(node.chain.head.read_state().ledger.get_grant(GrantId(0)).is_some());
    assert_eq!(node.chain.verifier.check_entries(&entries, Height(2)), [EntryVerdict::Unusable]);
}

#[tokio::test]
async fn key_change_drops_the_pending_transactions_that_the_new_key_has_not_signed() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let (transfers, new_key) =
        ([1, 2].map(|amount| fixture.sign_transfer(0, 9, amount)), get_account_key(NEW_KEY_INDEX));
    assert_eq!(node.api.submit_transactions(&transfers).await, Ok(vec![Pending; 2]));
    let public_key = new_key.get_public_key();
    let change = Operation::ChangeKey { public_key };
    node.commit_transactions(&[sign_group(
        &fixture,
        change,
        &[Cosigner::Key(public_key)],
        NEW_KEY_INDEX,
    )]);
    let current = transfers[1].body.clone().sign(&fixture.genesis.chain_id, &new_key);
    assert_eq!(node.api.submit_transactions(&[current]).await, Ok(vec![Pending]));
    assert_eq!(node.drop_unusable_transactions(), [fixture.create_query(&transfers[0]).id]);
}
