//! A chain whose blocks another thread executes as fast as the index takes them.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_index::{BlockAbsence, ChainSource, Replay, ReplayedBlock, StateDescription};
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_ledger_fixture::fixture::*;
use dervanta_types::api::BlockResponse;
use dervanta_types::*;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A block of 500 ms at 30,000 transactions a second.
pub const BLOCK_LENGTH: u64 = 15_000;
pub const MAX_PRICE: u64 = 10_000;
/// Each block opens a draw, which sells tickets in this many later blocks.
const SALE_BLOCK_COUNT: u64 = 20;

pub struct GeneratedChain {
    last_height: Height,
    ledger: Mutex<Arc<Ledger>>,
    blocks: Mutex<Receiver<(ReplayedBlock, Ledger)>>,
}

impl GeneratedChain {
    /// Items have random owners, and one in 50 is listed.
    pub fn start(account_count: u32, item_count: u64, last_height: Height) -> Arc<Self> {
        let (mut rng, mut builder) = (ChaCha8Rng::seed_from_u64(0), LedgerBuilder::new());
        for _ in 0..account_count {
            builder.add_account(Account::new(Ed25519PublicKey(rng.random()), Amount(1_000_000)));
        }
        for _ in 0..item_count {
            let price = rng.random_ratio(1, 50).then(|| Amount(rng.random_range(1..MAX_PRICE)));
            builder.add_item(Item { price, ..build_item(rng.random_range(0..account_count)) });
        }
        let mut state = Fixture::from_builder(builder, build_parameters());
        let (ledger, (sender, blocks)) = (Arc::new(state.ledger.clone()), sync_channel(2));
        std::thread::spawn(move || {
            (0..last_height.0).all(|_| {
                sender.send((execute_block(&mut state, &mut rng), state.ledger.clone())).is_ok()
            })
        });
        Arc::new(Self { last_height, ledger: ledger.into(), blocks: blocks.into() })
    }
}

/// Returns 60% ticket purchases, 30% item operations and 10% transfers, of uniform accounts.
fn generate_operation(
    ledger: &Ledger,
    summary: &LedgerSummary,
    rng: &mut ChaCha8Rng,
) -> (u32, Operation) {
    let [account, recipient] = [(); 2].map(|()| rng.random_range(0..summary.account_count));
    let draws = summary.draw_count.saturating_sub(SALE_BLOCK_COUNT)..summary.draw_count;
    match rng.random_range(0..10) {
        0..6 if !draws.is_empty() => (account, build_ticket_purchase(rng.random_range(draws), 1)),
        6..9 => {
            let id = rng.random_range(0..summary.item_count);
            let item = ledger.get_item(ItemId(id)).expect("no item is burned");
            let owner = item.owner.get_account().expect("no item is a prize").0;
            match item.price {
                Some(price) => (account, Operation::BuyItem { item: ItemId(id), price }),
                None if rng.random_ratio(1, 50) => {
                    (owner, build_listing(id, rng.random_range(1..MAX_PRICE)))
                }
                None => (owner, build_item_transfer(id, recipient)),
            }
        }
        _ => (account, build_transfer(recipient, 5)),
    }
}

fn execute_block(state: &mut Fixture, rng: &mut ChaCha8Rng) -> ReplayedBlock {
    let summary = state.ledger.get_summary();
    let height = summary.height.get_next();
    let draw = build_draw(1, 1_000_000, height.0 + SALE_BLOCK_COUNT, &[Prize::Coins(Amount(1))]);
    let operations = (1..BLOCK_LENGTH).map(|_| generate_operation(&state.ledger, &summary, rng));
    let transactions = Vec::from_iter(operations.chain([(0, draw)]).zip(0..).map(
        |((sender, operation), salt)| {
            state.add_current_versions(build_transaction(sender, height.0, salt, operation))
        },
    ));
    state.ledger.start_trace();
    let results = Arc::new(state.execute_block(&transactions).results);
    let applied =
        results.receipts.iter().filter(|receipt| matches!(receipt.outcome, Outcome::Applied(_)));
    assert!(applied.count() as u64 > BLOCK_LENGTH * 95 / 100, "over 5% of block {height} failed");
    let transactions = (transactions.into_iter().zip(&results.receipts))
        .map(|(Transaction { body, .. }, receipt)| CheckedTransaction {
            id: receipt.transaction_id,
            check_height: height,
            body,
        })
        .collect();
    let description = BlockResponse {
        height,
        block_id: BlockId([0; 32]),
        parent_id: BlockId([0; 32]),
        timestamp_ms: state.timestamp_ms,
        transaction_count: 0,
        fee_recipient: None,
        header: None,
    };
    ReplayedBlock { description, transactions, results, trace: Some(state.ledger.take_trace()) }
}

impl ChainSource for GeneratedChain {
    fn get_chain_id(&self) -> ChainId {
        CHAIN_ID
    }

    fn get_height(&self) -> Height {
        self.last_height
    }

    fn get_confirmed_time_ms(&self) -> u64 {
        0
    }

    fn get_max_expiry_distance(&self) -> u64 {
        MAX_EXPIRY_DISTANCE
    }

    fn is_pending(&self, _: &TransactionId) -> bool {
        false
    }

    fn read_ledger(&self) -> Arc<Ledger> {
        self.ledger.lock().clone()
    }

    fn find_replay_height(&self, _: Height) -> Option<Height> {
        None
    }

    fn has_blocks(&self, _: RangeInclusive<Height>) -> bool {
        false
    }

    fn find_block_id(&self, _: Height) -> Option<BlockId> {
        None
    }

    fn start_replay(self: Arc<Self>, _: Height) -> Option<Box<dyn Replay>> {
        Some(Box::new(GeneratedReplay(self)))
    }

    fn retain_blocks_after(&self, _: Height) {}

    fn retain_proofs_from(&self, _: Height) {}
}

struct GeneratedReplay(Arc<GeneratedChain>);

impl Replay for GeneratedReplay {
    fn get_state(&self) -> StateDescription {
        let (ledger, root) = (self.load_ledger().get_summary(), History::default().get_root());
        let summary = StateSummary {
            ledger,
            history: root,
            group_keys: root,
            membership_hash: Hash::ZERO,
            extension: None,
        };
        StateDescription { height: ledger.height, timestamp_ms: 0, summary: Some(summary) }
    }

    fn load_ledger(&self) -> Arc<Ledger> {
        self.0.read_ledger()
    }

    fn execute_block(&mut self) -> Result<ReplayedBlock, BlockAbsence> {
        let (block, ledger) = self.0.blocks.lock().recv().expect("the generator is running");
        *self.0.ledger.lock() = Arc::new(ledger);
        Ok(block)
    }
}
