//! Blocks for tests that check neither a block's parent nor a real signature.

use std::sync::Arc;

use dervanta_crypto::merkle::MerkleTree;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::*;

/// The value of every beacon and certificate signature.
pub const PLACEHOLDER_SIGNATURE: BlsSignature = BlsSignature([1; 48]);

/// Returns a header of `height` without batches or lanes.
pub fn create_header(height: Height) -> Header {
    Header {
        version: PROTOCOL_VERSION,
        height,
        parent_id: BlockId([0; 32]),
        timestamp_ms: 0,
        proposer: ValidatorId(0),
        beacon: PLACEHOLDER_SIGNATURE,
        parent_certificate: None,
        parent_state_root: Hash::ZERO,
        parent_state_signature: None,
        parent_receipt_root: MerkleTree::default().get_root(),
        batches: Vec::new(),
        lanes: Vec::new(),
    }
}

/// Returns `block` with a commit certificate that has no signers.
pub fn attach_certificate(block: Block) -> FinalBlock {
    let kind = VoteKind::Commit(block.header.compute_id());
    let vote = Vote { height: block.header.height, view: View(0), kind };
    let certificate =
        Certificate { vote, signers: Bitmap::default(), signature: PLACEHOLDER_SIGNATURE };
    FinalBlock { block, certificate }
}

/// Returns a final block of `height` with one empty batch.
pub fn create_block(height: Height) -> FinalBlock {
    let batch = Arc::<Batch>::default();
    let header = Header { batches: vec![batch.compute_reference()], ..create_header(height) };
    attach_certificate(Block {
        header: header.into(),
        batches: vec![batch],
        lane_batches: Vec::new(),
    })
}
