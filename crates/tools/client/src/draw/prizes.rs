//! What one account won, from the answer that all players of a draw share.

use dervanta_types::api::ErrorCode;
use dervanta_types::marketplace::DrawStage;
use dervanta_types::*;
use serde::Serialize;

use crate::verifier::verify_finished_draw;
use crate::{Client, ClientError, NodeClient, NodeError};

/// All that an account won in a finished draw.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedPrizes {
    /// The draw.
    pub draw: DrawId,
    /// The account, which may have bought no ticket.
    pub account: AccountId,
    /// Settled, refunded or cancelled.
    pub status: DrawStage,
    /// Whether `prizes` has an entry.
    pub has_won: bool,
    /// In prize order. The list is proven complete.
    pub prizes: Vec<WonPrize>,
}

/// A prize with its winning ticket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct WonPrize {
    /// Number of the ticket.
    pub ticket: u32,
    /// The prize.
    pub prize: Prize,
}

impl VerifiedPrizes {
    /// Selects the prizes of `account` from the verified record of a finished draw.
    pub fn from_record(draw_id: DrawId, draw: &Draw, account: AccountId) -> Self {
        let mut prizes = Vec::new();
        if let DrawStatus::Settled { winners, .. } = &draw.status {
            let wins = winners.iter().zip(draw.iter_awarded_prizes()).filter(|(winner, _)| {
                winner.account == account && winner.ticket < draw.ticket_count
            });
            prizes.extend(wins.map(|(winner, prize)| WonPrize { ticket: winner.ticket, prize }));
        }
        let (status, has_won) = (DrawStage::from(&draw.status), !prizes.is_empty());
        Self { draw: draw_id, account, status, has_won, prizes }
    }
}

impl Client {
    /// Returns whether `account` won in a finished draw, and what. It takes one request, which a
    /// cache can answer. The proof covers all winners, so a node cannot omit one.
    ///
    /// It waits for the settlement of a closed draw. For an open one it fails with
    /// [`ClientError::NoTicketResult`].
    pub async fn get_prizes(
        &self,
        draw_id: DrawId,
        account: AccountId,
    ) -> Result<VerifiedPrizes, ClientError> {
        let fetch = |node| self.fetch_draw_result(node, draw_id);
        let draw = match self.endpoints.read_with_failover(fetch).await? {
            Some(draw) => draw,
            // A refusal has no proof, so the current state decides.
            None => Box::pin(self.get_draw_with_result(draw_id, Draw::is_finished)).await?,
        };
        Ok(VerifiedPrizes::from_record(draw_id, &draw, account))
    }

    /// Returns the current record of `draw_id` if `has_result` accepts it, after any due settlement.
    pub(super) async fn get_draw_with_result(
        &self,
        draw_id: DrawId,
        has_result: fn(&Draw) -> bool,
    ) -> Result<Draw, ClientError> {
        let read = || async {
            let mut draw = self.get_draw(draw_id).await?.value;
            if matches!(draw.status, DrawStatus::Closed { .. }) {
                draw = self.wait_for_settlement(draw_id, self.config.read_timeout).await?.value;
            }
            match has_result(&draw) {
                true => Ok(draw),
                false => Err(ClientError::NoTicketResult(draw_id, draw.status)),
            }
        };
        self.retry_draw_read(read).await
    }

    async fn fetch_draw_result(
        &self,
        node: &NodeClient,
        draw_id: DrawId,
    ) -> Result<Option<Draw>, NodeError> {
        let fetch = async {
            let response = node.get_draw_result(draw_id).await?;
            // This fails with `not_found` if the signer of a cached state has retired since.
            let root = self.accept_history_root(node, &response, None).await?;
            Ok::<_, NodeError>(verify_finished_draw(&root, draw_id, &response.proof)?)
        };
        fetch.await.map(Some).or_else(|error| match error.get_code() {
            Some(ErrorCode::NotFound | ErrorCode::NotFinal) => Ok(None),
            _ => Err(error),
        })
    }
}
