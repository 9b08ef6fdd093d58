//! False answers to a peer that is catching up.

use std::sync::Arc;

use crate::{Behaviour, Control};
use dervanta_consensus::{Message, Status};
use dervanta_sync::SyncMessage;
use dervanta_transfer::BlockPiece;
use dervanta_types::{Height, ValidatorId, VoteKind};
use serde::Serialize;

/// The claimed leads over the true height. A lead of 0 lets the node itself get repairs.
const CLAIMED_LEADS: [u64; 4] = [0, 2, 1000, u64::MAX];

/// Leaves half of the requests for final blocks unanswered, and returns whether this is one.
pub fn intercept_message(control: &Control, peer: ValidatorId, message: &Message) -> bool {
    matches!(message, Message::BlockRequest(request) if (request.get_height().0 ^ u64::from(peer.0)) % 2 == 0)
        && control.trigger_action(Behaviour::FalseSync)
}

/// Returns the false replacement of a status or of a piece of a final block.
pub fn falsify_catch_up_message(control: &Control, message: &Message) -> Option<Message> {
    falsify_with(control, message, |sample_below| match message {
        Message::Status(status) => {
            let lead = CLAIMED_LEADS[sample_below(CLAIMED_LEADS.len())];
            let height = Height(status.height.0.saturating_add(lead));
            Some(Message::Status(Status { height, oldest_height: Height(0), ..status.clone() }))
        }
        Message::BlockResponse(response) => {
            falsify_block(response.clone(), sample_below(3)).map(Message::BlockResponse)
        }
        _ => None,
    })
}

/// Returns the false replacement of `message`, if it has one.
pub fn falsify_sync_message(control: &Control, message: &SyncMessage) -> Option<SyncMessage> {
    falsify_with(control, message, |sample_below| {
        falsify_response(message.clone(), sample_below(3))
    })
}

/// Calls `falsify` if [`Behaviour::FalseSync`] is enabled, with a sampler that `message` seeds.
fn falsify_with<T: Serialize>(
    control: &Control,
    message: &T,
    falsify: impl FnOnce(&dyn Fn(usize) -> usize) -> Option<T>,
) -> Option<T> {
    let sample_below =
        |bound: usize| control.create_sampler(message).sample_below(bound as u64) as usize;
    let false_message =
        control.is_enabled(Behaviour::FalseSync).then(|| falsify(&sample_below))??;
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
