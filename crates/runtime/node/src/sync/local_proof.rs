//! Verifies the stored chain against an unexpired checkpoint whose history root the node lacks.
//!
//! The proof is a client's: a key path from the checkpoint, and a group's signature on a later state.

use dervanta_chain::Chain;
use dervanta_sync::LocalChain;
use dervanta_types::{Checkpoint, Height, HistoryBlock, StateCertificate, StateStatement};

/// Number of the newest blocks that are searched. A header can lack its parent's signature, and the
/// key log can lack the newest groups.
const MAX_BLOCK_COUNT: usize = 16;

/// Returns a height, not below `checkpoint`, whose local block the groups of the unexpired
/// `checkpoint` or their successors have signed.
pub(super) fn prove_local_chain(chain: &Chain, checkpoint: Checkpoint) -> Option<Height> {
    let chain_id = &chain.head.get_genesis().chain_id;
    let heights = (checkpoint.height.0..chain.head.get_height().0).rev().take(MAX_BLOCK_COUNT);
    let (certificate, mut path) = heights.map(Height).find_map(|height| {
        let certificate = load_state_certificate(chain, height)?;
        Some((certificate, chain.head.find_key_path(checkpoint.height, certificate.group_id).ok()?))
    })?;
    let mut start = checkpoint;
    loop {
        path.verify_keys(chain_id, &start).ok()?;
        if let Some(key) = path.group_keys.iter().find(|key| key.group_id == certificate.group_id) {
            certificate.verify_signature(chain_id, key).ok()?;
            return Some(certificate.statement.height);
        }
        // A long path has several parts, each of which ends above its start.
        start = path.get_end_checkpoint(chain_id)?;
        path = chain.head.find_key_path(start.height, certificate.group_id).ok()?;
    }
}

/// Combines the local record of `height` with the signature that the next header carries.
fn load_state_certificate(chain: &Chain, height: Height) -> Option<StateCertificate> {
    let child = chain.stored.load_final_block(height.get_next())?.block.header;
    let HistoryBlock::Recorded(block) = chain.load_history_record(height)?.entry.block else {
        return None;
    };
    let statement = StateStatement {
        height,
        block_id: block.block_id,
        timestamp_ms: block.timestamp_ms,
        state_root: child.parent_state_root,
    };
    let signature = child.parent_state_signature?;
    Some(StateCertificate { statement, group_id: block.group.group_id, signature })
}
