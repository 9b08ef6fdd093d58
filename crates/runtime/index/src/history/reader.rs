//! Reads of the history as of one height.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_types::Height;
use dervanta_types::api::BlockResponse;
use dervanta_types::encoding::decode;
use serde::Serialize;

use super::HistoryStore;
use super::error::HistoryResult;
use super::keys::{List, Position};
use super::store::{Tip, TipState};
use super::writer::BlockValue;
use crate::StateDescription;
use crate::page::PageBuilder;

/// Entries, and the position of the one after them.
pub(crate) type EventPage<T> = HistoryResult<(Vec<T>, Option<Position>)>;

/// Entries never change, so a bound on their height is a consistent snapshot.
pub(crate) struct HistoryReader<'a> {
    pub(super) store: &'a HistoryStore,
    pub first_height: Height,
    pub height: Height,
}

impl<'a> HistoryReader<'a> {
    pub fn new(store: &'a HistoryStore) -> Self {
        Self { store, first_height: store.get_base_height().get_next(), height: store.get_height() }
    }

    /// Returns a reader that omits the heights below `first_height`, which this one covers.
    pub fn with_first_height(&self, first_height: Height) -> Self {
        Self { first_height, ..*self }
    }

    /// Returns `None` for a block of protocol version 1, or one that an earlier release indexed.
    pub fn find_block(&self, height: Height) -> HistoryResult<Option<BlockResponse>> {
        let untraced_height = self.store.tip.lock().untraced_height;
        Ok(self.store.find_header(height)?.filter(|_| height > untraced_height))
    }

    /// `start` is at most at the reader's height.
    pub(super) fn scan_backwards(
        &self,
        list: List,
        start: Option<Position>,
    ) -> impl Iterator<Item = HistoryResult<(Position, fjall::Slice)>> {
        let start = start.unwrap_or(Position::for_block_end(self.height));
        self.store.scan_list(list, Position::for_block_start(self.first_height)..=start).rev()
    }

    /// Returns the first entry of `list` at or after `start`.
    pub(super) fn find_next_entry(
        &self,
        list: List,
        start: Position,
    ) -> HistoryResult<Option<(Position, fjall::Slice)>> {
        self.store.scan_list(list, start..=Position::for_block_end(self.height)).next().transpose()
    }
}

/// A [`HistoryReader`] of the heights that have a trace, with the state after the last of them.
pub(crate) struct StateReader<'a> {
    history: HistoryReader<'a>,
    pub(super) state: Arc<TipState>,
}

impl<'a> Deref for StateReader<'a> {
    type Target = HistoryReader<'a>;

    fn deref(&self) -> &Self::Target {
        &self.history
    }
}

impl<'a> StateReader<'a> {
    /// Returns `None` while the store lacks the state of its height.
    pub fn new(store: &'a HistoryStore) -> Option<Self> {
        let Tip { height, untraced_height, state } = store.tip.lock().clone();
        let first_height = store.get_base_height().max(untraced_height).get_next();
        Some(Self { history: HistoryReader { store, first_height, height }, state: state? })
    }

    /// Performs [`HistoryReader::with_first_height`].
    pub fn with_first_height(&self, first_height: Height) -> Self {
        Self { history: self.history.with_first_height(first_height), state: self.state.clone() }
    }

    /// Describes the state after `height`, which may be the one before `first_height`.
    pub fn describe_state(&self, height: Height) -> HistoryResult<StateDescription> {
        if height == self.height {
            return Ok(self.state.description);
        }
        let value =
            self.store.load_value(List::Blocks, Position::for_block_end(height.get_next()))?;
        Ok(decode::<BlockValue>(&value)?.parent)
    }
}

pub(super) fn collect_page<T: Serialize>(
    entries: impl Iterator<Item = HistoryResult<(Position, fjall::Slice)>>,
    limit: usize,
    mut load_entry: impl FnMut(Position, &[u8]) -> HistoryResult<T>,
) -> EventPage<T> {
    let (mut entries, mut page) = (entries.fuse(), PageBuilder::new(limit));
    while page.has_capacity()
        && let Some((position, value)) = entries.next().transpose()?
    {
        page.push_entry(load_entry(position, &value)?);
    }
    Ok((page.entries, entries.next().transpose()?.map(|(position, _)| position)))
}
