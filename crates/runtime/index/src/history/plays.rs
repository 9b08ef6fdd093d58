//! Settled plays by block, recipient and table.

use dervanta_ledger::Ledger;
use dervanta_types::encoding::decode;
use dervanta_types::market_api::{PlayEntry, PlayFilter};
use dervanta_types::*;

use super::error::HistoryResult;
use super::keys::{List, Position};
use super::prizes::iter_play_prizes;
use super::reader::{EventPage, HistoryReader, collect_page};
use super::writer::BlockWriter;

impl BlockWriter {
    /// Adds the plays that the block settled, and their prizes. `ledger` is the state after it.
    pub(super) fn add_plays(&mut self, ledger: &Ledger) {
        for (settled, slot) in ledger.iter_settled_plays().zip(0..) {
            self.insert_value(List::Plays, slot, &*settled);
            self.insert_value(List::AccountPlays(settled.play.recipient), slot, &());
            self.insert_value(List::TablePlays(settled.play.table), slot, &());
            for (slot, prize) in iter_play_prizes(Position { height: self.height, slot }, &settled)
            {
                self.insert_value(List::Events, slot, &prize);
                self.insert_value(List::History(settled.play.recipient), slot, &());
            }
        }
    }
}

impl HistoryReader<'_> {
    pub fn list_plays(
        &self,
        filter: PlayFilter,
        start: Option<Position>,
        limit: usize,
    ) -> EventPage<PlayEntry> {
        let list = match filter {
            PlayFilter::Recipient(account) => List::AccountPlays(account),
            PlayFilter::Table(table) => List::TablePlays(table),
        };
        collect_page(self.scan_backwards(list, start), limit, |position, _| {
            self.load_play(position)
        })
    }

    pub(super) fn load_play(&self, position: Position) -> HistoryResult<PlayEntry> {
        let SettledPlay { play, results } = decode(&self.store.load_value(List::Plays, position)?)?;
        Ok(PlayEntry {
            height: position.height.get_previous().unwrap_or_default(),
            play_index: position.slot,
            table: play.table,
            recipient: play.recipient,
            results,
        })
    }

    /// Rebuilds the tree of the plays that the block of `height` settled, and proves one of them.
    pub fn prove_play(
        &self,
        height: Height,
        index: u32,
    ) -> HistoryResult<Option<RecordProof<SettledPlay>>> {
        let positions = Position::for_block_start(height)..=Position::for_block_end(height);
        let leaves: Vec<Vec<SettledPlay>> = (self.store.scan_list(List::Plays, positions))
            .map(|entry| Ok(vec![decode(&entry?.1)?]))
            .collect::<HistoryResult<_>>()?;
        Ok(prove_list_element(&leaves, index as usize))
    }
}
