//! The snapshot format: a version byte, then the trees of the state.
//!
//! A reader starts from a summary that it trusts, and decodes only bytes that hash to it. So a false
//! snapshot fails at its first false frame, and never takes more memory than the true one.

mod frames;
mod market;

use std::io::{self, Read, Write};
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::encoding::{DecodeError, append_encoding, decode};
use dervanta_types::{
    ACCOUNT_STATE_BYTES, AccountId, Draw, DrawId, ExtensionRoot, LedgerSummary, Record, RootKind,
};

use self::frames::{
    DRAW_FRAME_LEVEL, FRAME_LEVEL, MAX_FRAME_BYTES, read_array, read_tree, write_tree,
};
use self::market::{read_market, write_market};
use crate::draws::{DrawLayout, Draws, edit_draw};
use crate::invariants::CheckedRecord;
use crate::ledger::ReplayRoots;
use crate::replay_set::{MAX_BUCKET_LENGTH, ReplaySet, Run};
use crate::sparse_table::{SPARSE_LEAF_COUNT, SparseLeaf, SparseRecord, SparseTable};
use crate::table::{Layout, Table};
use crate::ticket_list::TicketList;
use crate::tree::{LeafUpdate, MAX_LEAF_COUNT};
use crate::{InvariantError, Ledger};

/// The first byte of a snapshot without key histories, which protocol version 2 can read.
pub const SNAPSHOT_VERSION: u8 = 2;
/// The first byte of any other snapshot.
const KEY_HISTORY_VERSION: u8 = 3;

/// Reason that a snapshot cannot be loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum LedgerSnapshotError {
    #[error("cannot read the ledger snapshot: {0}")]
    Io(#[from] io::Error),
    #[error(
        "ledger snapshot has format version {0}; expected {SNAPSHOT_VERSION} or {KEY_HISTORY_VERSION}"
    )]
    UnsupportedVersion(u8),
    #[error("ledger snapshot has a frame of {0} bytes; the maximum is {MAX_FRAME_BYTES}")]
    FrameTooLarge(usize),
    #[error("ledger snapshot has a malformed record: {0}")]
    MalformedRecord(#[from] DecodeError),
    #[error("ledger snapshot holds an invalid state: {0}")]
    InvalidState(#[from] InvariantError),
    #[error("ledger snapshot does not match the expected summary")]
    SummaryMismatch,
}

fn require_match(is_match: bool) -> Result<(), LedgerSnapshotError> {
    is_match.then_some(()).ok_or(LedgerSnapshotError::SummaryMismatch)
}

impl Ledger {
    /// Writes the state to `writer`, which should be buffered. Equal states give equal bytes.
    pub fn write_snapshot(&self, mut writer: impl Write) -> io::Result<()> {
        let writer: &mut dyn Write = &mut writer;
        match self.get_replay_roots() {
            ReplayRoots { key_histories: None, .. } => writer.write_all(&[SNAPSHOT_VERSION])?,
            ReplayRoots { replay_set, key_histories: Some(key_histories) } => {
                writer.write_all(
                    &[&[KEY_HISTORY_VERSION][..], &replay_set.0, &key_histories.0].concat(),
                )?;
            }
        }
        self.write_trees(writer)
    }

    /// Reads the state with `summary` and `extension_roots`, and no byte beyond it, from an
    /// untrusted `reader`.
    pub fn read_snapshot(
        mut reader: impl Read,
        summary: &LedgerSummary,
        extension_roots: &[ExtensionRoot],
    ) -> Result<Self, LedgerSnapshotError> {
        let roots = match read_array(&mut reader)? {
            [SNAPSHOT_VERSION] => {
                ReplayRoots { replay_set: summary.replay_set_hash, key_histories: None }
            }
            [KEY_HISTORY_VERSION] => ReplayRoots {
                replay_set: Hash(read_array(&mut reader)?),
                key_histories: Some(Hash(read_array(&mut reader)?)),
            },
            [version] => return Err(LedgerSnapshotError::UnsupportedVersion(version)),
        };
        require_match(roots.compute_hash() == summary.replay_set_hash)?;
        Self::read_trees(&mut reader, summary, extension_roots, roots)
    }

    fn write_trees(&self, writer: &mut dyn Write) -> io::Result<()> {
        write_table(writer, &self.accounts, FRAME_LEVEL)?;
        write_table(writer, &self.items, FRAME_LEVEL)?;
        write_table(writer, &self.collections, FRAME_LEVEL)?;
        write_table(writer, self.draws.get_table(), DRAW_FRAME_LEVEL)?;
        for (_, draw) in self.draws.iter_draws() {
            write_tree(writer, &draw.tickets, FRAME_LEVEL, &|_, leaf, buffer| {
                append_encoding(leaf.as_ref().expect("a ticket list has no empty leaf"), buffer);
            })?;
        }
        let buckets = self.replay_set.get_buckets();
        write_tree(writer, buckets, FRAME_LEVEL, &|_, bucket, buffer| {
            buffer.extend(bucket.encode_leaf())
        })?;
        let mut runs = buckets.iter_leaves(0).flat_map(|(_, bucket)| &bucket.runs);
        runs.try_for_each(|run| writer.write_all(run.entries.as_flattened()))?;
        write_sparse_table(writer, &self.key_histories)?;
        write_sparse_table(writer, &self.channels)?;
        write_market(writer, &self.market)
    }

    fn read_trees(
        reader: &mut dyn Read,
        summary: &LedgerSummary,
        extension_roots: &[ExtensionRoot],
        roots: ReplayRoots,
    ) -> Result<Self, LedgerSnapshotError> {
        let LedgerSummary { height, bonds, burned, congestion, prices, .. } = *summary;
        let accounts = read_table(reader, summary, FRAME_LEVEL)?;
        // Accounts are never removed.
        let account_bytes = ACCOUNT_STATE_BYTES * u64::from(summary.account_count);
        require_match(accounts.get_state_bytes() == account_bytes)?;
        let items = read_table(reader, summary, FRAME_LEVEL)?;
        let collections = read_table(reader, summary, FRAME_LEVEL)?;
        let draws = read_draws(reader, summary)?;
        let replay_set = read_replay_set(reader, roots.replay_set)?;
        let history_root =
            roots.key_histories.map(|hash| MerkleRoot { leaf_count: SPARSE_LEAF_COUNT, hash });
        let key_histories = history_root.map(|root| read_sparse_table(reader, &root));
        let key_histories = key_histories.transpose()?.unwrap_or_default();
        let channels = read_sparse_table(reader, &RootKind::CHANNELS.find_root(extension_roots))?;
        let mut ledger = Self {
            height,
            accounts,
            items,
            collections,
            draws,
            replay_set,
            key_histories,
            channels,
            market: read_market(reader, extension_roots)?,
            bonds,
            burned,
            congestion,
            prices,
            has_reservations: false,
            version_seed: None,
            has_deferred_roots: false,
            trace: None,
        };
        ledger.has_reservations =
            ledger.has_deposits() || ledger.get_state_bytes() != summary.state_bytes;
        ledger.check_invariants()?;
        require_match(ledger.get_summary() == *summary).map(|()| ledger)
    }
}

fn write_table<L: Layout>(
    writer: &mut dyn Write,
    table: &Table<L>,
    frame_level: usize,
) -> io::Result<()> {
    write_tree(writer, table.get_tree(), frame_level, &|index, leaf, buffer| {
        table.encode_leaf(index, leaf, buffer);
    })
}

fn read_table<L: Layout<Record: CheckedRecord + Record>>(
    reader: &mut dyn Read,
    summary: &LedgerSummary,
    frame_level: usize,
) -> Result<Table<L>, LedgerSnapshotError> {
    let row_count = L::Record::get_record_count(summary);
    read_rows(reader, &L::Record::get_table_root(summary, &[]), row_count, frame_level)
}

fn read_rows<L: Layout<Record: CheckedRecord>>(
    reader: &mut dyn Read,
    root: &MerkleRoot,
    row_count: u64,
    frame_level: usize,
) -> Result<Table<L>, LedgerSnapshotError> {
    require_match(row_count <= L::MAX_ROW_COUNT)?;
    let mut table = Table::<L>::with_row_count(row_count);
    require_match(table.get_root().leaf_count == root.leaf_count)?;
    read_tree(reader, root, frame_level, &mut |leaves| {
        table.load_leaves(&leaves, |bytes, row_count| {
            let records: Vec<L::Record> = decode(bytes)?;
            require_match(records.len() == row_count)?;
            records.iter().try_for_each(CheckedRecord::check_fields)?;
            Ok(records)
        })
    })?;
    Ok(table)
}

fn read_draws(
    reader: &mut dyn Read,
    summary: &LedgerSummary,
) -> Result<Draws, LedgerSnapshotError> {
    let mut table: Table<DrawLayout> = read_table(reader, summary, DRAW_FRAME_LEVEL)?;
    let has_list = |draw: &Draw| !draw.is_finished() && draw.purchase_count > 0;
    let roots: Vec<_> = (table.iter_rows())
        .filter_map(|(index, row)| {
            let record = Some(&row.as_ref()?.record).filter(|record| has_list(record))?;
            Some((DrawId(index), record.get_ticket_root()))
        })
        .collect();
    for (id, root) in roots {
        let mut tickets = TicketList::default();
        read_tree(reader, &root, FRAME_LEVEL, &mut |leaves| {
            let updates = leaves.into_iter().map(|(index, hash, bytes)| {
                decode(bytes).map(|leaf| (index, LeafUpdate { value: Some(Arc::new(leaf)), hash }))
            });
            tickets.set_leaves(updates.collect::<Result<Vec<_>, _>>()?);
            Ok(())
        })?;
        edit_draw(&mut table, id, |draw| draw.tickets = tickets);
        table.commit_changes();
    }
    Ok(Draws::new(table))
}

fn read_replay_set(reader: &mut dyn Read, hash: Hash) -> Result<ReplaySet, LedgerSnapshotError> {
    let mut buckets: Vec<(u64, Vec<(usize, Hash)>)> = Vec::new();
    read_tree(
        reader,
        &MerkleRoot { leaf_count: MAX_LEAF_COUNT, hash },
        FRAME_LEVEL,
        &mut |leaves| {
            for (expiry, _, bytes) in leaves {
                buckets.push((expiry, decode(bytes)?));
            }
            Ok(())
        },
    )?;
    let mut replay_set = ReplaySet::default();
    for (expiry, runs) in buckets {
        for (length, hash) in runs {
            require_match(length <= MAX_BUCKET_LENGTH)?;
            let mut entries = vec![[0; _]; length];
            reader.read_exact(entries.as_flattened_mut())?;
            let run = Run::new(entries);
            require_match(run.hash == hash)?;
            replay_set.edit_buckets(&[expiry], |bucket| bucket.runs.push(run.clone()));
        }
    }
    Ok(replay_set)
}

/// An empty table takes no bytes, so a state of an earlier version keeps its snapshot.
fn write_sparse_table<R: SparseRecord>(
    writer: &mut dyn Write,
    table: &SparseTable<R>,
) -> io::Result<()> {
    write_tree(writer, table.get_tree(), FRAME_LEVEL, &|_, leaf, buffer| {
        append_encoding(leaf, buffer);
    })
}

fn read_sparse_table<R: SparseRecord>(
    reader: &mut dyn Read,
    root: &MerkleRoot,
) -> Result<SparseTable<R>, LedgerSnapshotError> {
    let mut table = SparseTable::default();
    read_tree(reader, root, FRAME_LEVEL, &mut |leaves| {
        for (index, _, bytes) in leaves {
            let leaf = Arc::unwrap_or_clone(decode::<SparseLeaf<R>>(bytes)?.unwrap_or_default());
            table.edit_record(AccountId(index as u32), |record| *record = leaf);
        }
        table.commit_changes();
        Ok(())
    })?;
    Ok(table)
}
