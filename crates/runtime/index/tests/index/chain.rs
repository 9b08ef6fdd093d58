//! A chain in memory that keeps every block and every state.

use std::sync::Arc;

use dervanta_index::{BlockAbsence, ChainSource};
use dervanta_ledger::Ledger;
use dervanta_types::*;
use parking_lot::{Mutex, RwLock};

use crate::fixture::{CHAIN_ID, Fixture, build_allocation, build_item, build_parameters};
use crate::workload::Workload;

/// The genesis item that account 1 has listed for 7 coins.
pub const GENESIS_LISTING: ItemId = ItemId(crate::fixture::ITEM_COUNT);

#[derive(Default)]
pub struct Availability {
    /// Blocks up to this height and states below it are lost.
    pub base_height: Height,
    pub damaged_height: Option<Height>,
    pub pending_id: Option<TransactionId>,
}

pub struct TestChain {
    /// The state after each height.
    pub states: RwLock<Vec<Fixture>>,
    /// The blocks from height 1.
    pub blocks: Mutex<Vec<(Vec<Transaction>, Arc<BlockResults>)>>,
    pub availability: Mutex<Availability>,
    pub retention_height: Mutex<Option<Height>>,
    workload: Mutex<Workload>,
}

impl TestChain {
    pub fn new(seed: u64) -> Arc<Self> {
        let mut allocation = build_allocation();
        allocation.add_item(Item { price: Some(Amount(7)), ..build_item(1) });
        // Finished draws leave the state within a few blocks.
        let parameters = Parameters { recent_draw_bytes: 2_000, ..build_parameters() };
        Arc::new(Self {
            states: RwLock::new(vec![Fixture::from_builder(allocation, parameters)]),
            blocks: Mutex::default(),
            availability: Mutex::default(),
            retention_height: Mutex::default(),
            workload: Mutex::new(Workload::new(seed)),
        })
    }

    pub fn execute_block(&self, transactions: Vec<Transaction>) {
        let mut state = self.states.read().last().unwrap().clone();
        let results = state.execute_block(&transactions).results;
        self.blocks.lock().push((transactions, Arc::new(results)));
        self.states.write().push(state);
    }

    pub fn execute_random_blocks(&self, block_count: usize) {
        for _ in 0..block_count {
            let transactions = self.workload.lock().generate_block(&self.read_ledger());
            self.execute_block(transactions);
        }
    }
}

impl ChainSource for TestChain {
    fn get_chain_id(&self) -> ChainId {
        CHAIN_ID
    }

    /// The index calls this under its guard of the ledger too.
    fn get_height(&self) -> Height {
        Height(self.states.read_recursive().len() as u64 - 1)
    }

    fn get_max_expiry_distance(&self) -> u64 {
        MAX_EXPIRY_DISTANCE
    }

    fn is_pending(&self, id: &TransactionId) -> bool {
        self.availability.lock().pending_id == Some(*id)
    }

    fn read_ledger(&self) -> Arc<Ledger> {
        Arc::new(self.states.read().last().unwrap().ledger.clone())
    }

    fn load_block(
        &self,
        height: Height,
    ) -> Result<(Vec<Transaction>, Arc<BlockResults>), BlockAbsence> {
        let availability = self.availability.lock();
        if height <= availability.base_height {
            return Err(BlockAbsence::Lost);
        }
        if Some(height) == availability.damaged_height {
            return Err(BlockAbsence::AwaitingRepair);
        }
        Ok(self.blocks.lock()[height.to_index() - 1].clone())
    }

    fn load_base_ledger(&self, min_height: Height) -> Option<Ledger> {
        let height = self.availability.lock().base_height.max(min_height);
        Some(self.states.read().get(height.to_index())?.ledger.clone())
    }

    fn retain_blocks_after(&self, height: Height) {
        *self.retention_height.lock() = Some(height);
    }
}
