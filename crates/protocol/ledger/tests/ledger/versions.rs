//! The versions of items and of recoveries.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_types::Failure::*;
use dervanta_types::Outcome::Failed;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use crate::fixture::*;

const CONFLICT: Outcome = Failed(VersionConflict);
const CANCELLATION: Operation = Operation::CancelListing { item: ItemId(0) };

/// Returns an `operation` of account 0 that accepts `versions` of item 0.
fn sign_operation(versions: &[u64], operation: Operation) -> Transaction {
    add_preconditions(build_transaction(0, 1_000, 0, operation), [build_versions(0, versions)])
}

fn get_listing_version(listing: &Transaction) -> u64 {
    u64::from_le_bytes(listing.body.compute_id(&CHAIN_ID).0[..8].try_into().unwrap())
}

fn build_swap() -> GroupBuilder {
    GroupBuilder::new(0, build_item_transfer(0, 1)).add_operation(1, build_item_transfer(1, 0))
}

fn build_recovery(seed_byte: u8) -> GroupBuilder {
    let public_key = derive_key(seed_byte);
    GroupBuilder::new(2, Operation::RecoverAccount { account: AccountId(1), public_key })
        .add_key(public_key)
        .add_key(derive_key(50))
}

fn build_recovery_change(seed_byte: Option<u8>) -> GroupBuilder {
    let operation = Operation::SetRecoveryKey { recovery_key: seed_byte.map(derive_key) };
    GroupBuilder::new(1, operation).add_key(derive_key(50))
}

fn create_protected_fixture() -> Fixture {
    let mut fixture = Fixture::create_funded(build_parameters());
    assert_eq!(fixture.execute_group(build_recovery_change(Some(50))).outcome, APPLIED);
    fixture
}

#[test]
fn cancellation_and_each_change_of_owner_revoke_a_listing_and_a_swap_for_good() {
    let (item, price) = (ItemId(0), Amount(5));
    let draw = |close_height| build_draw(1, 1, close_height, &[Prize::Item(item)]);
    for operations in [
        vec![(0, CANCELLATION)],
        vec![(0, CANCELLATION), (0, build_listing(0, 900))],
        vec![(0, CANCELLATION), (0, build_item_transfer(0, 2)), (2, build_item_transfer(0, 0))],
        vec![(0, build_item_transfer(0, 2)), (2, build_item_transfer(0, 0))],
        vec![(0, build_item_transfer(0, 0))],
        vec![(0, build_listing(0, 5)), (0, Operation::BuyItem { item, price })],
        vec![(0, draw(9)), (0, Operation::CancelDraw { draw: DrawId(0) })],
        vec![(0, draw(9)), (0, build_ticket_purchase(0, 1))],
    ] {
        let mut fixture = Fixture::new();
        let delayed = [
            sign_operation(&[0], build_listing(0, 1)),
            fixture.add_current_versions(build_swap().build()),
        ];
        for transaction in delayed.chunks(1) {
            assert_eq!(fixture.clone().execute_transactions(transaction), [APPLIED]);
        }
        let outcomes = fixture.execute_operations(&operations);
        assert!(
            outcomes.iter().all(|outcome| matches!(outcome, Outcome::Applied(_))),
            "{outcomes:?}"
        );
        fixture.execute_block(&[]);
        fixture.ledger = restore_snapshot(&fixture.ledger);
        assert_eq!(fixture.get_item(0).owner, Owner::Account(AccountId(0)));
        assert_eq!(fixture.execute_transactions(&delayed), [CONFLICT; 2], "{operations:?}");
    }
}

#[test]
fn transfer_without_a_version_fails_after_the_item_returns() {
    let (item, price) = (ItemId(0), Amount(5));
    let draw = build_draw(1, 1, 9, &[Prize::Item(item)]);
    let gift = (2, build_item_transfer(0, 0));
    let round_trips = [
        vec![(0, build_item_transfer(0, 2)), gift.clone()],
        vec![(0, build_listing(0, 5)), (2, Operation::BuyItem { item, price }), gift],
        vec![(0, draw.clone()), (0, Operation::CancelDraw { draw: DrawId(0) })],
    ];
    let is_applied = |outcome: &Outcome| matches!(outcome, Outcome::Applied(_));
    for operation in [build_item_transfer(0, 1), Operation::BurnItem { item }, draw] {
        for round_trip in &round_trips {
            let mut fixture = Fixture::new();
            let [delayed, later] =
                [0, 1].map(|salt| build_transaction(0, 1_000, salt, operation.clone()));
            let delayed = [delayed];
            assert!(is_applied(&fixture.clone().execute_transactions(&delayed)[0]));
            assert!(fixture.execute_operations(round_trip).iter().all(is_applied));
            assert_eq!(fixture.execute_transactions(&delayed), [Failed(PreconditionRequired)]);
            let later = fixture.add_current_versions(later);
            assert!(is_applied(&fixture.execute_transactions(&[later])[0]));
        }
    }
}

#[test]
fn later_transaction_of_a_signer_prevails_in_either_order_of_arrival() {
    let listing = sign_operation(&[0], build_listing(0, 1));
    for (operation, expected_price) in
        [(CANCELLATION, None), (build_listing(0, 9), Some(Amount(9)))]
    {
        let later = sign_operation(&[0, get_listing_version(&listing)], operation);
        for (block, expected_outcome) in
            [([listing.clone(), later.clone()], APPLIED), ([later, listing.clone()], CONFLICT)]
        {
            let mut fixture = Fixture::new();
            assert_eq!(fixture.execute_transactions(&block), [APPLIED, expected_outcome]);
            assert_eq!(fixture.get_item(0).price, expected_price);
        }
    }
}

#[test]
fn versions_match_their_specification() {
    let derive_version = |domain, height, id: u64, old_version: u64| {
        let hash = hash_value(domain, &(derive_randomness(Height(height)), id, old_version));
        RecordVersion(u64::from_le_bytes(hash.0[..8].try_into().unwrap()))
    };
    let mut fixture = create_protected_fixture();
    let proof = fixture.ledger.prove_key_history(AccountId(1)).unwrap();
    assert!(proof.is_under_root(&RootKind::KEY_HISTORIES.find_root(&fixture.ledger.list_roots())));
    assert_eq!(
        proof.leaf[0].recovery_version,
        derive_version("dervanta/recovery-version", 1, 1, 0)
    );

    let listing = sign_operation(&[0], build_listing(0, 1));
    let version = get_listing_version(&listing);
    fixture.execute_block(&[listing]);
    assert_eq!(fixture.get_item(0).version, RecordVersion(version));
    fixture.execute_block(&[sign_operation(&[version], CANCELLATION)]);
    assert_eq!(fixture.get_item(0).version, derive_version("dervanta/item-version", 3, 0, version));
}

#[test]
fn fails_with_a_receipt_without_a_required_precondition() {
    let (item, fixture) = (ItemId(0), create_protected_fixture());
    let sponsor = |operation| GroupBuilder::new(0, operation).set_payer(1).build();
    let mut sequenced = build_transaction(0, 50, 0, build_listing(0, 1));
    sequenced.body.set_extension(TransactionExtension::ListingSequence(1));
    for transaction in [
        build_transaction(0, 1_000, 0, build_listing(0, 1)),
        sequenced,
        set_max_fee(build_transaction(0, 50, 0, CANCELLATION), None),
        build_swap().build(),
        add_preconditions(build_swap().build(), [build_versions(0, &[0])]),
        sponsor(build_item_transfer(0, 1)),
        sponsor(Operation::BurnItem { item }),
        sponsor(build_draw(1, 1, 9, &[Prize::Item(item)])),
        build_recovery(7).build(),
        build_recovery_change(None).build(),
    ] {
        let receipt = fixture
            .clone()
            .execute_block(std::slice::from_ref(&transaction))
            .results
            .receipts
            .remove(0);
        assert_eq!((receipt.outcome, receipt.group), (Failed(PreconditionRequired), None));
        let complete = fixture.add_current_versions(set_max_fee(transaction, Some(u64::MAX)));
        let outcomes = fixture.clone().execute_transactions(&[complete]);
        assert!(matches!(outcomes[..], [Outcome::Applied(_)]), "{outcomes:?}");
    }
}

#[test]
fn record_that_the_group_creates_needs_no_precondition() {
    let (public_key, amount) = (derive_key(7), Amount(0));
    let (owner, new_key) = (Cosigner::Account(AccountId(0)), Cosigner::Key(public_key));
    let recovery_change = Operation::SetRecoveryKey { recovery_key: Some(derive_key(8)) };
    let group = GroupBuilder::new(0, Operation::MintItem { name: String::new() })
        .add_entry(owner, build_listing(0, 1), 1)
        .add_operation(0, Operation::CreateAccount { public_key, amount })
        .add_entry(new_key, recovery_change.clone(), 0)
        .add_entry(owner, build_item_transfer(0, 2), 3);
    let outcomes = Fixture::new().execute_transactions(&[group.build()]);
    assert_eq!(outcomes, [Outcome::Applied(Created::Item(ItemId(ITEM_COUNT)))]);

    let group = GroupBuilder::new(3, Operation::ChangeKey { public_key })
        .add_entry(new_key, recovery_change, 0)
        .add_operation(0, Operation::CreateAccount { public_key, amount })
        .add_entry(owner, build_item_transfer(20, 2), 2);
    let expected = [PreconditionKey::Recovery(AccountId(3)), PreconditionKey::Item(ItemId(20))];
    assert_eq!(group.build().body.list_required_preconditions(), expected);
}

#[test]
fn precondition_of_a_missing_record_fails() {
    let mut fixture = Fixture::new();
    fixture.execute_operations(&[(0, Operation::BurnItem { item: ItemId(0) })]);
    let block = [
        PreconditionKey::Item(ItemId(0)),
        PreconditionKey::Item(ItemId(ITEM_COUNT)),
        PreconditionKey::Recovery(AccountId(ACCOUNT_COUNT)),
    ]
    .map(|key| {
        add_preconditions(
            build_transaction(0, 50, 0, build_transfer(1, 1)),
            [Precondition::new(key, 0)],
        )
    });
    assert_eq!(
        fixture.execute_transactions(&block),
        [UnknownItem, UnknownItem, UnknownAccount].map(Failed)
    );
}

#[test]
fn values_of_version_3_are_the_first_versions() {
    let mut fixture = Fixture { version: 3, ..Fixture::new() };
    let mut block =
        [build_transaction(0, 50, 0, build_listing(0, 1)), build_recovery_change(Some(50)).build()];
    for transaction in &mut block {
        transaction.body.set_extension(TransactionExtension::ListingSequence(77));
    }
    assert_eq!(fixture.execute_transactions(&block), [APPLIED; 2]);
    fixture.version = 4;
    let sign_recovery = |version| {
        add_preconditions(
            build_recovery(7).build(),
            [Precondition::new(PreconditionKey::Recovery(AccountId(1)), version)],
        )
    };
    let block = [
        sign_operation(&[0], CANCELLATION),
        sign_operation(&[77], CANCELLATION),
        sign_recovery(0),
        sign_recovery(1),
    ];
    assert_eq!(fixture.execute_transactions(&block), [CONFLICT, APPLIED, CONFLICT, APPLIED]);
}

#[test]
fn signature_of_version_3_takes_no_repurchased_item_after_the_upgrade() {
    let mut fixture = Fixture { version: 3, ..Fixture::new() };
    let operations = [
        build_item_transfer(0, 2),
        Operation::BurnItem { item: ItemId(0) },
        build_draw(1, 2, 1_000_000, &[Prize::Item(ItemId(0))]),
    ];
    let old_block = operations.clone().map(|operation| build_transaction(0, 50, 9, operation));
    for (seller, buyer) in [(0, 1), (1, 0)] {
        fixture.apply_operations(&[(seller, build_listing(0, 100))]);
        let purchase = Operation::BuyItem { item: ItemId(0), price: Amount(100) };
        fixture.apply_operations(&[(buyer, purchase)]);
    }
    fixture.version = 5;
    fixture.ledger.assign_item_versions();
    assert_eq!(fixture.execute_transactions(&old_block), [Failed(PreconditionRequired); 3]);
    assert_eq!(fixture.get_item(0).owner, Owner::Account(AccountId(0)));
    for operation in operations {
        let outcomes = fixture.clone().execute_transactions(&[sign_operation(&[1], operation)]);
        assert!(matches!(outcomes[..], [Outcome::Applied(_)]), "{outcomes:?}");
    }
}

#[test]
fn recoveries_from_one_state_do_not_tie() {
    let groups = [
        build_recovery(7),
        build_recovery(8),
        build_recovery_change(None),
        build_recovery_change(Some(50)),
    ];
    let fixture = create_protected_fixture();
    let transactions = groups.map(|group| fixture.add_current_versions(group.build()));
    for later in &transactions {
        for delayed in transactions.iter().filter(|&delayed| delayed != later) {
            let mut fixture = fixture.clone();
            assert_eq!(fixture.execute_transactions(std::slice::from_ref(later)), [APPLIED]);
            fixture.ledger = restore_snapshot(&fixture.ledger);
            assert_eq!(fixture.execute_transactions(std::slice::from_ref(delayed)), [CONFLICT]);
        }
    }
}

#[test]
fn neither_a_thief_nor_a_failed_group_invalidates_a_signed_recovery() {
    let mut fixture = create_protected_fixture();
    let recovery = fixture.add_current_versions(build_recovery(7).build());
    for public_key in (100..120).map(derive_key) {
        let change = GroupBuilder::new(1, Operation::ChangeKey { public_key }).add_key(public_key);
        assert_eq!(fixture.execute_group(change).outcome, APPLIED);
        let removal = GroupBuilder::new(1, Operation::SetRecoveryKey { recovery_key: None });
        assert_eq!(fixture.execute_group(removal).outcome, Failed(RecoveryKeyRequired));
    }
    let group = build_recovery(8).add_operation(2, build_transfer(0, u64::MAX));
    assert_eq!(fixture.execute_group(group).outcome, Failed(InsufficientBalance));
    assert_eq!(fixture.execute_transactions(&[recovery]), [APPLIED]);
}

fn derive_numbered_key(number: u32) -> Ed25519PublicKey {
    SigningKey::from_seed(&hash_value("test/key", &number).0).get_public_key()
}

fn change_key(fixture: &mut Fixture, public_key: Ed25519PublicKey) -> Outcome {
    let change = GroupBuilder::new(1, Operation::ChangeKey { public_key }).add_key(public_key);
    execute_in_next_block(fixture, change)
}

fn recover_account(fixture: &mut Fixture, public_key: Ed25519PublicKey) -> Outcome {
    let operation = Operation::RecoverAccount { account: AccountId(1), public_key };
    let recovery = GroupBuilder::new(2, operation).add_key(public_key).add_key(derive_key(50));
    execute_in_next_block(fixture, recovery)
}

fn execute_in_next_block(fixture: &mut Fixture, group: GroupBuilder) -> Outcome {
    let mut transaction = fixture.add_current_versions(group.build());
    transaction.body.expiry = fixture.ledger.get_height().get_next();
    fixture.execute_transactions(&[transaction])[0]
}

#[test]
fn frequent_key_changes_forget_no_replaced_key() {
    let mut fixture = create_protected_fixture();
    for seed_byte in 100..117 {
        assert_eq!(change_key(&mut fixture, derive_key(seed_byte)), APPLIED);
    }
    assert_eq!(change_key(&mut fixture, get_public_key()), Failed(WeakPublicKey));
}

#[test]
fn thief_at_the_limit_of_changes_blocks_neither_a_recovery_nor_a_later_change() {
    let mut fixture = create_protected_fixture();
    fixture.parameters.round_interval_ms = 86_400_000 / 700;
    let last_height = Height(fixture.ledger.get_height().0 + 1 + 700);
    let (mut keys, limit) = ((0..).map(derive_numbered_key), Failed(KeyChangeLimitExceeded));
    for recovery_count in 0..=MAX_RECOVERY_COUNT {
        for key in keys.by_ref().take(MAX_KEY_CHANGE_COUNT) {
            assert_eq!(change_key(&mut fixture, key), APPLIED);
        }
        let key = keys.next().unwrap();
        assert_eq!(change_key(&mut fixture, key), limit);
        let expected_outcome = if recovery_count < MAX_RECOVERY_COUNT { APPLIED } else { limit };
        assert_eq!(recover_account(&mut fixture, key), expected_outcome);
    }
    fixture.ledger = restore_snapshot(&fixture.ledger);
    while fixture.ledger.get_height() < last_height {
        assert_eq!(recover_account(&mut fixture, get_public_key()), Failed(WeakPublicKey));
    }
    let count_entries = |fixture: &Fixture| {
        fixture.ledger.prove_key_history(AccountId(1)).unwrap().leaf[0].replaced_keys.len()
    };
    assert_eq!(count_entries(&fixture), 576);
    (0..700).for_each(|_| drop(fixture.execute_block(&[])));
    assert_eq!(change_key(&mut fixture, get_public_key()), APPLIED);
    assert_eq!(count_entries(&fixture), 1);
}
