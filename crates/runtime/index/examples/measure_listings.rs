//! Times pages of listings in ledgers of 50,000 and 5 million items, a fifth of which are listed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_api::{IndexBackend, PageRequest};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_index::{ChainSource, Indexer, Replay};
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_types::marketplace::{ListingFilter, ListingOrder};
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAX_PRICE: u64 = 1_000_000;
const QUERY_COUNT: usize = 10_000;

/// A chain that stays at genesis, and has no history.
struct StaticChain(Arc<Ledger>);

impl ChainSource for StaticChain {
    fn get_chain_id(&self) -> ChainId {
        ChainId([0; 32])
    }

    fn get_height(&self) -> Height {
        Height(0)
    }

    fn get_max_expiry_distance(&self) -> u64 {
        MAX_EXPIRY_DISTANCE
    }

    fn is_pending(&self, _: &TransactionId) -> bool {
        false
    }

    fn read_timed_ledger(&self) -> (Arc<Ledger>, u64) {
        (self.0.clone(), 0)
    }

    fn find_replay_height(&self, _: Height) -> Option<Height> {
        None
    }

    fn has_blocks(&self, _: std::ops::RangeInclusive<Height>) -> bool {
        false
    }

    fn find_block_id(&self, _: Height) -> Option<BlockId> {
        None
    }

    fn start_replay(self: Arc<Self>, _: Height) -> Option<Box<dyn Replay>> {
        None
    }

    fn retain_blocks_after(&self, _: Height) {}

    fn retain_proofs_from(&self, _: Height) {}
}

fn build_ledger(item_count: usize, rng: &mut ChaCha8Rng) -> Ledger {
    let mut builder = LedgerBuilder::new();
    builder.add_account(Account::new(Ed25519PublicKey([1; 32]), Amount(0)));
    for _ in 0..item_count {
        let price = rng.random_bool(0.2).then(|| Amount(rng.random_range(0..MAX_PRICE)));
        builder.add_item(Item { price, ..Item::new(AccountId(0), "sword".into()) });
    }
    builder.build(&Parameters::default()).expect("the ledger is valid")
}

fn main() -> std::io::Result<()> {
    let (mut rng, page) = (ChaCha8Rng::seed_from_u64(0), PageRequest::default());
    for item_count in [50_000, 5_000_000] {
        let chain = Arc::new(StaticChain(build_ledger(item_count, &mut rng).into()));
        let (directory, start_time) = (tempfile::tempdir()?, Instant::now());
        let indexer = Indexer::start(chain, directory.path().join("index"), None, || {})?;
        let index = indexer.get_index();
        while index.read_listings(ListingFilter::default(), page).is_err() {
            std::thread::sleep(Duration::from_millis(1));
        }
        println!("{item_count} items: indexed in {:.2?}", start_time.elapsed());
        for order in [ListingOrder::PriceAscending, ListingOrder::PriceDescending] {
            let mut durations = Vec::from_iter((0..QUERY_COUNT).map(|_| {
                let price = rng.random_range(0..MAX_PRICE / 2);
                let [min_price, max_price] = [price, price + MAX_PRICE / 2].map(Amount).map(Some);
                let filter = ListingFilter {
                    collection: None,
                    asset: None,
                    min_price,
                    max_price,
                    sort: Some(order),
                };
                let start_time = Instant::now();
                assert_eq!(
                    index.read_listings(filter, page).map(|page| page.entries.len()),
                    Ok(50)
                );
                start_time.elapsed()
            }));
            durations.sort_unstable();
            let [median, p99] = [50, 99].map(|percent| durations[QUERY_COUNT * percent / 100]);
            println!("  {order:?}: p50 {median:.1?}, p99 {p99:.1?}");
        }
    }
    Ok(())
}
