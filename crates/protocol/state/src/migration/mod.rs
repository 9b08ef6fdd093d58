//! Chains that started with protocol version 1.
//!
//! While the tip has version 1, the frozen crate executes each block and computes the state root.
//! The [`State`]'s ledger and membership are then conversions of its state, for readers only. They
//! become the state in the first later block. The final chain names that block, so nodes
//! migrate at the same height even if they stopped at different ones.

mod history;
mod membership;
mod results;

use std::io::Read;
use std::sync::Arc;

use dervanta_membership::Membership;
use dervanta_types::{Block, GenesisHeader, Height, History, HistoryRecord};
use dervanta_version1 as version1;

pub use self::results::decode_results;
use crate::lazy_ledger::LazyLedger;
use crate::{BlockOutput, SnapshotError, State, Tip};

/// Converts the membership file of a `genesis` of version 1.
pub fn read_genesis_membership(
    genesis: &GenesisHeader,
    bytes: &[u8],
) -> Result<Membership, SnapshotError> {
    let source = version1::membership::Membership::read_genesis(genesis, bytes)?;
    Ok(membership::migrate_membership(&source, genesis.timestamp_ms))
}

/// Loads the state at height 0 from the files of a `genesis` of version 1.
pub fn read_genesis_state(
    genesis: &GenesisHeader,
    membership_bytes: &[u8],
    ledger_reader: impl Read,
) -> Result<State, SnapshotError> {
    let source = version1::State::read_genesis(genesis, membership_bytes, ledger_reader)?;
    Ok(State::wrap_version1(source, |membership| Tip::from_genesis(genesis, membership)))
}

impl State {
    /// Returns the state of a `source` above height 0.
    pub(crate) fn from_version1(source: version1::State) -> Self {
        const HAS_BLOCK: &str = "the height is above 0";
        let header = source.header.clone().expect(HAS_BLOCK);
        let receipt_root = source.ledger.get_history().last().expect(HAS_BLOCK).receipt_root;
        let state_root = source.compute_summary().compute_root();
        Self::wrap_version1(source, |membership| {
            let group = membership.get_tip_group().expect(HAS_BLOCK).clone();
            Tip::from_header(header, receipt_root, state_root, group)
        })
    }

    fn wrap_version1(source: version1::State, create_tip: impl FnOnce(&Membership) -> Tip) -> Self {
        let source = Arc::new(source);
        let membership = membership::migrate_membership(&source.membership, source.timestamp_ms);
        Self {
            chain_id: source.chain_id,
            tip: create_tip(&membership),
            ledger: LazyLedger::from_version1(source.clone()),
            membership,
            history: History::default(),
            summary: None,
            version1: Some(source),
        }
    }

    pub(crate) fn execute_version1_block(&mut self, block: &Block) -> BlockOutput {
        self.ledger.source = None;
        let source = self.version1.take().expect("check_header has found a parent of version 1");
        let mut source = Arc::unwrap_or_clone(source);
        let executed_block = results::migrate_executed_block(source.execute_block(block));
        *self = Self::from_version1(source);
        BlockOutput { executed_block, events: Vec::new(), history_records: Vec::new() }
    }

    /// Ends version 1, if the tip has it, and returns the history records of all its heights. The
    /// first block of a later version starts with this.
    pub(crate) fn finish_version1(&mut self) -> Vec<Arc<HistoryRecord>> {
        self.append_version1_history(self.tip.height)
    }

    /// Returns the history records up to a tip of version 1, if that version ends at `last_height`.
    pub fn compute_version1_records(&self, last_height: Height) -> Vec<Arc<HistoryRecord>> {
        self.clone().append_version1_history(last_height)
    }

    fn append_version1_history(&mut self, last_height: Height) -> Vec<Arc<HistoryRecord>> {
        let Some(source) = self.version1.take() else { return Vec::new() };
        let entries = history::list_history_entries(&source, &self.tip, last_height);
        entries.into_iter().map(|entry| self.history.append_entry(entry)).collect()
    }
}
