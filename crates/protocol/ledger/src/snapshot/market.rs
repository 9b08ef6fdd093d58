//! The market's part of a snapshot: each of its trees that has a leaf, ascending by kind.

use std::io::{self, Read, Write};

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::{ExtensionRoot, RootKind};

use super::frames::{FRAME_LEVEL, read_array};
use super::{LedgerSnapshotError, read_rows, read_sparse_table, write_sparse_table, write_table};
use crate::invariants::CheckedRecord;
use crate::market::Market;
use crate::table::{Layout, Table};

pub(super) fn write_market(writer: &mut dyn Write, market: &Market) -> io::Result<()> {
    write_counted_table(writer, &market.assets)?;
    write_counted_table(writer, &market.holdings)?;
    write_counted_table(writer, &market.tables)?;
    write_counted_table(writer, &market.pending_plays)?;
    write_counted_table(writer, &market.settled_plays)?;
    write_counted_table(writer, &market.offers)?;
    write_counted_table(writer, &market.grants)?;
    write_sparse_table(writer, &market.account_grants)
}

pub(super) fn read_market(
    reader: &mut dyn Read,
    roots: &[ExtensionRoot],
) -> Result<Market, LedgerSnapshotError> {
    let mut market = Market {
        assets: read_counted_table(reader, RootKind::ASSETS.find_root(roots))?,
        holdings: read_counted_table(reader, RootKind::HOLDINGS.find_root(roots))?,
        tables: read_counted_table(reader, RootKind::TABLES.find_root(roots))?,
        pending_plays: read_counted_table(reader, RootKind::PENDING_PLAYS.find_root(roots))?,
        settled_plays: read_counted_table(reader, RootKind::SETTLED_PLAYS.find_root(roots))?,
        offers: read_counted_table(reader, RootKind::OFFERS.find_root(roots))?,
        grants: read_counted_table(reader, RootKind::GRANTS.find_root(roots))?,
        account_grants: read_sparse_table(reader, &RootKind::ACCOUNT_GRANTS.find_root(roots))?,
        ..Market::default()
    };
    market.build_indices();
    Ok(market)
}

/// No summary states the number of records. The length of the last leaf authenticates it.
fn write_counted_table<L: Layout>(writer: &mut dyn Write, table: &Table<L>) -> io::Result<()> {
    if table.get_record_count() > 0 {
        writer.write_all(&table.get_record_count().to_le_bytes())?;
    }
    write_table(writer, table, FRAME_LEVEL)
}

fn read_counted_table<L: Layout<Record: CheckedRecord>>(
    reader: &mut dyn Read,
    root: MerkleRoot,
) -> Result<Table<L>, LedgerSnapshotError> {
    let row_count = if root.leaf_count > 0 { u64::from_le_bytes(read_array(reader)?) } else { 0 };
    read_rows(reader, &root, row_count, FRAME_LEVEL)
}
