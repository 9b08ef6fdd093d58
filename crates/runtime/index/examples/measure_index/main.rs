//! Times the first build of the index, its appends, and its lists. It reads Linux's `/proc`.
//!
//! The arguments are the numbers of accounts, items and transactions. The history is in `TMPDIR`.

mod chain;

use std::collections::BTreeMap;
use std::error::Error;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use dervanta_api::{IndexBackend, IndexResult, PageRequest};
use dervanta_index::{ChainSource, Index, Indexer};
use dervanta_ledger::Ledger;
use dervanta_types::marketplace::{AccountKey, ListingFilter};
use dervanta_types::*;
use rand::random_range;

use self::chain::{BLOCK_LENGTH, GeneratedChain, MAX_PRICE};

const QUERY_COUNT: usize = 1_000;
const REPORT_COUNT: u64 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

fn read_counter(path: &str, name: &str) -> Option<u64> {
    fs::read_to_string(path).ok()?.split_once(name)?.1.split_whitespace().next()?.parse().ok()
}

/// Returns the written bytes, and the CPU time by the name of the thread.
fn read_costs() -> Option<BTreeMap<String, u64>> {
    let mut costs =
        BTreeMap::from([("bytes written".into(), read_counter("/proc/self/io", "wchar:")?)]);
    for task in fs::read_dir("/proc/self/task").ok()? {
        let path = task.ok()?.path();
        let name = format!("ns in {}", fs::read_to_string(path.join("comm")).ok()?.trim());
        *costs.entry(name).or_default() += read_counter(path.join("schedstat").to_str()?, "")?;
    }
    Some(costs)
}

fn time_query<T>(name: &str, mut query: impl FnMut() -> IndexResult<T>) {
    let mut durations = Vec::from_iter((0..QUERY_COUNT).map(|_| {
        let start_time = Instant::now();
        assert_eq!(query().err(), None, "{name}");
        start_time.elapsed()
    }));
    durations.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| durations[QUERY_COUNT * percent / 100]);
    println!("{name}: p50 {median:.1?}, p99 {p99:.1?}");
}

fn time_lists(index: &Index, ledger: &Ledger) {
    let (summary, page) = (ledger.get_summary(), PageRequest::default());
    let sample_account = || AccountId(random_range(0..summary.account_count));
    time_query("accounts by key", || {
        let account = ledger.get_account(sample_account()).expect("the account exists");
        index.read_accounts(AccountKey::Public(account.public_key), page)
    });
    time_query("items", || index.read_items(sample_account(), page));
    time_query("listings by price", || {
        let min_price = Some(Amount(random_range(0..MAX_PRICE / 2)));
        index.read_listings(ListingFilter { min_price, ..ListingFilter::default() }, page)
    });
    time_query("tickets", || index.read_tickets(sample_account(), page));
    time_query("history", || index.read_history(sample_account(), page));
    time_query("history of the draws' creator", || index.read_history(AccountId(0), page));
    time_query("statement", || {
        index.read_statement(sample_account(), AssetId::COIN, Default::default(), page)
    });
    time_query("trades", || index.read_trades(ItemId(random_range(0..summary.item_count)), page));
    let mut ids = Vec::new();
    time_query("transactions of a block", || {
        let result =
            index.read_block_transactions(Height(random_range(1..=summary.height.0)), page);
        result.map(|page| ids.push(page.entries[0].id))
    });
    time_query("transaction by ID", || index.read_transaction(ids.swap_remove(0), None, Height(0)));
}

fn main() -> Result<(), Box<dyn Error>> {
    let counts: Result<Vec<u64>, _> = std::env::args().skip(1).map(|text| text.parse()).collect();
    let [account_count, item_count, transaction_count] = counts?[..] else {
        return Err("expected the arguments ACCOUNTS ITEMS TRANSACTIONS".into());
    };
    let period_length = transaction_count.div_ceil(BLOCK_LENGTH * REPORT_COUNT).max(1);
    let last_height = Height(period_length * REPORT_COUNT);
    let chain = GeneratedChain::start(account_count.try_into()?, item_count, last_height);
    let print_memory = || {
        let sizes = ["VmRSS:", "VmHWM:"].map(|name| read_counter("/proc/self/status", name));
        let [size, peak] = sizes.map(|size| size.unwrap_or(0) >> 10);
        println!("resident: {size} MiB, peak {peak} MiB");
    };
    print_memory();
    let (directory, start_time) = (tempfile::tempdir()?, Instant::now());
    let mut costs = read_costs().ok_or("cannot read /proc/self")?;
    let indexer = Indexer::start(chain.clone(), directory.path().join("index"), None, || {})?;
    let (index, mut is_built, mut period) = (indexer.get_index(), false, 1);
    while !is_built || period <= REPORT_COUNT {
        sleep(POLL_INTERVAL);
        indexer.wake_threads();
        if !is_built && index.read_collections(None, PageRequest::default()).is_ok() {
            println!("built the record index in {:.1?}", start_time.elapsed());
            print_memory();
            is_built = true;
        }
        if index.get_history_height() >= Some(Height(period * period_length))
            && let Some(totals) = read_costs()
        {
            let count = period_length * BLOCK_LENGTH;
            print!("{} transactions at {:.1?}; for each", period * count, start_time.elapsed());
            for (name, total) in &totals {
                print!(", {} {name}", total.saturating_sub(*costs.get(name).unwrap_or(&0)) / count);
            }
            println!();
            (costs, period) = (totals, period + 1);
        }
    }
    let last_page = PageRequest { min_height: last_height, ..PageRequest::default() };
    while index.read_collections(None, last_page).is_err() {
        sleep(POLL_INTERVAL);
    }
    time_lists(&index, &chain.read_ledger());
    print_memory();
    Ok(())
}
