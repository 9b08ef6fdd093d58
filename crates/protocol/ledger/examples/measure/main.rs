//! Measures time, memory and sizes at 2 million accounts and 5 million items.
//!
//! Usage: `measure [BLOCK_LENGTH] [STATE_COUNT] [BLOCK_COUNT]`, with defaults 15000, 3 and 120. Each
//! block executes on a clone, while `STATE_COUNT` consecutive states are alive. The first half of
//! the blocks is not timed. `measure limits` measures the most expensive blocks instead, and
//! `measure market` those with assets, plays and offers.

mod limits;
mod market;
mod workload;

use std::collections::VecDeque;
use std::error::Error;
use std::time::{Duration, Instant};

use dervanta_crypto::hash_bytes;
use dervanta_ledger::{BlockContext, ExecutedBlock, Ledger};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{
    AccountId, ChainId, EmptyRegistry, ItemId, Outcome, ProtocolVersion, Transaction,
};
use procfs_core::FromRead;
use procfs_core::process::Status;
use rustix::time::{ClockId, clock_gettime};

use crate::workload::{ROUND_INTERVAL_MS, Workload, build_genesis, build_parameters};

fn main() -> Result<(), Box<dyn Error>> {
    match std::env::args().nth(1).as_deref() {
        Some("limits") => limits::measure_limits(),
        Some("market") => market::measure_market(),
        _ => measure_workload()?,
    }
    Ok(())
}

fn measure_workload() -> Result<(), Box<dyn Error>> {
    let parse_argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let mut workload = Workload::new(parse_argument(1, 15_000)?);
    let (state_count, block_count) = (parse_argument(2, 3)?, parse_argument(3, 120)?);

    let mut ledger = print_duration("genesis", build_genesis);
    print_memory("at genesis");
    measure_blocks(&mut ledger, &mut workload, state_count, block_count);
    let start_time = read_cpu_time();
    (0..1_000).for_each(|_| drop(std::hint::black_box(ledger.clone())));
    println!("clone: {:.1?}", (read_cpu_time() - start_time) / 1_000);

    let account_proof_bytes = get_encoded_size(&ledger.prove_account(AccountId(1_000_000)));
    let item_proof_bytes = get_encoded_size(&ledger.prove_item(ItemId(1_000_000)));
    println!("proofs: account {account_proof_bytes} bytes, item {item_proof_bytes} bytes");
    let block = workload.generate_block(&ledger);
    println!("transaction: {:.1} bytes", get_encoded_size(&block) as f64 / block.len() as f64);

    let mut snapshot = Vec::new();
    print_duration("snapshot write", || ledger.write_snapshot(&mut snapshot))?;
    println!("snapshot size: {} bytes", snapshot.len());
    let summary = ledger.get_summary();
    print_duration("snapshot load", || Ledger::read_snapshot(snapshot.as_slice(), &summary, &[]))?;
    Ok(())
}

fn measure_blocks(
    ledger: &mut Ledger,
    workload: &mut Workload,
    state_count: usize,
    block_count: usize,
) {
    let (mut durations, mut previous_states) = (Vec::new(), VecDeque::new());
    let (mut receipt_count, mut failure_count) = (0, 0);
    for _ in 0..block_count {
        let block = workload.generate_block(ledger);
        let start_time = read_cpu_time();
        previous_states.push_front(ledger.clone());
        previous_states.truncate(state_count.saturating_sub(1));
        let receipts = execute_next_block(ledger, &block).results.receipts;
        durations.push(read_cpu_time() - start_time);
        receipt_count += receipts.len();
        failure_count +=
            receipts.iter().filter(|receipt| matches!(receipt.outcome, Outcome::Failed(_))).count();
    }
    let durations = &mut durations[block_count / 2..];
    durations.sort();
    let (median, maximum) = (durations[durations.len() / 2], durations[durations.len() - 1]);
    println!("block: median CPU time {median:.1?}, maximum {maximum:.1?}");
    println!("receipts: {receipt_count}, of which {failure_count} are failures");
    print_memory("after the blocks");
}

fn execute_next_block(ledger: &mut Ledger, transactions: &[Transaction]) -> ExecutedBlock {
    let height = ledger.get_height().get_next();
    let context = BlockContext {
        version: ProtocolVersion::LATEST,
        chain_id: ChainId([0; 32]),
        height,
        timestamp_ms: height.0 * ROUND_INTERVAL_MS,
        confirmed_time_ms: height.0 * ROUND_INTERVAL_MS,
        closing_time_ms: height.0 * ROUND_INTERVAL_MS,
        parent_closing_time_ms: (height.0 - 1) * ROUND_INTERVAL_MS,
        randomness: hash_bytes(&[&height.0.to_le_bytes()]),
        fee_recipient: AccountId(0),
        parameters: &build_parameters(),
    };
    ledger.execute_block(&context, context.identify_transactions(transactions), &mut EmptyRegistry)
}

fn print_duration<T>(label: &str, run_step: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = run_step();
    println!("{label}: {:.2?}", start_time.elapsed());
    result
}

fn print_memory(label: &str) {
    let Ok(status) = Status::from_file("/proc/self/status") else { return };
    for (name, size_kib) in
        [("VmHWM", status.vmhwm), ("VmRSS", status.vmrss), ("VmData", status.vmdata)]
    {
        if let Some(size_kib) = size_kib {
            println!("memory {label}: {name}: {size_kib} kB");
        }
    }
}

/// Returns the CPU time of this thread, which other processes disturb less than the elapsed time.
fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
