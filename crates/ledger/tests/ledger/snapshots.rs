//! Snapshot framing, and the rejection of invalid snapshots and allocations.

use dervanta_ledger::{Ledger, SNAPSHOT_VERSION, SnapshotError, StateError};
use dervanta_types::encoding::append_encoding;
use dervanta_types::*;
use serde::Serialize;

use crate::fixture::*;

/// The sections of a snapshot, encoded independently of the ledger's writer.
#[derive(Clone)]
struct Sections {
    accounts: Vec<Account>,
    items: Vec<Item>,
    draws: Vec<Draw>,
    purchases: Vec<(DrawId, Purchase)>,
    replay_entries: Vec<(Height, TransactionId)>,
    summary: LedgerSummary,
}

impl Sections {
    /// Returns a state at height 1 in which draw 0 holds item 0 and has two purchases.
    fn build_valid() -> (Self, Ledger) {
        let mut fixture = Fixture::new();
        let receipts = fixture
            .execute_block(&[
                build_transaction(0, 9, 0, build_draw(1, 5, 9, &[Prize::Item(ItemId(0))])),
                build_transaction(1, 9, 0, build_ticket_purchase(0, 1)),
                build_transaction(2, 9, 0, build_ticket_purchase(0, 2)),
            ])
            .results
            .receipts;
        let ledger = fixture.ledger;
        let purchases = ledger.get_purchases(DrawId(0)).unwrap();
        let mut sections = Self {
            accounts: (0..).map_while(|id| ledger.get_account(AccountId(id))).collect(),
            items: (0..).map_while(|id| ledger.get_item(ItemId(id))).collect(),
            draws: vec![ledger.get_draw(DrawId(0)).unwrap()],
            purchases: purchases.iter().map(|&purchase| (DrawId(0), purchase)).collect(),
            replay_entries: receipts.iter().map(|leaf| (Height(9), leaf.transaction_id)).collect(),
            summary: ledger.get_summary(),
        };
        sections.replay_entries.sort();
        (sections, ledger)
    }

    fn encode_snapshot(&self) -> Vec<u8> {
        let sections = [
            vec![SNAPSHOT_VERSION],
            encode_section(&self.accounts),
            encode_section(&self.items),
            encode_section(&self.draws),
            encode_section(&self.purchases),
            encode_section(&self.replay_entries),
            encode_section(&[self.summary.height]),
            encode_section(&[self.summary.bonds]),
            encode_section(&[self.summary]),
        ];
        sections.concat()
    }
}

fn encode_section(records: &[impl Serialize]) -> Vec<u8> {
    let mut frame = Vec::new();
    records.iter().for_each(|record| append_encoding(record, &mut frame));
    [&(frame.len() as u32).to_le_bytes()[..], &frame, &[0; 4]].concat()
}

#[test]
fn snapshot_matches_its_specification() {
    let (sections, ledger) = Sections::build_valid();
    assert_eq!(encode_snapshot(&ledger), sections.encode_snapshot());
}

#[test]
fn reads_several_frames_and_no_trailing_byte() {
    let mut builder = build_allocation();
    (0..5_000)
        .for_each(|index| builder.add_item(Item { name: index.to_string(), ..build_item(0) }));
    (0..2_000).for_each(|_| builder.add_item(Item { name: "x".repeat(128), ..build_item(1) }));
    let ledger = builder.build().unwrap();
    let bytes = [encode_snapshot(&ledger), b"next".to_vec()].concat();
    let mut reader = bytes.as_slice();
    assert_eq!(Ledger::read_snapshot(&mut reader).unwrap().get_summary(), ledger.get_summary());
    assert_eq!(reader, b"next");
}

#[test]
fn rejects_every_truncation_and_bit_flip() {
    let snapshot = Sections::build_valid().0.encode_snapshot();
    for offset in 0..snapshot.len() {
        let result = Ledger::read_snapshot(&snapshot[..offset]);
        assert!(matches!(result, Err(SnapshotError::Io(_))), "truncated at offset {offset}");
        for bit_index in 0..8 {
            let mut corrupted = snapshot.clone();
            corrupted[offset] ^= 1 << bit_index;
            let result = Ledger::read_snapshot(corrupted.as_slice());
            assert!(result.is_err(), "bit_index {bit_index} flipped at offset {offset}");
        }
    }
}

#[test]
fn rejects_unknown_version_and_oversized_frame() {
    let result = Ledger::read_snapshot([9].as_slice());
    assert!(matches!(result, Err(SnapshotError::UnsupportedVersion(9))));
    let result = Ledger::read_snapshot([SNAPSHOT_VERSION, 255, 255, 255, 255].as_slice());
    assert!(matches!(result, Err(SnapshotError::FrameTooLarge(_))));
}

/// A peer can recompute the summary, so each case must fail on the content itself.
#[test]
fn rejects_inconsistent_records() {
    type Mutation = fn(&mut Sections);
    let cases: [(Mutation, &str); 18] = [
        (|state| state.accounts[0].balance = Amount(u64::MAX), "total supply"),
        (|state| state.draws[0].terms.ticket_price = Amount(u64::MAX), "total supply"),
        (|state| state.items[0].price = Some(Amount(1)), "item 0 is not both"),
        (|state| state.items[0] = build_item(0), "item 0 is not both"),
        (|state| state.items[1].owner = Owner::Draw(DrawId(7)), "item 1 is not both"),
        (|state| state.draws[0].terms.prizes.push(Prize::Item(ItemId(0))), "item 0 is not both"),
        (|state| state.draws[0].creator = AccountId(99), "creator account 99"),
        (|state| state.draws[0].terms.prizes.clear(), "invalid terms"),
        (|state| state.draws[0].terms.ticket_cap = 3, "status of draw 0"),
        (|state| state.draws[0].status = DrawStatus::Cancelled, "status of draw 0"),
        (|state| state.purchases[0].1.buyer = AccountId(99), "buyer account 99"),
        (|state| state.purchases.swap(0, 1), "ticket list of draw 0"),
        (|state| state.purchases.iter_mut().for_each(|entry| entry.0.0 = 7), "list of draw 0"),
        (|state| state.purchases.push((DrawId(7), state.purchases[0].1)), "list of draw 7"),
        (|state| state.replay_entries.swap(0, 1), "out of order"),
        (|state| state.replay_entries[1] = state.replay_entries[0], "is repeated"),
        (|state| state.replay_entries[0].0 = Height(1), "with expiry 1 cannot"),
        (|state| state.replay_entries[2].0 = Height(62), "with expiry 62 cannot"),
    ];
    let (valid_sections, _) = Sections::build_valid();
    for (apply_mutation, expected_text) in cases {
        let mut sections = valid_sections.clone();
        apply_mutation(&mut sections);
        let error = Ledger::read_snapshot(sections.encode_snapshot().as_slice()).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}; expected {expected_text}");
    }
}

#[test]
fn rejects_genesis_with_invalid_item() {
    let account = AccountId(ACCOUNT_COUNT);
    for (item, expected_error) in [
        (build_item(account.0), StateError::UnknownAccount { role: "issuer", account }),
        (
            Item { owner: Owner::Account(account), ..build_item(0) },
            StateError::UnknownAccount { role: "owner", account },
        ),
        (
            Item { name: "x".repeat(129), ..build_item(0) },
            StateError::NameTooLong { item: ItemId(ITEM_COUNT), size_bytes: 129 },
        ),
    ] {
        let mut builder = build_allocation();
        builder.add_item(item);
        assert_eq!(builder.build().unwrap_err(), expected_error);
    }
}

#[test]
fn accepts_genesis_supply_up_to_u64_max() {
    for excess in [0, 1] {
        let mut builder = build_allocation();
        let balance = Amount(u64::MAX - u64::from(ACCOUNT_COUNT) * INITIAL_BALANCE + excess);
        builder.add_account(Account { public_key: get_public_key(), balance });
        let expected_error = StateError::SupplyOverflow { total_coins: 1 << 64 };
        assert_eq!(builder.build().err(), (excess > 0).then_some(expected_error));
    }
}
