//! False answers to a peer that is catching up.

use std::sync::Arc;

use dervanta_adversary::{Behaviour, Control};
use dervanta_consensus::{Message, Status};
use dervanta_node::PeerMessage;
use dervanta_sync::SyncMessage;
use dervanta_transfer::BlockPiece;
use dervanta_types::{Height, ValidatorId, VoteKind};

/// The claimed leads over the true height. A lead of 0 lets the node itself get repairs.
const CLAIMED_LEADS: [u64; 4] = [0, 2, 1000, u64::MAX];

/// Leaves half of the requests for final blocks unanswered, and returns whether this is one.
pub fn intercept_message(control: &Control, peer: ValidatorId, message: &Message) -> bool {
    matches!(message, Message::BlockRequest(request) if (request.get_height().0 ^ u64::from(peer.0)) % 2 == 0)
        && control.trigger_action(Behaviour::FalseSync)
}

/// Returns the false replacement of `message`, if it has one.
pub fn falsify_message(control: &Control, message: &PeerMessage) -> Option<PeerMessage> {
    if !control.is_enabled(Behaviour::FalseSync) {
        return None;
    }
    let sample_below = |bound| control.create_sampler(message).sample_below(bound) as usize;
    let false_message = match message {
        PeerMessage::Consensus(Message::Status(status)) => {
            let lead = CLAIMED_LEADS[sample_below(CLAIMED_LEADS.len() as u64)];
            let height = Height(status.height.0.saturating_add(lead));
            let status = Status { height, oldest_height: Height(0), ..status.clone() };
            PeerMessage::Consensus(Message::Status(status))
        }
        PeerMessage::Consensus(Message::BlockResponse(response)) => {
            let response = falsify_block(response.clone(), sample_below(3))?;
            PeerMessage::Consensus(Message::BlockResponse(response))
        }
        PeerMessage::Sync(response) => {
            PeerMessage::Sync(falsify_response(response.clone(), sample_below(3))?)
        }
        _ => return None,
    };
    control.record_action(Behaviour::FalseSync);
    Some(false_message)
}

/// Changes a snapshot offer, a chunk or a dealing. Variant 0 of an offer is true, so that peers also
/// request chunks.
fn falsify_response(mut response: SyncMessage, variant_index: usize) -> Option<SyncMessage> {
    match &mut response {
        SyncMessage::Offers(offers) if variant_index > 0 && !offers.snapshots.is_empty() => {
            for offer in &mut offers.snapshots {
                if variant_index == 1 {
                    Arc::make_mut(&mut offer.manifest).chunk_hashes.first_mut()?[0] ^= 1;
                } else {
                    Arc::make_mut(&mut offer.anchor).parent_state_root.0[0] ^= 1;
                    offer.certificate.vote.kind = VoteKind::Commit(offer.anchor.compute_id());
                }
            }
        }
        SyncMessage::Chunk(_, Some(chunk)) => *chunk = chunk.iter().map(|byte| !byte).collect(),
        SyncMessage::Dealing(Some(dealing)) => Arc::make_mut(dealing).encrypted_shares.reverse(),
        _ => return None,
    }
    Some(response)
}

/// Changes a part, a lane's hash chain, the header, or the header and the certificate's vote.
fn falsify_block(mut response: BlockPiece, variant_index: usize) -> Option<BlockPiece> {
    match &mut response {
        BlockPiece::Outline(outline, _) => match outline.lane_headers.first_mut() {
            Some((lane_header, _)) if variant_index == 0 => lane_header.payload.id.0[0] ^= 1,
            _ => {
                Arc::make_mut(&mut outline.header).timestamp_ms += 1;
                if variant_index == 2 {
                    outline.certificate.vote.kind = VoteKind::Commit(outline.header.compute_id());
                }
            }
        },
        BlockPiece::Part(.., bytes) => *bytes = bytes.iter().map(|byte| !byte).collect(),
        BlockPiece::Unavailable(_) => return None,
    }
    Some(response)
}
