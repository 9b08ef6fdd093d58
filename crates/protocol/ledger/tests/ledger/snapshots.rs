//! Snapshot framing, and the rejection of invalid snapshots and allocations.

use dervanta_crypto::Hash;
use dervanta_ledger::{InvariantError, Ledger, LedgerSnapshotError, SNAPSHOT_VERSION};
use dervanta_types::*;

use crate::fixture::*;

/// Returns a state at height 1 in which draw 0 holds item 0 and has `purchase_count` purchases.
fn create_ledger(buyer: u32, purchase_count: u64) -> Ledger {
    let mut fixture = Fixture::create_funded(build_parameters());
    let creation = build_transaction(0, 9, 0, build_draw(0, 1 << 20, 9, &[Prize::Item(ItemId(0))]));
    let purchases = (0..purchase_count)
        .map(|salt| build_transaction(buyer, 9, salt, build_ticket_purchase(0, 1)));
    fixture.execute_block(&Vec::from_iter([creation].into_iter().chain(purchases)));
    fixture.ledger
}

#[test]
fn reads_several_frames_and_no_trailing_byte() {
    let mut builder = build_allocation();
    // The names exceed the capacity of the ledger's dictionary.
    (0..140_000).for_each(|index| builder.add_item(Item::new(AccountId(0), index.to_string())));
    (0..2_000).for_each(|_| builder.add_item(Item::new(AccountId(1), "x".repeat(128))));
    let ledger = builder.build(&build_parameters()).unwrap();
    let (summary, bytes) =
        (ledger.get_summary(), [encode_snapshot(&ledger), b"next".to_vec()].concat());
    let mut reader = bytes.as_slice();
    let restored = Ledger::read_snapshot(&mut reader, &summary, &[]).unwrap();
    assert_eq!(restored.get_item(ItemId(ITEM_COUNT + 139_999)).unwrap().name, "139999");
    assert_eq!(reader, b"next");
}

#[test]
fn rejects_every_truncation_and_bit_flip() {
    let ledger = create_ledger(1, 2);
    let (snapshot, summary) = (encode_snapshot(&ledger), ledger.get_summary());
    for offset in 0..snapshot.len() {
        let result = Ledger::read_snapshot(&snapshot[..offset], &summary, &[]);
        assert!(matches!(result, Err(LedgerSnapshotError::Io(_))), "truncated at offset {offset}");
        for bit_index in 0..8 {
            let mut corrupted = snapshot.clone();
            corrupted[offset] ^= 1 << bit_index;
            let result = Ledger::read_snapshot(corrupted.as_slice(), &summary, &[]);
            assert!(result.is_err(), "bit_index {bit_index} flipped at offset {offset}");
        }
    }
}

#[test]
fn rejects_unknown_version_and_oversized_frame() {
    let summary = Fixture::new().ledger.get_summary();
    let result = Ledger::read_snapshot([9].as_slice(), &summary, &[]);
    assert!(matches!(result, Err(LedgerSnapshotError::UnsupportedVersion(9))));
    let result =
        Ledger::read_snapshot([SNAPSHOT_VERSION, 255, 255, 255, 255].as_slice(), &summary, &[]);
    assert!(matches!(result, Err(LedgerSnapshotError::FrameTooLarge(_))));
}

#[test]
fn stops_reading_at_the_first_frame_of_a_false_ticket_list() {
    const BUYER: u8 = 13;
    let ledger = create_ledger(BUYER.into(), 50_000);
    let mut snapshot = encode_snapshot(&ledger);
    let leaf_bytes = [BUYER, 1].repeat(PURCHASES_PER_LEAF);
    let offset = snapshot.windows(leaf_bytes.len()).position(|bytes| bytes == leaf_bytes).unwrap();
    snapshot[offset] = BUYER + 1;

    let mut reader = snapshot.as_slice();
    let result = Ledger::read_snapshot(&mut reader, &ledger.get_summary(), &ledger.list_roots());
    assert!(matches!(result, Err(LedgerSnapshotError::SummaryMismatch)));
    let false_bytes = snapshot.len() - reader.len() - offset;
    assert!(false_bytes < 36_000, "{false_bytes} bytes were read after the false one");
}

#[test]
fn rejects_an_inconsistent_draw() {
    type Mutation = fn(&mut Item, &mut Draw, &mut Vec<Purchase>);
    let cases: [(Mutation, &str); 13] = [
        (|_, _, _| (), "valid state"),
        (|_, draw, _| draw.terms.ticket_price = Amount(u64::MAX), "total supply"),
        (|item, _, _| item.price = Some(Amount(1)), "item 40 is not both"),
        (|item, _, _| *item = build_item(0), "item 40 is not both"),
        (|_, draw, _| draw.terms.prizes.extend_from_within(..), "item 40 is not both"),
        (
            |item, _, _| item.edition = Some(Edition { collection: CollectionId(0), serial: 0 }),
            "edition",
        ),
        (|_, draw, _| draw.rules.push(DrawRule::AccountLimit(0)), "invalid terms: account_limit"),
        (|_, draw, _| draw.creator = AccountId(99), "creator account 99"),
        (|_, draw, _| draw.terms.prizes.clear(), "invalid terms"),
        (|_, draw, _| draw.terms.ticket_cap = 2, "status of draw 0"),
        (|_, draw, _| draw.status = DrawStatus::Cancelled, "status of draw 0"),
        (|_, _, purchases| purchases[0].buyer = AccountId(99), "buyer account 99"),
        (|_, _, purchases| purchases.clear(), "ticket list of draw 0"),
    ];
    let valid_draw = Draw {
        ticket_count: 3,
        ticket_list_hash: Hash::ZERO,
        status_height: Height(0),
        ..create_ledger(1, 1).get_draw(DrawId(0)).unwrap()
    };
    for (apply_mutation, expected_text) in cases {
        let (mut builder, mut draw) = (build_allocation(), valid_draw.clone());
        draw.terms.prizes = vec![Prize::Item(ItemId(ITEM_COUNT))];
        let mut item = Item { owner: Owner::Draw(DrawId(0)), ..build_item(0) };
        let mut purchases = vec![Purchase { buyer: AccountId(1), ticket_count: 3 }];
        apply_mutation(&mut item, &mut draw, &mut purchases);
        builder.add_item(item);
        builder.add_draw(draw, purchases);
        let result = builder.build(&build_parameters());
        let text = result.map_or_else(|error| error.to_string(), |_| "valid state".to_owned());
        assert!(text.contains(expected_text), "{text}; expected {expected_text}");
    }
}

#[test]
fn rejects_genesis_with_invalid_item() {
    let account = AccountId(ACCOUNT_COUNT);
    for (item, expected_error) in [
        (build_item(account.0), InvariantError::UnknownAccount { role: "issuer", account }),
        (
            Item { owner: Owner::Account(account), ..build_item(0) },
            InvariantError::UnknownAccount { role: "owner", account },
        ),
        (
            Item { name: "x".repeat(129), ..build_item(0) },
            InvariantError::NameTooLong { item: ItemId(ITEM_COUNT), size_bytes: 129 },
        ),
    ] {
        let mut builder = build_allocation();
        builder.add_item(item);
        assert_eq!(builder.build(&build_parameters()).unwrap_err(), expected_error);
    }
}

#[test]
fn accepts_genesis_supply_up_to_u64_max() {
    for excess in [0, 1] {
        let mut builder = build_allocation();
        let balance = Amount(u64::MAX - u64::from(ACCOUNT_COUNT) * INITIAL_BALANCE + excess);
        builder.add_account(Account::new(get_public_key(), balance));
        let expected_error = InvariantError::SupplyOverflow { total_coins: 1 << 64 };
        assert_eq!(
            builder.build(&build_parameters()).err(),
            (excess > 0).then_some(expected_error)
        );
    }
}
