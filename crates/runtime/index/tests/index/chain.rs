//! A chain in memory that keeps every block and every state.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};

use dervanta_crypto::Hash;
use dervanta_index::{BlockAbsence, ChainSource, Replay, ReplayedBlock, StateDescription};
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_types::api::BlockResponse;
use dervanta_types::*;
use parking_lot::{Mutex, RwLock};

use crate::fixture::{CHAIN_ID, Fixture, build_allocation, build_item, build_parameters};
use crate::marketplace_workload::MarketplaceWorkload;
use crate::workload::Workload;

/// The genesis item that account 1 has listed for 7 coins.
pub const GENESIS_LISTING: ItemId = ItemId(crate::fixture::ITEM_COUNT);

/// A replay starts at a multiple of this height, unless it starts at the base or the tip.
const SNAPSHOT_INTERVAL: u64 = 5;

#[derive(Default)]
pub struct Availability {
    /// Blocks up to this height and states below it are lost.
    pub base_height: Height,
    pub damaged_height: Option<Height>,
    /// The height whose block ID differs from the one that the index has stored.
    pub replaced_height: Option<Height>,
    pub pending_id: Option<TransactionId>,
    /// Whether a replay panics at its next block.
    pub is_replay_faulty: bool,
}

pub struct TestChain {
    /// The state after each height.
    pub states: RwLock<Vec<Fixture>>,
    /// The blocks from height 1.
    pub blocks: Mutex<Vec<(Vec<Transaction>, Arc<BlockResults>)>>,
    pub availability: Mutex<Availability>,
    pub retention_height: Mutex<Option<Height>>,
    /// Each attempt to open the store asks for the chain ID.
    pub id_request_count: AtomicUsize,
    /// Each comparison of the store with the chain asks for a block ID.
    pub comparison_count: AtomicUsize,
    /// The lookup of an absent transaction takes this, and waits at it twice.
    pub lookup_barrier: Mutex<Option<Arc<Barrier>>>,
    workload: Mutex<Workload>,
    marketplace_workload: Mutex<MarketplaceWorkload>,
}

impl TestChain {
    pub fn new(seed: u64) -> Arc<Self> {
        Self::with_allocation(seed, build_allocation())
    }

    pub fn with_allocation(seed: u64, mut allocation: LedgerBuilder) -> Arc<Self> {
        allocation.add_item(Item { price: Some(Amount(7)), ..build_item(1) });
        // Finished draws leave the state within a few blocks.
        let parameters = Parameters { recent_draw_bytes: 2_000, ..build_parameters() };
        Self::from_fixture(seed, Fixture::from_builder(allocation, parameters))
    }

    pub fn from_fixture(seed: u64, genesis: Fixture) -> Arc<Self> {
        Arc::new(Self {
            states: RwLock::new(vec![genesis]),
            blocks: Mutex::default(),
            availability: Mutex::default(),
            retention_height: Mutex::default(),
            id_request_count: AtomicUsize::new(0),
            comparison_count: AtomicUsize::new(0),
            lookup_barrier: Mutex::default(),
            workload: Mutex::new(Workload::new(seed)),
            marketplace_workload: Mutex::new(MarketplaceWorkload::new(seed)),
        })
    }

    pub fn execute_block(&self, transactions: Vec<Transaction>) {
        let mut state = self.states.read().last().unwrap().clone();
        let results = state.execute_block(&transactions).results;
        self.blocks.lock().push((transactions, Arc::new(results)));
        self.states.write().push(state);
    }

    pub fn execute_operations(&self, operations: &[(u32, Operation)]) {
        let block = self.states.read().last().unwrap().build_block(operations);
        self.execute_block(block);
    }

    pub fn execute_random_blocks(&self, block_count: usize) {
        for _ in 0..block_count {
            let ledger = self.read_ledger();
            let mut transactions = self.workload.lock().generate_block(&ledger);
            transactions.extend(self.marketplace_workload.lock().generate_block(&ledger));
            self.execute_block(transactions);
        }
    }
}

impl ChainSource for TestChain {
    fn get_chain_id(&self) -> ChainId {
        self.id_request_count.fetch_add(1, Ordering::Relaxed);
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
        let barrier = self.lookup_barrier.lock().take();
        barrier.inspect(|barrier| (0..2).for_each(|_| _ = barrier.wait()));
        self.availability.lock().pending_id == Some(*id)
    }

    fn read_timed_ledger(&self) -> (Arc<Ledger>, u64) {
        let states = self.states.read();
        let state = states.last().unwrap();
        (Arc::new(state.ledger.clone()), state.timestamp_ms)
    }

    fn find_replay_height(&self, height: Height) -> Option<Height> {
        let snapshot_height =
            Height(height.0 - height.0 % SNAPSHOT_INTERVAL).min(self.get_height());
        Some(self.availability.lock().base_height.max(snapshot_height))
    }

    fn has_blocks(&self, heights: RangeInclusive<Height>) -> bool {
        self.availability.lock().damaged_height.is_none_or(|height| !heights.contains(&height))
    }

    fn find_block_id(&self, height: Height) -> Option<BlockId> {
        self.comparison_count.fetch_add(1, Ordering::Relaxed);
        let is_replaced = self.availability.lock().replaced_height == Some(height);
        (height <= self.get_height()).then_some(BlockId([is_replaced.into(); 32]))
    }

    fn start_replay(self: Arc<Self>, height: Height) -> Option<Box<dyn Replay>> {
        let height = self.find_replay_height(height)?;
        let state = self.states.read().get(height.to_index())?.clone();
        Some(Box::new(TestReplay { chain: self, state }))
    }

    fn retain_blocks_after(&self, height: Height) {
        *self.retention_height.lock() = Some(height);
    }

    fn retain_proofs_from(&self, _: Height) {}
}

struct TestReplay {
    chain: Arc<TestChain>,
    state: Fixture,
}

impl Replay for TestReplay {
    fn get_state(&self) -> StateDescription {
        let (ledger, root) = (self.state.ledger.get_summary(), History::default().get_root());
        let roots = self.state.ledger.list_roots().into_iter();
        let summary = StateSummary {
            ledger,
            history: root,
            group_keys: root,
            membership_hash: Hash::ZERO,
            extension: Some(SummaryExtension::new(0, roots.map(|entry| (entry.kind, entry.root)))),
        };
        StateDescription {
            height: ledger.height,
            timestamp_ms: self.state.timestamp_ms,
            summary: Some(summary),
        }
    }

    fn load_ledger(&self) -> Arc<Ledger> {
        Arc::new(self.state.ledger.clone())
    }

    fn execute_block(&mut self) -> Result<ReplayedBlock, BlockAbsence> {
        let height = self.state.ledger.get_height().get_next();
        let Availability { base_height, damaged_height, is_replay_faulty, .. } =
            *self.chain.availability.lock();
        assert!(!is_replay_faulty, "injected panic at height {height}");
        if height <= base_height {
            return Err(BlockAbsence::Lost);
        }
        if Some(height) == damaged_height {
            return Err(BlockAbsence::AwaitingRepair);
        }
        let transactions = self.chain.blocks.lock()[height.to_index() - 1].0.clone();
        self.state.ledger.start_trace();
        let results = self.state.execute_block(&transactions).results;
        let identify = |Transaction { body, .. }| CheckedTransaction {
            id: body.compute_id(&CHAIN_ID),
            check_height: height,
            body,
        };
        let transactions = transactions.into_iter().map(identify).collect();
        let description = BlockResponse {
            height,
            block_id: BlockId([0; 32]),
            parent_id: BlockId([0; 32]),
            timestamp_ms: self.state.timestamp_ms,
            transaction_count: 0,
            fee_recipient: None,
            header: None,
        };
        Ok(ReplayedBlock {
            description,
            transactions,
            results: Arc::new(results),
            trace: Some(self.state.ledger.take_trace()),
        })
    }
}
