//! The validity window, the replay set and no-op transactions.

use dervanta_crypto::merkle::{hash_children, hash_leaf};
use dervanta_crypto::{Hash, hash_parts};
use dervanta_types::encoding::encode;
use dervanta_types::*;

use crate::fixture::*;

/// Number of default rounds in a day.
const DAY_DISTANCE: u64 = 17_280;

#[test]
fn includes_applied_or_failed_transaction_only_once() {
    for amount in [1, u64::MAX] {
        let mut fixture = Fixture::new();
        let expiry = Height(1 + MAX_EXPIRY_DISTANCE);
        let transaction = build_transaction(0, expiry.0, 0, build_transfer(0, amount));
        let id = transaction.body.compute_id(&CHAIN_ID);
        let mut duplicate = transaction.clone();
        duplicate.signature.0[0] = 1;
        let block = [transaction, duplicate];
        for height in (1..=expiry.0 + 2).map(Height) {
            let results = fixture.execute_block(&block).results;
            assert_eq!(results.receipts.len(), usize::from(height == Height(1)));
            assert_eq!(
                results.retired_ids,
                Vec::from_iter((height == expiry).then_some(id)).into()
            );
            assert_eq!(fixture.ledger.is_included(&id, expiry), height < expiry);
        }
        assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - FEE);
    }
}

#[test]
fn ignores_invalid_expiry_unknown_sender_and_ill_formed_operation() {
    let (mut fixture, mut expected) = (Fixture::new(), Fixture::new());
    let executed_block = fixture.execute_block(&[
        build_transaction(0, 0, 0, build_transfer(1, 1)),
        set_max_fee(build_transaction(0, 2 + MAX_EXPIRY_DISTANCE, 0, build_transfer(1, 1)), None),
        build_transaction(0, 2 + DAY_DISTANCE, 0, build_transfer(1, 1)),
        build_transaction(0, u64::MAX, 0, build_transfer(1, 1)),
        build_transaction(ACCOUNT_COUNT, 5, 0, build_transfer(1, 1)),
        build_transaction(0, 5, 0, build_ticket_purchase(0, 0)),
        build_transaction(0, 5, 0, build_draw(1, 1, 9, &[])),
        build_transaction(0, 5, 0, Operation::MintItem { name: "x".repeat(MAX_NAME_BYTES + 1) }),
    ]);
    assert_eq!(executed_block, expected.execute_block(&[]));
    assert_eq!(fixture.ledger.get_summary(), expected.ledger.get_summary());
}

#[test]
fn account_below_the_fee_gets_no_receipt_and_no_replay_entry() {
    for balance in [0, FEE - 1] {
        let mut fixture = Fixture::new();
        fixture.execute_operations(&[(0, build_transfer(1, INITIAL_BALANCE - FEE - balance))]);
        let mut expected = fixture.clone();
        let block: Vec<_> =
            (0..100).map(|salt| build_transaction(0, 50, salt, build_transfer(1, 0))).collect();
        assert_eq!(fixture.execute_block(&block), expected.execute_block(&[]));
        assert_eq!(fixture.ledger.get_summary(), expected.ledger.get_summary());
    }
}

#[test]
fn long_validity_pays_for_its_replay_entry_and_records_its_block() {
    let parameters = Parameters { state_byte_price: Amount(3), ..build_parameters() };
    let mut fixture = Fixture::from_builder(build_allocation(), parameters);
    let block = [61, 62, 1 + DAY_DISTANCE]
        .map(|expiry| build_transaction(0, expiry, 0, build_transfer(1, u64::MAX)));
    let receipts = fixture.execute_block(&block).results.receipts;
    let expected_fees = [FEE, FEE + 120, FEE + 120].map(|fee| Some(Amount(fee)));
    assert!(receipts.iter().map(|receipt| receipt.fee).eq(expected_fees));

    (2..62).for_each(|_| assert_eq!(fixture.execute_transactions(&block), []));
    let id = receipts[1].transaction_id;
    assert_eq!(fixture.ledger.find_inclusion_height(&id, Height(62)), Some(Height(1)));
    let results = fixture.execute_block(&block).results;
    assert_eq!((results.retired_ids, results.inclusion_distances), (vec![id].into(), vec![61]));
}

#[test]
fn expiry_that_is_filled_in_advance_still_admits_the_default_validity() {
    let mut fixture = Fixture::create_funded(build_parameters());
    let expiry = fixture.parameters.get_default_expiry_distance() + 2;
    let block: Vec<_> = (0..=500_000)
        .map(|salt| build_transaction(0, expiry, salt, build_transfer(0, 0)))
        .collect();
    assert_eq!(fixture.execute_transactions(&block).len(), 500_000);
    assert_eq!(fixture.execute_transactions(&block[500_000..]), [APPLIED]);
}

#[test]
fn replay_set_hash_matches_its_specification() {
    let mut fixture = Fixture::new();
    let [first, second, third, fourth] = [(9, 0), (9, 1), (9, 2), (5, 0)]
        .map(|(expiry, salt)| build_transaction(0, expiry, salt, build_transfer(1, 1)));
    let describe_run = |transactions: &[&Transaction], distance: u32| {
        let mut entries = Vec::from_iter(transactions.iter().map(|transaction| {
            [&transaction.body.compute_id(&CHAIN_ID).0[..], &distance.to_le_bytes()].concat()
        }));
        entries.sort();
        (entries.len(), hash_parts("dervanta/replay-run", &[&entries.concat()]))
    };
    let mut leaves: Vec<Vec<(usize, Hash)>> = vec![Vec::new(); 16];
    leaves[5] = vec![describe_run(&[&fourth], 3)];
    leaves[9] = vec![describe_run(&[&first], 8), describe_run(&[&second, &third], 7)];
    let mut nodes = Vec::from_iter(leaves.iter().map(|runs| hash_leaf(&encode(runs))));
    let mut empty_node = nodes[0];
    for _ in 0..48 {
        let hash_pair = |pair: &[Hash]| hash_children(&pair[0], pair.get(1).unwrap_or(&empty_node));
        nodes = nodes.chunks(2).map(hash_pair).collect();
        empty_node = hash_children(&empty_node, &empty_node);
    }

    fixture.execute_block(&[first]);
    fixture.execute_block(&[second, third, fourth]);
    assert_eq!(fixture.ledger.get_summary().replay_set_hash, nodes[0]);
}

/// The last two runs have 524,290 entries, which exceeds the merge limit of version 3.
#[test]
fn block_version_selects_the_merge_limit_of_runs() {
    for (version, expected_run_count) in [(2, 4), (3, 5)] {
        let (mut fixture, mut salts) = (Fixture::create_funded(build_parameters()), 0..);
        fixture.version = version;
        for transaction_count in [1, 1, 1, 262_145, 262_145] {
            let block = (salts.by_ref().take(transaction_count))
                .map(|salt| build_transaction(0, 6, salt, build_transfer(0, 0)));
            assert_eq!(
                fixture.execute_transactions(&Vec::from_iter(block)).len(),
                transaction_count
            );
        }
        let RetiredIds::Shared { runs, .. } = fixture.execute_block(&[]).results.retired_ids else {
            panic!("expected RetiredIds::Shared");
        };
        assert_eq!(runs.len(), expected_run_count, "version {version}");
    }
}
