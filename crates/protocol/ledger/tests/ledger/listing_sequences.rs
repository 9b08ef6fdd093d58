//! The sequence numbers that order listings in blocks of versions 2 and 3.

use dervanta_types::*;

use crate::fixture::*;

const STALE: Outcome = Outcome::Failed(Failure::StaleListing);
const CANCELLATION: Operation = Operation::CancelListing { item: ItemId(0) };

fn create_fixture() -> Fixture {
    Fixture { version: 3, ..Fixture::new() }
}

pub fn get_first_listing_sequence(height: Height) -> u64 {
    (height.0 + 61) << 20
}

fn compute_cancellation_sequence(max_height: Height) -> u64 {
    (1 << 52) + get_first_listing_sequence(max_height.get_next()) - 1
}

fn add_sequence(sender: u32, sequence: u64, operation: Operation) -> Transaction {
    let mut transaction = build_transaction(sender, 12, 0, operation);
    transaction.body.extensions.push(TransactionExtension::ListingSequence(sequence));
    transaction
}

#[test]
fn delayed_listing_replaces_neither_a_later_price_nor_a_later_cancellation() {
    let first = get_first_listing_sequence(Height(0));
    for (operation, expected_price) in
        [(build_listing(0, 1_000), Some(1_000)), (CANCELLATION, None)]
    {
        let mut fixture = create_fixture();
        assert_eq!(
            fixture.execute_transactions(&[add_sequence(0, first + 1, operation)]),
            [APPLIED]
        );
        fixture.ledger = restore_snapshot(&fixture.ledger);
        let outcomes = fixture.execute_transactions(&[
            add_sequence(0, first, build_listing(0, 1)),
            add_sequence(0, first, CANCELLATION),
            set_max_fee(
                build_transaction(0, 1 + MAX_EXPIRY_DISTANCE, 0, build_listing(0, 1)),
                None,
            ),
        ]);
        assert_eq!(outcomes, [STALE; 3]);
        assert_eq!(fixture.get_item(0).price, expected_price.map(Amount));
    }
}

#[test]
fn listings_of_format_1_are_ordered_by_expiry() {
    let block = [
        (51, build_listing(0, 1_000)),
        (50, build_listing(0, 1)),
        (51, CANCELLATION),
        (52, CANCELLATION),
        (50, build_listing(0, 2)),
    ]
    .map(|(expiry, operation)| set_max_fee(build_transaction(0, expiry, 0, operation), None));
    let not_listed = Outcome::Failed(Failure::ItemNotListed);
    assert_eq!(
        create_fixture().execute_transactions(&block),
        [APPLIED, STALE, APPLIED, not_listed, STALE]
    );
}

/// The item would store less than the sequence number of either, so the earlier one would apply too.
#[test]
fn listing_without_a_sequence_is_limited_to_the_validity_of_format_1() {
    let mut fixture = create_fixture();
    let block = [(61, 500), (125, 1_000), (120, 1), (62, 2)]
        .map(|(expiry, price)| build_transaction(0, expiry, 0, build_listing(0, price)));
    let outcomes = fixture.execute_transactions(&block);
    assert_eq!(fixture.get_item(0).price, Some(Amount(500)));
    assert_eq!(outcomes, [APPLIED]);
}

#[test]
fn largest_sequence_blocks_neither_its_owner_nor_the_next_one() {
    let mut fixture = Fixture { version: 2, ..Fixture::new() };
    fixture.execute_block(&[add_sequence(0, (1 << SALT_BIT_COUNT) - 1, build_listing(0, 1))]);
    let outcomes = fixture.execute_transactions(&[
        add_sequence(0, get_first_listing_sequence(Height(1)), build_listing(0, 2)),
        build_transaction(1, 12, 0, Operation::BuyItem { item: ItemId(0), price: Amount(2) }),
        add_sequence(1, 0, build_listing(0, 3)),
    ]);
    assert_eq!(outcomes, [APPLIED; 3]);
}

#[test]
fn sequence_survives_an_escrow_that_returns_the_item() {
    let outcomes = create_fixture().execute_transactions(&[
        add_sequence(0, 2, build_listing(0, 1_000)),
        build_transaction(0, 12, 0, build_draw(1, 1, 9, &[Prize::Item(ItemId(0))])),
        build_transaction(0, 12, 0, Operation::CancelDraw { draw: DrawId(0) }),
        add_sequence(0, 1, build_listing(0, 1)),
    ]);
    assert_eq!(outcomes[2..], [APPLIED, STALE]);
}

#[test]
fn listing_from_the_future_fails_and_a_cancellation_may_have_the_largest_sequence() {
    let (limit, max_sequence) = (get_first_listing_sequence(Height(1)), (1 << SALT_BIT_COUNT) - 1);
    let block = [
        add_sequence(0, max_sequence, build_listing(0, 1)),
        add_sequence(0, limit, build_listing(0, 1)),
        add_sequence(0, limit - 1, build_listing(0, 2)),
        add_sequence(0, max_sequence, CANCELLATION),
    ];
    let mut fixture = create_fixture();
    assert_eq!(fixture.execute_transactions(&block), [STALE, STALE, APPLIED, APPLIED]);
    assert_eq!(
        fixture.execute_transactions(&[add_sequence(0, limit, build_listing(0, 3))]),
        [APPLIED]
    );
    let outcomes = Fixture { version: 2, ..Fixture::new() }.execute_transactions(&block);
    assert_eq!(outcomes, [APPLIED, APPLIED, STALE, APPLIED]);
}

#[test]
fn cancellation_wins_a_tie_and_a_delayed_listing_loses_it() {
    for (first, second, expected_outcome) in [
        (CANCELLATION, build_listing(0, 1), STALE),
        (build_listing(0, 1_000), build_listing(0, 1), STALE),
        (build_listing(0, 1), CANCELLATION, APPLIED),
    ] {
        let block = [first, second].map(|operation| add_sequence(0, 5, operation));
        assert_eq!(create_fixture().execute_transactions(&block), [APPLIED, expected_outcome]);
        let mut fixture = Fixture { version: 2, ..Fixture::new() };
        assert_eq!(fixture.execute_transactions(&block), [APPLIED; 2]);
    }
}

#[test]
fn operations_of_one_group_do_not_revoke_each_other() {
    let group = GroupBuilder::new(0, CANCELLATION)
        .add_operation(0, build_listing(0, 1))
        .add_operation(0, build_listing(0, 2));
    let (mut fixture, mut transaction) = (create_fixture(), group.build());
    transaction.body.extensions.insert(0, TransactionExtension::ListingSequence(5));
    let block = [transaction, add_sequence(0, 5, build_listing(0, 3))];
    assert_eq!(fixture.execute_transactions(&block), [APPLIED, STALE]);
    assert_eq!(fixture.get_item(0).price, Some(Amount(2)));
}

#[test]
fn cancellation_removes_only_a_listing_up_to_its_height_bound() {
    for (version, max_height, expected_outcome, expected_price) in
        [(3, 0, STALE, Some(Amount(5_000))), (3, 1, APPLIED, None), (2, 0, APPLIED, None)]
    {
        let mut fixture = Fixture { version, ..Fixture::new() };
        fixture.execute_block(&[]);
        let sequence = get_first_listing_sequence(Height(1));
        fixture.execute_block(&[add_sequence(0, sequence, build_listing(0, 5_000))]);
        let cancellation =
            add_sequence(0, compute_cancellation_sequence(Height(max_height)), CANCELLATION);
        assert_eq!(fixture.execute_transactions(&[cancellation]), [expected_outcome]);
        assert_eq!(fixture.get_item(0).price, expected_price);
    }
}

#[test]
fn applied_cancellation_revokes_a_pending_listing_above_its_height_bound() {
    for version in [2, 3] {
        let mut fixture = Fixture { version, ..Fixture::new() };
        let [earlier, later] = [0, 1].map(|offset| {
            add_sequence(0, compute_cancellation_sequence(Height(0)) - offset, CANCELLATION)
        });
        fixture.execute_block(&[earlier]);
        let listing =
            add_sequence(0, get_first_listing_sequence(Height(2)) - 1, build_listing(0, 1));
        assert_eq!(fixture.execute_transactions(&[later, listing]), [APPLIED, STALE]);
    }
}

fn build_ordered_group(sequence: u64, group: GroupBuilder) -> Transaction {
    let mut transaction = group.build();
    transaction.body.extensions.insert(0, TransactionExtension::ListingSequence(sequence));
    transaction
}

fn build_item_transfer(recipient: u32) -> Operation {
    Operation::TransferItem { item: ItemId(0), recipient: AccountId(recipient) }
}

#[test]
fn cancellation_that_shares_its_number_revokes_every_listing_before_its_block() {
    let limit = get_first_listing_sequence(Height(1));
    for (signer, operation) in
        [(1, build_listing(1, 70)), (0, Operation::SetRecoveryKey { recovery_key: None })]
    {
        let group = GroupBuilder::new(0, CANCELLATION).add_operation(signer, operation);
        let mut fixture = create_fixture();
        let block =
            [build_ordered_group(5, group), add_sequence(0, limit - 1, build_listing(0, 5))];
        assert_eq!(fixture.execute_transactions(&block), [APPLIED, STALE]);
        let block = [add_sequence(0, limit + 1, build_listing(0, 9))];
        assert_eq!(fixture.execute_transactions(&block), [APPLIED]);
    }
}

#[test]
fn group_that_cancels_and_lists_an_item_is_ordered_as_its_listing() {
    let build_group = |sequence, price| {
        let group = GroupBuilder::new(0, CANCELLATION).add_operation(0, build_listing(0, price));
        build_ordered_group(sequence, group)
    };
    let cancellation_sequence = compute_cancellation_sequence(Height(0));
    for (transaction, expected_outcome, expected_price) in [
        (add_sequence(0, 6, build_listing(0, 900)), APPLIED, Some(900)),
        (build_group(6, 900), APPLIED, Some(900)),
        (add_sequence(0, cancellation_sequence, CANCELLATION), APPLIED, None),
        (add_sequence(0, 4, build_listing(0, 900)), STALE, Some(70)),
        (build_group(4, 900), STALE, Some(70)),
    ] {
        let mut fixture = create_fixture();
        let outcomes = fixture.execute_transactions(&[build_group(5, 70), transaction]);
        assert_eq!(outcomes, [APPLIED, expected_outcome]);
        assert_eq!(fixture.get_item(0).price, expected_price.map(Amount));
    }
}

#[test]
fn item_that_returns_within_a_transaction_keeps_its_sequence() {
    let start_group = || GroupBuilder::new(0, build_item_transfer(1));
    let return_by_transfer = || start_group().add_operation(1, build_item_transfer(0));
    let return_by_purchase = || {
        (start_group().add_operation(1, build_listing(0, 1)))
            .add_operation(0, Operation::BuyItem { item: ItemId(0), price: Amount(1) })
    };
    for build_return in [&return_by_transfer as &dyn Fn() -> GroupBuilder, &return_by_purchase] {
        for (version, sequence, expected) in [(3, 5, STALE), (3, 10, APPLIED), (2, 5, APPLIED)] {
            let execute_block = |block: &[Transaction]| {
                Fixture { version, ..Fixture::new() }.execute_transactions(block)
            };
            let cancellation = add_sequence(0, 9, CANCELLATION);
            let sale = build_return().add_operation(0, build_listing(0, 500));
            let block = [cancellation.clone(), build_ordered_group(sequence, sale)];
            assert_eq!(execute_block(&block), [APPLIED, expected]);

            let listing = add_sequence(0, sequence, build_listing(0, 500));
            let block = [cancellation, build_ordered_group(1, build_return()), listing];
            assert_eq!(execute_block(&block), [APPLIED, APPLIED, expected]);
        }
    }
}
