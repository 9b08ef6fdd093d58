//! Verification of a draw's winners, from nodes or from a proof file.
//!
//! Both sources pass the same checks: the draw record, the beacon, the ticket list and the winners.

mod anchor;
mod fetch;
mod odds;
mod player_proof;
mod proof;
mod tickets;

use dervanta_types::*;
use serde::Serialize;

pub use self::odds::{
    LowestOdds, Odds, compute_lowest_mean, compute_lowest_odds, compute_odds_at_cap,
};
pub use self::player_proof::PlayerProof;
pub use self::proof::{ClosedDrawAnchor, DrawAnchor, DrawProof, RootOfTrust, Version1Draw};
pub(crate) use self::proof::{check_genesis, find_root_of_trust};
pub use self::tickets::{VerifiedTickets, WonPrize};
use crate::{VerificationError as Error, VerifiedBeacon, Verifier};

/// Number of purchases that are hashed between two progress reports.
const HASH_CHUNK_LENGTH: usize = 10_000;

/// A closed or settled draw with its recomputed winners.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedDraw {
    /// Height of the state that holds `draw`.
    pub height: Height,
    /// The certified record.
    pub draw: Draw,
    /// The complete ticket list.
    pub purchases: Vec<Purchase>,
    /// The deciding beacon.
    pub beacon: VerifiedBeacon,
    /// Winners in prize order.
    pub winners: Vec<Winner>,
}

/// A step of a draw's verification whose duration depends on the input.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DrawStage {
    /// Download of the ticket list. It starts again after a failover.
    FetchingPurchases,
    /// Hashing of the ticket list.
    VerifyingPurchases,
}

/// How many of its purchases a stage has processed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DrawProgress {
    /// The stage.
    pub stage: DrawStage,
    /// Number of processed entries, from 1 to `total_count`.
    pub completed_count: usize,
    /// Number of entries.
    pub total_count: usize,
}

/// A callback that receives each [`DrawProgress`].
pub type ProgressObserver<'a> = &'a (dyn Fn(DrawProgress) + Sync);

impl Verifier {
    /// Checks that `purchases` is the complete ticket list of the verified `draw`.
    pub fn verify_tickets(
        &self,
        draw: &Draw,
        purchases: &[Purchase],
        on_progress: ProgressObserver,
    ) -> Result<(), Error> {
        let (stage, total_count) = (DrawStage::VerifyingPurchases, purchases.len());
        let chunks = purchases.chunks(HASH_CHUNK_LENGTH).scan(0, |completed_count, chunk| {
            *completed_count += chunk.len();
            on_progress(DrawProgress { stage, completed_count: *completed_count, total_count });
            Some(chunk)
        });
        let list_hash = draw.ticket_list_format.hash_purchases(chunks.flatten().copied());
        if list_hash == draw.ticket_list_hash { Ok(()) } else { Err(Error::TicketListMismatch) }
    }

    /// Checks the ticket list of the verified `draw`, recomputes its winners, and compares them
    /// with any settled ones.
    pub fn verify_draw(
        &self,
        draw_id: DrawId,
        draw: &Draw,
        purchases: &[Purchase],
        beacon: &VerifiedBeacon,
    ) -> Result<Vec<Winner>, Error> {
        self.verify_tickets(draw, purchases, &|_| ())?;
        recompute_winners(draw_id, draw, purchases, beacon)
    }
}

/// Returns the winners of the verified `draw`, whose `purchases` have passed
/// [`Verifier::verify_tickets`], unless they differ from its settled ones.
pub(crate) fn recompute_winners(
    draw_id: DrawId,
    draw: &Draw,
    purchases: &[Purchase],
    beacon: &VerifiedBeacon,
) -> Result<Vec<Winner>, Error> {
    let beacon_height = get_beacon_height(draw)
        .ok_or_else(|| Error::DrawNotClosed(draw_id, draw.status.clone()))?;
    if beacon.height != beacon_height {
        return Err(Error::HeightMismatch { expected: beacon_height, actual: beacon.height });
    }
    let winners = draw.select_winners(&beacon.randomness, draw_id, purchases);
    match &draw.status {
        DrawStatus::Settled { winners: settled, .. } if *settled != winners => {
            Err(Error::WinnersMismatch(draw_id))
        }
        _ => Ok(winners),
    }
}

/// Returns the height of the beacon that decides `draw`, or `None` if none does. With
/// [`Draw::get_previous_beacon`], it is a height of the previous chain.
pub(crate) fn get_beacon_height(draw: &Draw) -> Option<Height> {
    match draw.status {
        DrawStatus::Closed { closing_height } | DrawStatus::Settled { closing_height, .. } => {
            let previous = draw.get_previous_beacon();
            Some(previous.map_or(closing_height.get_next(), |previous| previous.beacon.height))
        }
        DrawStatus::Open | DrawStatus::Cancelled | DrawStatus::Refunded { .. } => None,
    }
}
