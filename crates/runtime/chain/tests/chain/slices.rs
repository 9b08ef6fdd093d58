//! Which signatures of a lane batch each verification shard checks.

use std::sync::Arc;

use dervanta_crypto::Ed25519Signature;
use dervanta_lanes::BatchVerdict;
use dervanta_types::*;

use crate::signers::{NEW_KEY_INDEX, sign_group};
use crate::support::*;

const INVALID_SIGNATURE: Ed25519Signature = Ed25519Signature([1; 64]);

fn build_lane_batch(sequence: u32, transactions: &[Transaction]) -> Arc<LaneBatch> {
    let payload =
        Batch::from_entries(&Vec::from_iter(transactions.iter().cloned().map(Entry::Account)));
    let header = LaneBatchHeader {
        term: TermId { lane: 0, start_height: Height(0) },
        sequence,
        previous_id: LaneBatchId::ZERO,
        check_height: Height(0),
        payload: payload.compute_reference(),
    };
    Arc::new(LaneBatch { header, signature: INVALID_SIGNATURE, payload })
}

/// Returns the verdict of each of eight shards.
fn verify_in_shards(chain: &dervanta_chain::Chain, batch: &Arc<LaneBatch>) -> [BatchVerdict; 8] {
    std::array::from_fn(|shard| {
        let batches = [build_lane_batch(0, &[]), batch.clone()];
        let verdicts = chain.verifier.verify_lane_batches(&batches, SliceSet::from_shard(shard, 8));
        assert_eq!(verdicts[0], Ok(()));
        verdicts[1]
    })
}

/// Asserts that `shard` finds the entry. A spot check is the same in every shard of one node.
fn assert_found_by(verdicts: [BatchVerdict; 8], shard: usize, entry_index: u32) {
    assert_eq!(verdicts[shard], Err(entry_index), "{verdicts:?}");
    let failure_count = verdicts.iter().filter(|verdict| verdict.is_err()).count();
    assert!([1, 8].contains(&failure_count), "{verdicts:?}");
}

/// A stale entry must not shift the slices, or nodes at different tips could all skip a forgery.
#[tokio::test]
async fn slices_count_cosignatures_and_stale_entries() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let operation = fixture.sign_transfer(0, 9, 1).body.operation;
    let group = sign_group(&fixture, operation, &[Cosigner::Account(AccountId(1))], 1);
    let forged = Transaction { signature: INVALID_SIGNATURE, ..fixture.sign_transfer(2, 9, 1) };
    let batch = build_lane_batch(3, &[group.clone(), forged]);
    assert_found_by(verify_in_shards(&node.chain, &batch), 5, 1);
    let forged_group = Transaction { cosignatures: [INVALID_SIGNATURE].into(), ..group };
    let stale_batch = build_lane_batch(3, &[forged_group]);
    assert_found_by(verify_in_shards(&node.chain, &stale_batch), 4, 0);
    assert!(!node.chain.verifier.verify_entry(&stale_batch, 0));

    let public_key = get_account_key(NEW_KEY_INDEX).get_public_key();
    let change = Operation::ChangeKey { public_key };
    node.commit_transactions(&[sign_group(
        &fixture,
        change,
        &[Cosigner::Key(public_key)],
        NEW_KEY_INDEX,
    )]);
    assert_found_by(verify_in_shards(&node.chain, &batch), 5, 1);
    assert_eq!(
        [0, 1, 2].map(|index| node.chain.verifier.verify_entry(&batch, index)),
        [true, false, true]
    );
    assert_eq!(verify_in_shards(&node.chain, &stale_batch), [Ok(()); 8]);
    assert!(node.chain.verifier.verify_entry(&stale_batch, 0));
}

#[tokio::test]
async fn every_shard_checks_the_form_and_that_the_signers_exist() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    let (valid, absent_id) = (fixture.sign_transfer(1, 9, 1), AccountId(1_000_000));
    let mut unknown_sender = valid.clone();
    unknown_sender.body.sender = absent_id;
    let cosigners = [Cosigner::Account(absent_id)];
    let unknown_cosigner = sign_group(&fixture, valid.body.operation.clone(), &cosigners, 1);
    let malformed = fixture.sign_operation(0, 9, Operation::MintItem { name: "x".repeat(5000) });
    for transaction in [unknown_sender, unknown_cosigner, malformed] {
        let batch = build_lane_batch(0, &[valid.clone(), transaction]);
        assert_eq!(verify_in_shards(&node.chain, &batch), [Err(1); 8]);
    }
}

/// The bounds are over five standard deviations from the mean of 32.
#[tokio::test]
async fn spot_checks_find_one_in_32_forgeries_of_other_shards() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    let valid = fixture.sign_transfer(0, 9, 1);
    let found_count = (0..1024u16).filter(|index| {
        let mut forged = valid.clone();
        forged.signature.0[40..42].copy_from_slice(&index.to_le_bytes());
        forged.signature.0[42] ^= 1;
        let batches = [build_lane_batch(0, &[forged])];
        node.chain.verifier.verify_lane_batches(&batches, SliceSet::from_shard(1, 8)) == [Err(0)]
    });
    let found_count = found_count.count();
    assert!((4..=68).contains(&found_count), "found_count is {found_count}");
}
