//! A node's data directory: its final blocks and snapshots, and the state that results from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use dervanta_consensus::ParentBlock;
use dervanta_crypto::BlsSignature;
use dervanta_state::{BlockOutput, HeaderError, State};
use dervanta_types::{CertifiedState, FinalBlock, Height, HistoryRecord};

/// So short that a node which is down for a few rounds finds its next block pruned.
const SNAPSHOT_INTERVAL: u64 = 5;
const RETAINED_SNAPSHOT_COUNT: usize = 2;

#[derive(Clone)]
pub(crate) struct BlockStore {
    blocks: BTreeMap<Height, FinalBlock>,
    pub history_records: BTreeMap<Height, Arc<HistoryRecord>>,
    pub snapshots: BTreeMap<Height, Bytes>,
    pub state: State,
    /// The newest state whose signature is known.
    pub certified_state: Option<CertifiedState>,
}

impl BlockStore {
    pub fn new(state: State) -> Self {
        let (blocks, history_records, snapshots) = Default::default();
        Self { blocks, history_records, snapshots, state, certified_state: None }
    }

    pub fn get_oldest_height(&self) -> Height {
        self.blocks.keys().next().copied().unwrap_or(self.get_height().get_next())
    }

    pub fn get_height(&self) -> Height {
        self.state.tip.height
    }

    pub fn get_block(&self, height: Height) -> Option<&FinalBlock> {
        self.blocks.get(&height)
    }

    pub fn describe_newest_block(&self) -> ParentBlock {
        let tip = &self.state.tip;
        ParentBlock {
            version: tip.version,
            statement: self.state.get_statement(),
            time: tip.time.clone(),
            beacon: tip.beacon,
            certificate: tip.certificate.clone(),
            receipt_root: tip.receipt_root,
        }
    }

    /// Stores and executes the next block.
    pub fn append_block(&mut self, block: FinalBlock) -> Result<BlockOutput, HeaderError> {
        self.state.check_header(&block.block.header)?;
        if let Some(signature) = block.block.header.parent_state_signature {
            self.certify_state(signature);
        }
        let output = self.state.execute_block(&block);
        self.blocks.insert(block.get_height(), block);
        let records =
            output.history_records.iter().map(|record| (record.get_height(), record.clone()));
        self.history_records.extend(records);
        Ok(output)
    }

    /// Records the group's `signature` on the current state.
    pub fn certify_state(&mut self, signature: BlsSignature) {
        self.certified_state = self.state.attach_signature(signature);
    }

    /// Writes a snapshot if one is due, and prunes the blocks up to the oldest retained snapshot.
    pub fn run_maintenance(&mut self) {
        if self.get_height().0.is_multiple_of(SNAPSHOT_INTERVAL) {
            self.snapshots.insert(self.get_height(), self.write_snapshot());
        }
        if let Some(&oldest_height) = self.snapshots.keys().nth_back(RETAINED_SNAPSHOT_COUNT - 1) {
            self.snapshots = self.snapshots.split_off(&oldest_height);
            self.blocks = self.blocks.split_off(&oldest_height.get_next());
        }
    }

    /// Returns `genesis` with this store's blocks up to `height`, none of which may be pruned.
    pub fn replay_blocks(&self, genesis: &Self, height: Height) -> Self {
        let mut store = genesis.clone();
        for (_, block) in self.blocks.range(..=height) {
            store.append_block(block.clone()).expect("the block has executed before");
        }
        store
    }

    /// Passes the state through a snapshot, as a restart does.
    pub fn reload_state(&mut self) {
        let Some(certificate) = self.state.tip.certificate.clone() else { return };
        self.state = State::read_snapshot(self.state.chain_id, &self.write_snapshot()[..])
            .expect("an intact snapshot loads");
        self.state.tip.certificate = Some(certificate);
    }

    fn write_snapshot(&self) -> Bytes {
        let mut snapshot = Vec::new();
        self.state.write_snapshot(&mut snapshot).expect("a write to memory succeeds");
        snapshot.into()
    }
}
