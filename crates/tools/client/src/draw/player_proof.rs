//! The proof of one player's tickets and prizes, without the draw's ticket list.

use dervanta_types::api::BeaconResponse;
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use super::proof::check_genesis;
use super::{DrawAnchor, DrawProof, VerifiedTickets};
use crate::{VerificationError as Error, VerifiedBeacon, Verifier};

/// A [`DrawProof`] with only those leaves of the ticket list that hold an account's tickets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlayerProof {
    /// The hash of `genesis`.
    pub chain_id: ChainId,
    /// The draw.
    pub draw_id: DrawId,
    /// The player.
    pub account: AccountId,
    /// The chain's genesis header.
    pub genesis: GenesisHeader,
    /// The link to a history root.
    pub anchor: DrawAnchor,
    /// The beacon of the height after the closing block.
    pub beacon: BeaconResponse,
    /// The leaves with the player's purchases, ascending.
    pub leaves: Vec<LeafProof<TicketLeaf>>,
}

impl DrawProof {
    /// Returns the part that concerns `account`, unless the file or the draw has version 1. If
    /// `account` has no ticket, `leaves` is empty, and the result does not verify.
    pub fn create_player_proof(&self, account: AccountId) -> Option<PlayerProof> {
        Some(PlayerProof {
            chain_id: self.chain_id,
            draw_id: self.draw_id,
            account,
            genesis: self.genesis.clone(),
            anchor: (self.anchor.clone()).filter(|anchor| {
                anchor.draw.record.leaf.draw.ticket_list_format == TicketListFormat::Tree
            })?,
            beacon: self.beacon.clone(),
            leaves: prove_tickets(&self.purchases, account).collect(),
        })
    }
}

impl PlayerProof {
    /// Verifies the proof at the time `now_ms`, with the roots of trust of
    /// [`DrawProof::verify_winners`].
    pub fn verify_offline(
        &self,
        chain_id: ChainId,
        trusted_checkpoint: Option<Checkpoint>,
        now_ms: u64,
    ) -> Result<VerifiedTickets, Error> {
        if self.anchor.is_final_root(chain_id, self.chain_id) {
            return Ok(self.verify_contents(self.chain_id)?.0);
        }
        let (tickets, _) = self.verify_contents(chain_id)?;
        self.anchor.find_root_of_trust(&self.genesis, trusted_checkpoint, now_ms)?;
        Ok(tickets)
    }

    /// Checks everything that the file states against the root of its anchor.
    pub(super) fn verify_contents(
        &self,
        chain_id: ChainId,
    ) -> Result<(VerifiedTickets, VerifiedBeacon), Error> {
        let Self { draw_id, account, ref genesis, ref anchor, .. } = *self;
        check_genesis(genesis, [chain_id, self.chain_id])?;
        let (draw, beacon) =
            anchor.verify_draw(&Verifier::new(genesis.clone()), draw_id, &self.beacon)?;
        let result = VerifiedTickets::verify_leaves(draw_id, &draw, account, &self.leaves)?;
        let DrawStatus::Settled { winners, .. } = &draw.status else {
            return Err(Error::DrawNotClosed(draw_id, draw.status));
        };
        let (ticket_count, prize_count) = (draw.count_drawn_tickets().into(), draw.count_prizes());
        let expected_tickets =
            select_winning_tickets(&beacon.randomness, draw_id, ticket_count, prize_count);
        if !winners.iter().map(|winner| u64::from(winner.ticket)).eq(expected_tickets)
            || winners
                .iter()
                .any(|winner| winner.account != account && result.has_ticket(winner.ticket))
        {
            return Err(Error::WinnersMismatch(draw_id));
        }
        Ok((result, beacon))
    }
}
