//! Authenticates a peer's snapshot of version 1.
//!
//! The frozen crate recomputes the state root from the records, but checks no invariant. The true
//! state has them all, so this module shows that the loaded state is the true one before any
//! conversion or execution uses it.

use std::io::Read;

use dervanta_crypto::Hash;
use dervanta_types::encoding::hash_value;
use dervanta_types::{ChainId, DrawId, Header};
use dervanta_version1 as version1;
use version1::types::DrawStatus;

use crate::snapshot::check_match;
use crate::{SnapshotError, State};

impl State {
    /// Reads the untrusted snapshot that starts with `preamble`, if it holds the state before the
    /// final header `anchor`.
    pub(crate) fn read_version1_peer_snapshot(
        chain_id: ChainId,
        anchor: &Header,
        preamble: &[u8],
        mut reader: impl Read,
    ) -> Result<Self, SnapshotError> {
        let source = version1::State::read_snapshot(preamble, &mut reader)?;
        check_match(reader.read(&mut [0])? == 0, "length")?;
        check_match(source.chain_id == chain_id, "chain_id")?;
        let block_id = source.header.as_ref().map(|header| header.compute_id());
        check_match(block_id == Some(anchor.parent_id), "block_id")?;
        let state_root = source.compute_summary().compute_root();
        check_match(state_root == anchor.parent_state_root, "state_root")?;
        check_match(has_committed_ticket_lists(&source.ledger), "ticket_list_hash")?;
        Ok(Self::from_version1(source))
    }
}

/// The state root covers a ticket list only through the `ticket_list_hash` of its draw.
fn has_committed_ticket_lists(ledger: &version1::ledger::Ledger) -> bool {
    let next_draw_id = DrawId(ledger.get_draws().len() as _);
    if ledger.get_last_ticket_list_id() >= Some(next_draw_id) {
        return false;
    }
    (0..).map(DrawId).zip(ledger.get_draws()).all(|(id, draw)| {
        let purchases = ledger.get_purchases(id);
        if matches!(draw.status, DrawStatus::Settled { .. } | DrawStatus::Cancelled) {
            return purchases.is_none();
        }
        let list_hash = (purchases.into_iter().flatten())
            .fold(Hash::ZERO, |list_hash, purchase| {
                hash_value("dervanta/ticket-list", &(list_hash, purchase))
            });
        list_hash == draw.ticket_list_hash
    })
}
