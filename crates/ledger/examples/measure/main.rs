//! Measures time, memory and sizes at 2 million accounts, 5 million items and 15,000 transactions
//! in a block.
//!
//! Usage: `measure [MIN_EXPIRY_DISTANCE] [IDLE_DRAW_COUNT]`, with defaults 60 and 0. Idle draws
//! stay open and sell no ticket. `measure limits` measures the most expensive blocks instead.

mod limits;
mod sizes;
mod workload;

use std::error::Error;
use std::time::Instant;

use dervanta_crypto::hash_bytes;
use dervanta_ledger::{BlockContext, ExecutedBlock, Ledger};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{AccountId, Amount, ChainId, EmptyRegistry, ItemId, Outcome, Transaction};

use crate::workload::{ROUND_INTERVAL_MS, Workload, build_genesis};

/// Fills the replay set.
const WARMUP_BLOCK_COUNT: usize = 61;
const MEASURED_BLOCK_COUNT: usize = 60;

fn main() -> Result<(), Box<dyn Error>> {
    if std::env::args().nth(1).as_deref() == Some("limits") {
        limits::measure_limits();
        return Ok(());
    }
    let min_expiry_distance = std::env::args().nth(1).map_or(Ok(60), |text| text.parse())?;
    let idle_draw_count = std::env::args().nth(2).map_or(Ok(0), |text| text.parse())?;
    let mut workload = Workload::new(min_expiry_distance);

    let mut ledger = print_duration("genesis", build_genesis);
    print_memory("at genesis");
    let idle_draws = workload.generate_draws(ledger.get_height(), idle_draw_count, 1_000_000);
    execute_next_block(&mut ledger, &idle_draws);
    drop(idle_draws);
    measure_blocks(&mut ledger, &mut workload);
    print_memory("after the blocks");

    let account_proof_bytes = get_encoded_size(&ledger.prove_account(AccountId(1_000_000)));
    let item_proof_bytes = get_encoded_size(&ledger.prove_item(ItemId(1_000_000)));
    println!("proofs: account {account_proof_bytes} bytes, item {item_proof_bytes} bytes");
    sizes::print_transaction_sizes(&workload.generate_block(&ledger));

    let mut snapshot = Vec::new();
    print_duration("snapshot write", || ledger.write_snapshot(&mut snapshot))?;
    println!("snapshot size: {} bytes", snapshot.len());
    let restored = print_duration("snapshot load", || Ledger::read_snapshot(snapshot.as_slice()))?;
    assert_eq!(restored.get_summary(), ledger.get_summary());
    Ok(())
}

fn measure_blocks(ledger: &mut Ledger, workload: &mut Workload) {
    let mut durations = Vec::new();
    let (mut receipt_count, mut failure_count) = (0, 0);
    for _ in 0..WARMUP_BLOCK_COUNT + MEASURED_BLOCK_COUNT {
        let block = workload.generate_block(ledger);
        let start_time = Instant::now();
        let receipts = execute_next_block(ledger, &block).results.receipts;
        durations.push(start_time.elapsed());
        receipt_count += receipts.len();
        failure_count +=
            receipts.iter().filter(|receipt| matches!(receipt.outcome, Outcome::Failed(_))).count();
    }
    let durations = &mut durations[WARMUP_BLOCK_COUNT..];
    durations.sort();
    let (median, maximum) = (durations[durations.len() / 2], durations[durations.len() - 1]);
    println!("block: median {median:.1?}, maximum {maximum:.1?}");
    println!("receipts: {receipt_count}, of which {failure_count} are failures");
}

fn execute_next_block(ledger: &mut Ledger, transactions: &[Transaction]) -> ExecutedBlock {
    let height = ledger.get_height().get_next();
    let context = BlockContext {
        chain_id: ChainId([0; 32]),
        height,
        timestamp_ms: height.0 * ROUND_INTERVAL_MS,
        parent_timestamp_ms: (height.0 - 1) * ROUND_INTERVAL_MS,
        randomness: hash_bytes(&[&height.0.to_le_bytes()]),
        fee_recipient: AccountId(0),
        transaction_fee: Amount(1),
    };
    ledger.execute_block(&context, transactions.iter(), &mut EmptyRegistry)
}

fn print_duration<T>(label: &str, run_step: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = run_step();
    println!("{label}: {:.2?}", start_time.elapsed());
    result
}

/// Prints nothing on systems without procfs.
fn print_memory(label: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let fields = ["VmRSS", "VmHWM", "VmData"];
    for line in status.lines().filter(|line| fields.iter().any(|field| line.starts_with(field))) {
        println!("memory {label}: {line}");
    }
}
