//! Key operations that reach a block after others that were signed later, in versions 2 and 3.

use dervanta_types::*;

use crate::fixture::*;
use crate::listing_sequences::get_first_listing_sequence;

const ACCOUNT: AccountId = AccountId(1);
const RECOVERY_SEED: u8 = 50;
const STALE: Outcome = Outcome::Failed(Failure::RecoveryKeyRequired);
const REPLACED: Outcome = Outcome::Failed(Failure::WeakPublicKey);

fn build_change(seed_byte: u8) -> GroupBuilder {
    let public_key = derive_key(seed_byte);
    GroupBuilder::new(ACCOUNT.0, Operation::ChangeKey { public_key }).add_key(public_key)
}

fn build_recovery_change(seed_byte: Option<u8>) -> GroupBuilder {
    let operation = Operation::SetRecoveryKey { recovery_key: seed_byte.map(derive_key) };
    GroupBuilder::new(ACCOUNT.0, operation).add_key(derive_key(RECOVERY_SEED))
}

fn build_recovery(seed_byte: u8) -> GroupBuilder {
    let public_key = derive_key(seed_byte);
    GroupBuilder::new(2, Operation::RecoverAccount { account: ACCOUNT, public_key })
        .add_key(public_key)
        .add_key(derive_key(RECOVERY_SEED))
}

/// Returns `group` as a client of version 2 signs it at `height`, with the default validity.
fn sign_without_sequence(height: Height, group: GroupBuilder) -> Transaction {
    let mut transaction = group.build();
    transaction.body.expiry = Height(height.0 + build_parameters().get_default_expiry_distance());
    transaction
}

/// Returns `group` as an SDK signs it at `height`, with a long validity.
fn sign_with_sequence(height: Height, group: GroupBuilder) -> Transaction {
    let mut transaction = group.build();
    let sequence = TransactionExtension::ListingSequence(get_first_listing_sequence(height));
    transaction.body.extensions.insert(0, sequence);
    transaction.body.expiry = Height(height.0 + 1_000);
    transaction
}

/// Executes a block with `transaction`, and continues from a snapshot.
fn execute_transaction(fixture: &mut Fixture, transaction: Transaction) -> Outcome {
    let outcome = fixture.execute_transactions(&[transaction]).remove(0);
    fixture.ledger = restore_snapshot(&fixture.ledger);
    outcome
}

fn execute_current(fixture: &mut Fixture, group: GroupBuilder) -> Outcome {
    execute_transaction(fixture, sign_with_sequence(fixture.ledger.get_height(), group))
}

fn create_protected_fixture(version: u32) -> Fixture {
    let mut fixture = Fixture { version, ..Fixture::create_funded(build_parameters()) };
    assert_eq!(execute_current(&mut fixture, build_recovery_change(Some(RECOVERY_SEED))), APPLIED);
    fixture
}

#[test]
fn delayed_operation_undoes_no_later_recovery_or_change_of_the_recovery_key() {
    type Build = fn() -> GroupBuilder;
    let cases: [(Build, Build); 4] = [
        (|| build_recovery(7), || build_recovery(8)),
        (|| build_recovery_change(Some(51)), || build_recovery_change(None)),
        (|| build_recovery_change(None), || build_recovery(8)),
        (|| build_recovery(7), || build_recovery_change(Some(RECOVERY_SEED))),
    ];
    for (index, (build_delayed, build_later)) in cases.into_iter().enumerate() {
        for sign_group in [sign_with_sequence, sign_without_sequence] {
            for (version, expected_outcome) in [(2, APPLIED), (3, STALE)] {
                let mut fixture = create_protected_fixture(version);
                let delayed = sign_group(Height(1), build_delayed());
                fixture.execute_block(&[]);
                let later = sign_group(Height(2), build_later());
                assert_eq!(execute_transaction(&mut fixture, later), APPLIED);
                assert_eq!(execute_transaction(&mut fixture, delayed), expected_outcome, "{index}");
            }
        }
    }
}

#[test]
fn recovery_from_an_older_state_revokes_all_that_were_signed_before_its_block() {
    let mut fixture = create_protected_fixture(3);
    fixture.execute_block(&[]);
    let block = [(1, 8), (2, 7)]
        .map(|(height, seed)| sign_with_sequence(Height(height), build_recovery(seed)));
    assert_eq!(fixture.execute_transactions(&block), [APPLIED, STALE]);
    assert_eq!(execute_current(&mut fixture, build_recovery(7)), APPLIED);
}

#[test]
fn recovery_fails_with_a_signing_height_that_is_not_final() {
    let mut fixture = create_protected_fixture(3);
    let recovery = sign_with_sequence(Height(2), build_recovery(7));
    assert_eq!(execute_transaction(&mut fixture, recovery), STALE);
}

#[test]
fn accepts_clients_of_version_2_with_a_cached_state_or_a_long_validity() {
    let mut fixture = create_protected_fixture(3);
    for seed_byte in 7..10 {
        let recovery = sign_without_sequence(Height(1), build_recovery(seed_byte));
        assert_eq!(execute_transaction(&mut fixture, recovery), APPLIED);
    }
    let recovery = sign_without_sequence(Height(1_000), build_recovery(10));
    assert_eq!(execute_transaction(&mut fixture, recovery), APPLIED);
    let recovery = sign_without_sequence(fixture.ledger.get_height(), build_recovery(11));
    assert_eq!(execute_transaction(&mut fixture, recovery), APPLIED);
}

#[test]
fn thief_cannot_invalidate_a_recovery_that_is_already_signed() {
    let mut fixture = create_protected_fixture(3);
    let recovery_key = Some(derive_key(51));
    let group = build_recovery(7).add_entry(
        Cosigner::Key(derive_key(7)),
        Operation::SetRecoveryKey { recovery_key },
        0,
    );
    let recovery = sign_with_sequence(Height(1), group);
    for seed_byte in 100..140 {
        assert_eq!(execute_current(&mut fixture, build_change(seed_byte)), APPLIED);
        let removal =
            GroupBuilder::new(ACCOUNT.0, Operation::SetRecoveryKey { recovery_key: None });
        assert_eq!(execute_current(&mut fixture, removal), STALE);
    }
    assert_eq!(execute_transaction(&mut fixture, recovery), APPLIED);
    let account = fixture.ledger.get_account(ACCOUNT).unwrap();
    assert_eq!(account.public_key, derive_key(7));
    assert_eq!(account.key_change.unwrap().recovery_key, recovery_key);
}

#[test]
fn replaced_key_returns_only_after_its_signatures_have_expired() {
    let mut fixture = create_protected_fixture(3);
    fixture.parameters.round_interval_ms = 86_400_000 / 100;
    let execute_group = |fixture: &mut Fixture, group| {
        let mut transaction = sign_with_sequence(fixture.ledger.get_height(), group);
        transaction.body.expiry = fixture.ledger.get_height().get_next();
        execute_transaction(fixture, transaction)
    };
    assert_eq!(execute_group(&mut fixture, build_change(7)), APPLIED);
    let last_height = Height(fixture.ledger.get_height().0 + 100);
    for seed_byte in 10..25 {
        assert_eq!(execute_group(&mut fixture, build_change(seed_byte)), APPLIED);
    }
    assert_eq!(execute_group(&mut fixture, build_change(24)), APPLIED, "the current key");
    assert_eq!(execute_group(&mut fixture, build_recovery(1)), REPLACED);
    while fixture.ledger.get_height() < last_height {
        assert_eq!(execute_group(&mut fixture, build_change(1)), REPLACED);
    }
    assert_eq!(execute_group(&mut fixture, build_change(1)), APPLIED);
}

#[test]
fn version_2_keeps_no_history_and_allows_a_change_back() {
    let mut fixture = create_protected_fixture(2);
    for seed_byte in [7, 1] {
        assert_eq!(execute_current(&mut fixture, build_change(seed_byte)), APPLIED);
    }
    assert_eq!(encode_snapshot(&fixture.ledger)[0], 2);
}

#[test]
fn failed_group_changes_no_history() {
    let mut fixture = create_protected_fixture(3);
    let group = build_recovery(7).add_operation(2, build_transfer(0, u64::MAX));
    assert_eq!(execute_current(&mut fixture, group), Outcome::Failed(Failure::InsufficientBalance));
    let recovery = sign_with_sequence(Height(1), build_recovery(8));
    assert_eq!(execute_transaction(&mut fixture, recovery), APPLIED);
}

#[test]
fn snapshot_with_histories_rejects_every_truncation_and_changed_byte() {
    let mut fixture = create_protected_fixture(3);
    execute_current(&mut fixture, build_change(7));
    let (snapshot, summary) = (encode_snapshot(&fixture.ledger), fixture.ledger.get_summary());
    assert_eq!(snapshot[0], 3);
    for offset in 0..snapshot.len() {
        let mut corrupted = snapshot.clone();
        corrupted[offset] ^= 1;
        for bytes in [&snapshot[..offset], &corrupted] {
            assert!(
                dervanta_ledger::Ledger::read_snapshot(bytes, &summary, &[]).is_err(),
                "{offset}"
            );
        }
    }
}
