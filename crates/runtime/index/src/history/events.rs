//! The events of some accounts, as a merge of their lists.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use dervanta_api::{AccountEventPage, AccountEventRequest};
use dervanta_types::encoding::decode;
use dervanta_types::*;

use super::error::HistoryResult;
use super::keys::{FIRST_TRANSACTION_SLOT, List, Position};
use super::reader::StateReader;
use super::statements::select_list;

/// A page ends once its stored values, and [`ENTRY_BYTES`] for each entry, reach this size.
const MAX_PAGE_BYTES: usize = 16 << 10;
const ENTRY_BYTES: usize = 64;

/// The events of one account and one topic.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Draws(AccountId),
    Transactions(AccountId),
    Balances(AccountId),
    Holdings(AccountId),
    Plays(AccountId),
}

impl Source {
    /// Returns the topic, the list, and the slot of a block's first event in that list.
    fn get_location(self) -> (EventTopic, List, u32) {
        match self {
            Self::Draws(account) => (EventTopic::Draw, List::Draws(account), 0),
            Self::Transactions(account) => {
                (EventTopic::Transaction, List::History(account), FIRST_TRANSACTION_SLOT)
            }
            Self::Balances(account) => (EventTopic::Balance, List::Statement(account), 0),
            Self::Holdings(account) => (EventTopic::Holding, List::AssetRows(account), 0),
            Self::Plays(account) => (EventTopic::Play, List::AccountPlays(account), 0),
        }
    }
}

/// The next entry of a source. One without a position stands for prizes, which are not events.
type Candidate = (EventId, Source, Option<Position>);

impl StateReader<'_> {
    pub fn list_events(&self, request: &AccountEventRequest) -> HistoryResult<AccountEventPage> {
        let (first_id, last_id) = (*request.ids.start(), *request.ids.end());
        let sources = (request.accounts.iter())
            .flat_map(|&account| {
                [
                    Source::Draws,
                    Source::Transactions,
                    Source::Balances,
                    Source::Holdings,
                    Source::Plays,
                ]
                .map(|create| create(account))
            })
            .filter(|source| request.topics.contains(&source.get_location().0));
        let mut candidates = BinaryHeap::new();
        for source in sources {
            candidates.extend(self.find_candidate(source, first_id)?.map(Reverse));
        }
        let (mut events, mut size_bytes) = (Vec::<(EventId, _)>::new(), 0);
        while let Some(Reverse((id, source, position))) = candidates.pop()
            && id <= last_id
        {
            // Several accounts can have the same event.
            if let Some(position) = position
                && events.last().is_none_or(|event| event.0 < id)
            {
                let (data, value_bytes) = self.load_event(source, position)?;
                events.push((id, data));
                size_bytes += value_bytes;
            }
            size_bytes += ENTRY_BYTES;
            if size_bytes >= MAX_PAGE_BYTES {
                return Ok(AccountEventPage { events, last_id: id });
            }
            candidates.extend(self.find_candidate(source, id.get_next())?.map(Reverse));
        }
        Ok(AccountEventPage { events, last_id })
    }

    fn find_candidate(
        &self,
        source: Source,
        first_id: EventId,
    ) -> HistoryResult<Option<Candidate>> {
        let (topic, list, first_slot) = source.get_location();
        let (height, first_index) = (first_id.height, topic.get_first_index());
        let start = match first_id.index.checked_sub(first_index) {
            Some(_) if first_id.get_topic() != topic => Position::for_block_end(height),
            offset => Position { height, slot: first_slot + offset.unwrap_or(0) },
        };
        Ok(self.find_next_entry(list, start)?.map(|(position, _)| {
            let offset = position.slot.checked_sub(first_slot);
            let index = offset.map_or(first_index - 1, |offset| first_index + offset);
            (EventId { height: position.height, index }, source, offset.map(|_| position))
        }))
    }

    /// Returns the event and its stored size.
    fn load_event(&self, source: Source, position: Position) -> HistoryResult<(EventData, usize)> {
        let load_value = |list| self.store.load_value(list, position);
        let load_row = |key, create_event: fn(_) -> EventData| -> HistoryResult<_> {
            let row = self.decode_row(key, position, &load_value(select_list(key))?)?;
            let memo_bytes = row.memo.as_ref().map_or(0, String::len);
            Ok((create_event(Box::new(row)), memo_bytes))
        };
        Ok(match source {
            Source::Draws(_) => {
                let value = load_value(List::DrawChanges)?;
                (EventData::Draw(DrawEvent::new(position.height, &decode(&value)?)), value.len())
            }
            Source::Transactions(_) => {
                let value = load_value(List::Events)?;
                (EventData::Transaction(decode(&value)?), value.len())
            }
            Source::Balances(account) => {
                load_row(HoldingKey { account, asset: AssetId::COIN }, EventData::Balance)?
            }
            Source::Holdings(account) => {
                let asset = decode(&load_value(List::AssetRows(account))?)?;
                load_row(HoldingKey { account, asset }, EventData::Holding)?
            }
            Source::Plays(_) => {
                let play = self.load_play(position)?;
                let size_bytes = size_of_val(&play.results[..]);
                (EventData::Play(play), size_bytes)
            }
        })
    }
}
