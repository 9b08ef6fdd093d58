//! The prizes in the histories of accounts.

use dervanta_types::encoding::decode;
use dervanta_types::marketplace::{PrizeEntry, WinningPlay};
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use super::error::HistoryResult;
use super::keys::{FIRST_PLAY_PRIZE_SLOT, Position};
use super::reader::HistoryReader;

/// The value of `List::Events` for a prize.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredPrize {
    pub height: Height,
    pub draw: DrawId,
    pub ticket: u32,
    pub prize: Prize,
}

/// Returns the slot and the value of each prize of `settled`, which is at `position` of `List::Plays`.
pub(super) fn iter_play_prizes(
    position: Position,
    settled: &SettledPlay,
) -> impl Iterator<Item = (u32, StoredPrize)> {
    let first_slot = FIRST_PLAY_PRIZE_SLOT + position.slot * MAX_PLAY_COUNT;
    settled.results.iter().zip(0..).filter_map(move |(result, ticket)| {
        let (height, draw) = (position.height, PrizeEntry::NO_DRAW);
        Some((first_slot + ticket, StoredPrize { height, draw, ticket, prize: result.prize? }))
    })
}

impl HistoryReader<'_> {
    /// Decodes the `value` of `List::Events` at `slot`.
    pub(super) fn decode_prize(&self, slot: u32, value: &[u8]) -> HistoryResult<PrizeEntry> {
        let StoredPrize { height, draw, ticket, prize } = decode(value)?;
        let play = slot.checked_sub(FIRST_PLAY_PRIZE_SLOT).map(|offset| {
            let play = self.load_play(Position { height, slot: offset / MAX_PLAY_COUNT })?;
            let (table, height, play_index) = (play.table, play.height, play.play_index);
            HistoryResult::Ok(WinningPlay { table, height, play_index })
        });
        Ok(PrizeEntry { height, draw, ticket, prize, play: play.transpose()? })
    }
}
