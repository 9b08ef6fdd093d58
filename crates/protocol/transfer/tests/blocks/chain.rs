//! Final blocks with consistent bodies and arbitrary signatures.

use std::sync::Arc;

use dervanta_block_fixture::{PLACEHOLDER_SIGNATURE, attach_certificate, create_header};
use dervanta_crypto::{BlsSignature, Ed25519Signature};
use dervanta_types::*;

pub const VALID_SIGNATURE: BlsSignature = PLACEHOLDER_SIGNATURE;
const BATCHES_PER_LANE: u32 = 25;
const SIGNATURE: Ed25519Signature = Ed25519Signature([7; 64]);

fn create_batch(height: Height, size_bytes: usize) -> Batch {
    let operation = ValidatorOperation::SetAddress { address: "a".repeat(size_bytes) };
    let body =
        ValidatorTransactionBody { validator: ValidatorId(0), signed_height: height, operation };
    let transaction = ValidatorTransaction { body, signature: SIGNATURE };
    Batch::from_entries(&[Entry::Validator(transaction.into())])
}

fn create_lane(height: Height, lane: u32, batch_bytes: usize) -> Vec<Arc<LaneBatch>> {
    let (term, mut previous_id) = (TermId { lane, start_height: height }, LaneBatchId::ZERO);
    let batches = (0..BATCHES_PER_LANE).map(|sequence| {
        let batch = create_batch(height, batch_bytes);
        let payload = batch.compute_reference();
        let header = LaneBatchHeader { term, sequence, previous_id, check_height: height, payload };
        previous_id = header.compute_id();
        Arc::new(LaneBatch { header, signature: SIGNATURE, payload: batch })
    });
    batches.collect()
}

/// Returns a block with one small batch of the proposer, and about `lane_bytes` in its lanes.
pub fn create_block(height: Height, lane_bytes: usize) -> FinalBlock {
    let lane_count = if lane_bytes == 0 { 0 } else { LANE_COUNT as u32 };
    let batch_bytes = lane_bytes / LANE_COUNT / BATCHES_PER_LANE as usize;
    let lanes = Vec::from_iter((0..lane_count).map(|lane| create_lane(height, lane, batch_bytes)));
    let batch = create_batch(height, 10);
    let header = Header {
        batches: vec![batch.compute_reference()],
        lanes: lanes.iter().map(|batches| LaneSegment::from_batches(batches).unwrap()).collect(),
        ..create_header(height)
    };
    let block =
        Block { header: header.into(), batches: vec![batch.into()], lane_batches: lanes.concat() };
    attach_certificate(block)
}
