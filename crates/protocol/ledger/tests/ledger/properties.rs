//! Invariants that hold after every block of a seeded workload.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt::Debug;
use std::mem::discriminant;

use dervanta_ledger::{ExecutedBlock, Ledger};
use dervanta_types::*;

use crate::fixture::*;
use crate::workload::Workload;

/// Exceeds the validity window, so that IDs retire and duplicates expire.
const BLOCK_COUNT: usize = 90;
const SEEDS: std::ops::Range<u64> = 0..4;

/// Returns a fixture in which the workload moves both prices, and finished draws leave the state.
fn create_fixture() -> Fixture {
    Fixture::create_funded(Parameters {
        max_block_bytes: 1_000,
        state_byte_price: Amount(1),
        max_state_bytes: 40_000,
        recent_draw_bytes: 2_000,
        ..build_parameters()
    })
}

fn run_workload(seed: u64, mut check_block: impl FnMut(&Ledger, &[Transaction], &ExecutedBlock)) {
    println!("seed {seed}");
    let (mut fixture, mut workload) = (create_fixture(), Workload::new(seed));
    for _ in 0..BLOCK_COUNT {
        let block = workload.generate_block(&fixture.ledger);
        let executed_block = fixture.execute_block(&block);
        check_block(&fixture.ledger, &block, &executed_block);
    }
}

#[test]
fn conserves_coins_and_keeps_one_owner_for_each_item() {
    for seed in SEEDS {
        run_workload(seed, |ledger, _, _| {
            assert_eq!(ledger.check_invariants(), Ok(()));
            let supply = u128::from(ACCOUNT_COUNT) * u128::from(LARGE_BALANCE);
            assert_eq!(ledger.compute_total_coins(), supply);

            let mut prize_owners = BTreeMap::new();
            for id in ledger.iter_draw_ids() {
                let prizes = ledger.get_draw(id).unwrap().terms.prizes;
                for prize in prizes.into_iter().filter(|_| ledger.get_purchases(id).is_some()) {
                    let Prize::Item(item) = prize else { continue };
                    assert_eq!(prize_owners.insert(item, id), None);
                }
            }
            for id in (0..ledger.get_summary().item_count).map(ItemId) {
                match ledger.get_item(id).unwrap().owner {
                    Owner::Draw(draw) => assert_eq!(prize_owners.get(&id), Some(&draw)),
                    Owner::Account(_) | Owner::Burned | Owner::Table(_) => {
                        assert_eq!(prize_owners.get(&id), None)
                    }
                }
            }
        });
    }
}

#[test]
fn receipts_and_retired_ids_match_replay_model() {
    let mut applied_operations = HashSet::new();
    for seed in SEEDS {
        let mut included_ids = BTreeSet::new();
        run_workload(seed, |ledger, block, ExecutedBlock { results, .. }| {
            let mut bodies: BTreeMap<_, _> =
                block.iter().map(|entry| (entry.body.compute_id(&CHAIN_ID), &entry.body)).collect();
            for receipt in &results.receipts {
                let body = bodies.remove(&receipt.transaction_id).expect("one receipt for an ID");
                assert!(body.expiry >= results.height);
                assert!(included_ids.insert((body.expiry, receipt.transaction_id)));
                if let Outcome::Applied(_) = receipt.outcome {
                    applied_operations.insert(discriminant(&body.operation));
                }
            }
            for (id, body) in bodies {
                // A sender below `ACCOUNT_COUNT` has existed since genesis.
                let is_executable = body.sender.0 < ACCOUNT_COUNT
                    && body.max_fee.is_none()
                    && body.check_form().is_ok()
                    && is_within_validity_window(body.expiry, results.height);
                assert!(!is_executable || included_ids.contains(&(body.expiry, id)));
            }
            let expiring_entries = included_ids.iter().filter(|entry| entry.0 == results.height);
            let expected_ids: Vec<_> = expiring_entries.map(|entry| entry.1).collect();
            assert_eq!(Vec::from_iter(results.retired_ids.iter_ids()), expected_ids);
            for (expiry, id) in &included_ids {
                assert_eq!(ledger.is_included(id, *expiry), *expiry > results.height);
            }
        });
    }
    assert_eq!(applied_operations.len(), 11, "the workload must apply every kind of operation");
}

fn verify_table<R: Record + PartialEq + Debug>(
    summary: &LedgerSummary,
    read_record: impl Fn(u64) -> (Option<R>, Option<RecordProof<R>>),
) {
    let record_count = R::get_record_count(summary);
    assert_eq!(read_record(record_count), (None, None));
    for index in 0..record_count as usize {
        let (record, proof) = read_record(index as u64);
        let proof = proof.unwrap();
        assert_eq!(proof.path.leaf_index as usize, index / R::RECORDS_PER_LEAF);
        assert_eq!(
            proof.leaf.get(index % R::RECORDS_PER_LEAF).or(R::REMOVED.as_ref()),
            record.as_ref()
        );
        assert!(
            proof.path.verify_leaf(hash_leaf_value(&proof.leaf), &R::get_table_root(summary, &[]))
        );
    }
}

#[test]
fn proofs_verify_against_summary() {
    run_workload(9, |ledger, _, executed_block| {
        let summary = ledger.get_summary();
        verify_table(&summary, |id| {
            (ledger.get_account(AccountId(id as u32)), ledger.prove_account(AccountId(id as u32)))
        });
        verify_table(&summary, |id| (ledger.get_item(ItemId(id)), ledger.prove_item(ItemId(id))));
        verify_table(&summary, |id| (ledger.get_draw(DrawId(id)), ledger.prove_draw(DrawId(id))));

        assert_eq!(executed_block.receipt_tree, executed_block.results.build_receipt_tree());
        let ExecutedBlock { results, retired_tree, .. } = &executed_block;
        let whole_tree = results.build_retired_tree();
        assert_eq!(retired_tree.get_root(), whole_tree.get_root());
        for index in 0..=results.retired_ids.count_ids() {
            let proof = retired_tree.prove_id(&results.retired_ids, index);
            assert_eq!(proof.map(|proof| proof.path), whole_tree.prove_leaf(index));
        }
    });
}

#[test]
fn ledger_restored_before_every_block_matches_continuous_ledger() {
    for seed in SEEDS {
        let mut restored = create_fixture();
        run_workload(seed, |ledger, block, executed_block| {
            assert_eq!(&restored.execute_block(block), executed_block);
            assert_eq!(restored.ledger.get_summary(), ledger.get_summary());
            let snapshot = encode_snapshot(&restored.ledger);
            assert_eq!(snapshot, encode_snapshot(ledger));
            restored.ledger = restore_snapshot(ledger);
        });
    }
}

#[test]
fn later_blocks_do_not_change_a_clone() {
    let mut clones = Vec::new();
    run_workload(0, |ledger, _, _| clones.push((ledger.clone(), encode_snapshot(ledger))));
    for (ledger, expected_snapshot) in &clones {
        assert_eq!(&encode_snapshot(ledger), expected_snapshot);
    }
    let prices: Vec<_> = clones.iter().map(|(ledger, _)| ledger.get_summary().prices).collect();
    assert!(prices.iter().any(|prices| prices.space_unit > Amount(FEE)), "{prices:?}");
    assert!(prices.iter().any(|prices| prices.state_byte > Amount(1)), "{prices:?}");
}
