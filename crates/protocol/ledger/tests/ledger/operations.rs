//! Fees, and the effect and failure order of each operation.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::*;

use crate::fixture::*;

fn build_item_transfer(item: u64, recipient: u32) -> Operation {
    Operation::TransferItem { item: ItemId(item), recipient: AccountId(recipient) }
}

fn build_item_purchase(item: u64, price: u64) -> Operation {
    Operation::BuyItem { item: ItemId(item), price: Amount(price) }
}

/// Where possible a case also fails the later checks, which fixes the order of the checks.
#[test]
fn failed_operation_reports_first_failed_check_and_only_pays_fee() {
    use Failure::*;
    const UNKNOWN: u64 = 1 << 50;
    let [own_item, other_item, unknown_item] = [0, 1, UNKNOWN].map(|id| Prize::Item(ItemId(id)));
    let [one_coin, max_coins] = [1, u64::MAX].map(|amount| Prize::Coins(Amount(amount)));
    let create_account =
        |public_key| Operation::CreateAccount { public_key, amount: Amount(INITIAL_BALANCE) };
    let cancel_listing = |item| Operation::CancelListing { item: ItemId(item) };
    let cancel_draw = |draw| Operation::CancelDraw { draw: DrawId(draw) };

    let mut initial = Fixture::new();
    initial.execute_operations(&[
        (1, build_listing(1, 5_000)),
        (1, build_draw(1 << 63, 5, 9, &[one_coin])),
        (0, build_draw(1, 5, 9, &[Prize::Item(ItemId(20))])),
        (2, build_ticket_purchase(1, 1)),
        (0, build_draw(1, 5, 9, &[one_coin])),
        (0, cancel_draw(2)),
    ]);
    let pay_fee = |operation: &Operation| {
        let body = build_transaction(0, 0, 0, operation.clone()).body;
        let unit_count = 1 + body.count_surcharged_prizes(initial.get_rules()) as usize;
        let mut fixture = initial.clone();
        fixture.execute_operations(&vec![(0, build_transfer(0, 0)); unit_count]);
        fixture
    };
    let get_roots = |fixture: &Fixture| {
        let summary = fixture.ledger.get_summary();
        (summary.accounts, summary.items, summary.draws)
    };

    for (operation, expected_failure) in [
        (create_account(Ed25519PublicKey([0; 32])), WeakPublicKey),
        (create_account(get_public_key()), InsufficientBalance),
        (build_transfer(u32::MAX, u64::MAX), UnknownAccount),
        (build_transfer(0, initial.get_balance(0) - FEE + 1), InsufficientBalance),
        (build_item_transfer(UNKNOWN, u32::MAX), UnknownItem),
        (build_item_transfer(1, u32::MAX), NotItemOwner),
        (build_item_transfer(20, 1), NotItemOwner),
        (build_item_transfer(0, u32::MAX), UnknownAccount),
        (build_listing(UNKNOWN, 1), UnknownItem),
        (build_listing(20, 1), NotItemOwner),
        (cancel_listing(UNKNOWN), UnknownItem),
        (cancel_listing(2), NotItemOwner),
        (Operation::BurnItem { item: ItemId(UNKNOWN) }, UnknownItem),
        (Operation::BurnItem { item: ItemId(20) }, NotItemOwner),
        (build_item_purchase(UNKNOWN, u64::MAX), UnknownItem),
        (build_item_purchase(2, 0), ItemNotListed),
        (build_item_purchase(1, 5_001), PriceMismatch),
        (build_item_purchase(1, 5_000), InsufficientBalance),
        (build_draw(1, 3, 2, &[max_coins, unknown_item]), CloseTimePassed),
        (build_draw(1, 3, 3, &[max_coins, unknown_item, other_item]), UnknownItem),
        (build_draw(1, 3, 3, &[max_coins, other_item, unknown_item]), NotItemOwner),
        (build_draw(1, 3, 3, &[own_item, own_item, unknown_item]), NotItemOwner),
        (build_draw(1, 3, 3, &[own_item, max_coins, one_coin]), InsufficientBalance),
        (build_ticket_purchase(UNKNOWN, 1), UnknownDraw),
        (build_ticket_purchase(2, 6), DrawNotOpen),
        (build_ticket_purchase(0, 6), SoldOut),
        (build_ticket_purchase(0, 2), InsufficientBalance),
        (cancel_draw(UNKNOWN), UnknownDraw),
        (cancel_draw(0), NotDrawCreator),
        (cancel_draw(2), DrawNotOpen),
        (cancel_draw(1), DrawHasTickets),
    ] {
        let mut fixture = initial.clone();
        let outcomes = fixture.execute_operations(&[(0, operation.clone())]);
        assert_eq!(outcomes, [Outcome::Failed(expected_failure)], "{operation:?}");
        assert_eq!(get_roots(&fixture), get_roots(&pay_fee(&operation)), "{operation:?}");
    }
}

#[test]
fn credits_fees_after_last_transaction() {
    let outcomes = Fixture::new().execute_operations(&[
        (0, build_transfer(1, 1)),
        (FEE_RECIPIENT, build_transfer(1, INITIAL_BALANCE - FEE + 1)),
    ]);
    assert_eq!(outcomes, [APPLIED, Outcome::Failed(Failure::InsufficientBalance)]);
}

#[test]
fn creates_accounts_and_items_with_consecutive_ids() {
    let mut fixture = Fixture::new();
    let mint_item = |name: &str| (3, Operation::MintItem { name: name.to_owned() });
    let names = ["sword", "", "盾"];
    let account = Account::new(get_public_key(), Amount(30));
    let creation = Operation::CreateAccount { public_key: account.public_key, amount: Amount(30) };

    let outcomes = fixture.execute_operations(&[(0, creation)]);
    assert_eq!(outcomes, [Outcome::Applied(Created::Account(AccountId(ACCOUNT_COUNT)))]);
    assert_eq!(fixture.ledger.get_account(AccountId(ACCOUNT_COUNT)), Some(account));
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - FEE - 30);

    let outcomes = fixture.execute_operations(&names.map(mint_item));
    for ((name, outcome), id) in names.into_iter().zip(outcomes).zip(ITEM_COUNT..) {
        assert_eq!(outcome, Outcome::Applied(Created::Item(ItemId(id))));
        assert_eq!(fixture.get_item(id), Item { name: name.to_owned(), ..build_item(3) });
    }
}

#[test]
fn purchase_exchanges_item_and_coins_once() {
    let mut fixture = Fixture::new();
    let outcomes = fixture.execute_operations(&[
        (0, build_listing(0, 50)),
        (1, build_item_purchase(0, 50)),
        (2, build_item_purchase(0, 50)),
    ]);
    assert_eq!(outcomes, [APPLIED, APPLIED, Outcome::Failed(Failure::ItemNotListed)]);
    assert_eq!(clear_version(fixture.get_item(0)), Item { issuer: AccountId(0), ..build_item(1) });
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - FEE + 50);
    assert_eq!(fixture.get_balance(1), INITIAL_BALANCE - FEE - 50);
}

#[test]
fn transfer_escrow_and_cancellation_clear_listing() {
    for (operation, expected_owner) in [
        (build_item_transfer(0, 1), Owner::Account(AccountId(1))),
        (build_draw(1, 1, 9, &[Prize::Item(ItemId(0))]), Owner::Draw(DrawId(0))),
        (Operation::CancelListing { item: ItemId(0) }, Owner::Account(AccountId(0))),
    ] {
        let mut fixture = Fixture::new();
        fixture.execute_operations(&[(0, build_listing(0, 0))]);
        assert_eq!(fixture.get_item(0).price, Some(Amount(0)));
        fixture.execute_operations(&[(0, operation)]);
        let Item { owner, price, .. } = fixture.get_item(0);
        assert_eq!((owner, price), (expected_owner, None));
    }
}

#[test]
fn ids_far_beyond_the_tables_are_unknown_to_reads_and_operations() {
    let mut fixture = Fixture::new();
    for index in (11..=64).map(|bit_count| u64::MAX >> (64 - bit_count)) {
        let (account, item, draw) = (AccountId(index as u32), ItemId(index), DrawId(index));
        let (ledger, price) = (&fixture.ledger, Amount(1));
        assert_eq!((ledger.get_account(account), ledger.prove_account(account)), (None, None));
        assert_eq!(ledger.get_public_key(account), None);
        assert_eq!((ledger.get_item(item), ledger.prove_item(item)), (None, None));
        assert_eq!((ledger.get_draw(draw), ledger.prove_draw(draw)), (None, None));
        assert!(!ledger.is_included(&TransactionId([0; 32]), Height(index)));

        let cases = [
            (Operation::Transfer { recipient: account, amount: price }, Failure::UnknownAccount),
            (
                Operation::TransferItem { item: ItemId(0), recipient: account },
                Failure::UnknownAccount,
            ),
            (Operation::ListItem { item, price }, Failure::UnknownItem),
            (Operation::BuyItem { item, price }, Failure::UnknownItem),
            (Operation::BurnItem { item }, Failure::UnknownItem),
            (build_draw(1, 1, 1_000, &[Prize::Item(item)]), Failure::UnknownItem),
            (Operation::BuyTickets { draw, ticket_count: u32::MAX }, Failure::UnknownDraw),
            (Operation::CancelDraw { draw }, Failure::UnknownDraw),
        ];
        let salt = u64::from(index.count_ones());
        let transactions = Vec::from_iter(cases.iter().flat_map(|(operation, _)| {
            [0, account.0].map(|sender| {
                fixture.add_current_versions(build_transaction(sender, 60, salt, operation.clone()))
            })
        }));
        // An item or draw ID above 53 bits is malformed, so its operation has no receipt.
        let receipt_count = if index >> 53 == 0 { cases.len() } else { 2 };
        let expected = &cases.map(|(_, failure)| Outcome::Failed(failure))[..receipt_count];
        assert_eq!(fixture.execute_transactions(&transactions), expected, "index {index}");
    }
}
