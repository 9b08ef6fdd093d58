//! The snapshot format: a version byte, then one section for each part of the state.
//!
//! A section is a series of frames that ends with an empty frame. A frame is a little-endian `u32`
//! size followed by whole encoded records.

use std::collections::BTreeMap;
use std::io::{self, Read};

use serde::de::DeserializeOwned;

use super::Ledger;
use super::draws::{Draws, TicketLists};
use super::history::History;
use super::items::ItemStore;
use super::replay_set::{ReplaySet, SortedIds};
use super::table::{Store, Table};
use crate::types::encoding::DecodeError;
use crate::types::{BondTotals, TransactionId};
use crate::{FORMAT_VERSION, LoadError, check_match};

const MAX_FRAME_BYTES: usize = 128 * 1024;

impl Ledger {
    /// Reads one snapshot, and recomputes every commitment from its records.
    pub(crate) fn read_snapshot(reader: &mut impl Read) -> Result<Self, LoadError> {
        check_match(read_array(reader)? == [FORMAT_VERSION], "ledger format version")?;
        let (mut accounts, mut items, mut draws) = (Vec::new(), ItemStore::default(), Vec::new());
        read_section(reader, |account| accounts.push_record(account))?;
        read_section(reader, |item| items.push_record(item))?;
        read_section(reader, |draw| draws.push_record(draw))?;
        let mut ticket_lists = TicketLists::new();
        read_section(reader, |(draw, purchase)| {
            ticket_lists.entry(draw).or_default().push(purchase)
        })?;
        let mut replay_ids = BTreeMap::<_, SortedIds>::new();
        read_section(reader, |(expiry, TransactionId(id))| {
            replay_ids.entry(expiry).or_default().push(id)
        })?;
        let (mut history, mut bonds, mut summary) = (Vec::new(), BondTotals::default(), None);
        read_section(reader, |entry| history.push(entry))?;
        read_section(reader, |record| bonds = record)?;
        read_section(reader, |record| summary = Some(record))?;

        let ledger = Self {
            accounts: Table::new(accounts),
            items: Table::new(items),
            draws: Draws::new(draws, ticket_lists),
            replay_set: ReplaySet::new(replay_ids),
            history: History::new(history),
            bonds,
        };
        check_match(summary == Some(ledger.get_summary()), "ledger summary")?;
        Ok(ledger)
    }
}

fn read_section<T: DeserializeOwned>(
    reader: &mut impl Read,
    mut add_record: impl FnMut(T),
) -> Result<(), LoadError> {
    let mut frame = Vec::new();
    loop {
        match u32::from_le_bytes(read_array(reader)?) as usize {
            0 => return Ok(()),
            size_bytes @ ..=MAX_FRAME_BYTES => frame.resize(size_bytes, 0),
            _ => return Err(LoadError::Mismatch("frame size")),
        }
        reader.read_exact(&mut frame)?;
        let mut remainder = frame.as_slice();
        while !remainder.is_empty() {
            let record;
            (record, remainder) =
                postcard::take_from_bytes(remainder).map_err(DecodeError::from)?;
            add_record(record);
        }
    }
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
