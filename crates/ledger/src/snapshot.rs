//! The snapshot format: a version byte, then one section for each part of the state.
//!
//! A section is a series of frames that ends with an empty frame. A frame is a little-endian `u32`
//! size followed by whole encoded records. Both directions hold one frame at a time, and a reader
//! never reserves memory for records that it has not received.

use std::io::{self, Read, Write};

use dervanta_types::encoding::append_encoding;
use dervanta_types::{DrawId, Height, LedgerSummary, Purchase, TransactionId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::table::Store;
use crate::{Ledger, LedgerBuilder, StateError};

/// The first byte of a ledger snapshot.
pub const SNAPSHOT_VERSION: u8 = 2;
/// A writer ends a frame once it has this size.
const TARGET_FRAME_BYTES: usize = 64 * 1024;
/// Leaves a margin for the largest record, a draw of under 6 KiB.
const MAX_FRAME_BYTES: usize = 2 * TARGET_FRAME_BYTES;

/// Reason that a snapshot cannot be loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum SnapshotError {
    #[error("cannot read the ledger snapshot: {0}")]
    Io(#[from] io::Error),
    #[error("ledger snapshot has format version {0}; expected {SNAPSHOT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("ledger snapshot has a frame of {0} bytes; the maximum is {MAX_FRAME_BYTES}")]
    FrameTooLarge(usize),
    #[error("ledger snapshot has a malformed record: {0}")]
    MalformedRecord(#[from] postcard::Error),
    #[error("replay set entry {id} with expiry {expiry} is repeated or out of order")]
    UnorderedReplayEntry { id: TransactionId, expiry: Height },
    #[error("ledger snapshot holds an invalid state: {0}")]
    InvalidState(#[from] StateError),
    #[error("ledger snapshot does not end with the summary of its records")]
    SummaryMismatch,
}

impl Ledger {
    /// Writes the state to `writer`. Equal states give equal bytes.
    pub fn write_snapshot(&self, mut writer: impl Write) -> io::Result<()> {
        let purchases =
            self.draws.get_ticket_lists().iter().flat_map(|(draw, purchases)| {
                purchases.iter().map(move |purchase| (draw, purchase))
            });
        writer.write_all(&[SNAPSHOT_VERSION])?;
        write_section(&mut writer, self.accounts.get_store())?;
        write_section(&mut writer, self.items.get_store().iter_tuples())?;
        write_section(&mut writer, self.draws.get_table().get_store())?;
        write_section(&mut writer, purchases)?;
        write_section(&mut writer, self.replay_set.iter_entries())?;
        write_section(&mut writer, [self.height])?;
        write_section(&mut writer, [self.bonds])?;
        write_section(&mut writer, [self.get_summary()])
    }

    /// Reads one snapshot, and no byte beyond it, from an untrusted `reader`.
    ///
    /// Every commitment is recomputed from the records, so a caller that finds the expected
    /// [`Ledger::get_summary`] has the expected state. Memory use is proportional to the number of
    /// bytes read, which the caller must limit.
    pub fn read_snapshot(mut reader: impl Read) -> Result<Self, SnapshotError> {
        let [version] = read_array(&mut reader)?;
        if version != SNAPSHOT_VERSION {
            return Err(SnapshotError::UnsupportedVersion(version));
        }
        let mut builder = LedgerBuilder::new();
        read_section(&mut reader, |account| builder.add_account(account))?;
        read_section(&mut reader, |item| builder.add_item(item))?;
        read_section(&mut reader, |draw| builder.draws.push_record(draw))?;
        read_section(&mut reader, |(draw, purchase): (DrawId, Purchase)| {
            builder.ticket_lists.entry(draw).or_default().push(purchase);
        })?;
        let mut previous_entry = None;
        try_read_section(&mut reader, |(expiry, id): (Height, TransactionId)| {
            if previous_entry.replace((expiry, id)) >= Some((expiry, id)) {
                return Err(SnapshotError::UnorderedReplayEntry { id, expiry });
            }
            builder.replay_ids.entry(expiry).or_default().push(id.0);
            Ok(())
        })?;
        read_section(&mut reader, |height| builder.height = height)?;
        read_section(&mut reader, |bonds| builder.bonds = bonds)?;
        let mut summaries: Vec<LedgerSummary> = Vec::new();
        read_section(&mut reader, |summary| summaries.push(summary))?;

        let ledger = builder.build()?;
        let is_intact = summaries == [ledger.get_summary()];
        is_intact.then_some(ledger).ok_or(SnapshotError::SummaryMismatch)
    }
}

fn write_section(
    writer: &mut impl Write,
    records: impl IntoIterator<Item = impl Serialize>,
) -> io::Result<()> {
    let mut records = records.into_iter().fuse();
    let mut frame = Vec::new();
    loop {
        frame.clear();
        while frame.len() < TARGET_FRAME_BYTES
            && let Some(record) = records.next()
        {
            append_encoding(&record, &mut frame);
        }
        writer.write_all(&(frame.len() as u32).to_le_bytes())?;
        writer.write_all(&frame)?;
        if frame.is_empty() {
            return Ok(());
        }
    }
}

fn read_section<T: DeserializeOwned>(
    reader: &mut impl Read,
    mut add_record: impl FnMut(T),
) -> Result<(), SnapshotError> {
    try_read_section(reader, |record| {
        add_record(record);
        Ok(())
    })
}

fn try_read_section<T: DeserializeOwned>(
    reader: &mut impl Read,
    mut add_record: impl FnMut(T) -> Result<(), SnapshotError>,
) -> Result<(), SnapshotError> {
    let mut frame = Vec::new();
    loop {
        match u32::from_le_bytes(read_array(reader)?) as usize {
            0 => return Ok(()),
            size_bytes @ ..=MAX_FRAME_BYTES => frame.resize(size_bytes, 0),
            size_bytes => return Err(SnapshotError::FrameTooLarge(size_bytes)),
        }
        reader.read_exact(&mut frame)?;
        let mut remainder = frame.as_slice();
        while !remainder.is_empty() {
            let record;
            (record, remainder) = postcard::take_from_bytes(remainder)?;
            add_record(record)?;
        }
    }
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
