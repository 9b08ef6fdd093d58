//! Key changes and recovery.

use dervanta_types::*;

use crate::fixture::*;

const RECOVERY_SEED: u8 = 50;
const REFUSED: Outcome = Outcome::Failed(Failure::RecoveryKeyRequired);

fn build_change(seed_byte: u8) -> GroupBuilder {
    let public_key = derive_key(seed_byte);
    GroupBuilder::new(1, Operation::ChangeKey { public_key }).add_key(public_key)
}

fn build_recovery_change(seed_byte: Option<u8>) -> GroupBuilder {
    GroupBuilder::new(1, Operation::SetRecoveryKey { recovery_key: seed_byte.map(derive_key) })
}

/// Account 2 pays for giving account 1 the key of seed 7.
fn build_recovery(cosigner_seed: u8) -> GroupBuilder {
    let public_key = derive_key(7);
    GroupBuilder::new(2, Operation::RecoverAccount { account: AccountId(1), public_key })
        .add_key(public_key)
        .add_key(derive_key(cosigner_seed))
}

fn create_protected_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.execute_group(build_recovery(RECOVERY_SEED)).outcome, REFUSED);
    assert_eq!(fixture.execute_group(build_recovery_change(Some(RECOVERY_SEED))).outcome, APPLIED);
    fixture
}

#[test]
fn stolen_key_can_neither_remove_the_recovery_key_nor_prevent_recovery() {
    let mut fixture = create_protected_fixture();
    for attempt in [
        build_recovery_change(None),
        build_recovery_change(Some(9)).add_key(derive_key(9)),
        build_recovery(9),
    ] {
        assert_eq!(fixture.execute_group(attempt).outcome, REFUSED);
    }
    let block = [
        build_change(9).build(),
        fixture.add_current_versions(build_recovery(RECOVERY_SEED).set_payer(3).build()),
        build_transaction(1, 50, 0, build_item_transfer(1, 9)),
    ];
    assert_eq!(fixture.execute_transactions(&block), [APPLIED; 2]);
    let account = restore_snapshot(&fixture.ledger).get_account(AccountId(1)).unwrap();
    let (height, recovery_key) = (fixture.ledger.get_height(), Some(derive_key(RECOVERY_SEED)));
    assert_eq!(account.key_change, Some(AccountKeyChange { height, recovery_key }));
    assert_eq!((account.public_key, fixture.get_item(1)), (derive_key(7), build_item(1)));
}

#[test]
fn recovery_works_in_a_full_state_and_only_with_the_current_recovery_key() {
    let mut fixture = create_protected_fixture();
    let replacement = build_recovery_change(Some(51)).add_key(derive_key(RECOVERY_SEED));
    assert_eq!(fixture.execute_group(replacement).outcome, APPLIED);
    fixture.parameters.max_state_bytes = 1;
    assert_eq!(fixture.execute_group(build_recovery(RECOVERY_SEED)).outcome, REFUSED);
    assert_eq!(fixture.execute_group(build_recovery(51)).outcome, APPLIED);
}

#[test]
fn transaction_checked_before_a_change_is_a_no_op_in_every_role() {
    let mut fixture = Fixture::new();
    let block = [
        build_change(9).set_payer(3).build(),
        build_transaction(1, 50, 0, build_transfer(0, 5)),
        GroupBuilder::new(2, build_transfer(0, 5)).set_payer(1).build(),
        GroupBuilder::new(2, build_transfer(0, 5)).add_operation(1, build_transfer(0, 5)).build(),
    ];
    assert_eq!(fixture.execute_transactions(&block), [APPLIED]);
    assert_eq!([0, 1, 2].map(|id| fixture.get_balance(id)), [INITIAL_BALANCE; 3]);
    // They left no replay entry, so the same bodies execute once they are checked with the new key.
    assert_eq!(fixture.execute_transactions(&block), [APPLIED; 3]);
}

#[test]
fn failed_group_changes_no_key() {
    let mut fixture = Fixture::new();
    let expected_account = fixture.ledger.get_account(AccountId(1));
    let group = build_change(9).add_operation(2, build_transfer(0, u64::MAX)).set_payer(2);
    assert_eq!(fixture.execute_group(group).outcome, Outcome::Failed(Failure::InsufficientBalance));
    assert_eq!(restore_snapshot(&fixture.ledger).get_account(AccountId(1)), expected_account);
}

#[test]
fn successor_chain_keeps_the_keys_and_accepts_them_at_once() {
    let mut fixture = create_protected_fixture();
    fixture.execute_group(build_change(9));
    fixture.ledger = fixture.ledger.create_successor(None, [], &fixture.parameters).unwrap();
    assert_eq!(restore_snapshot(&fixture.ledger).get_public_key(AccountId(1)), Some(derive_key(9)));
    assert_eq!(fixture.execute_operations(&[(1, build_transfer(0, 1))]), [APPLIED]);
    assert_eq!(fixture.execute_group(build_recovery(RECOVERY_SEED)).outcome, APPLIED);
}
