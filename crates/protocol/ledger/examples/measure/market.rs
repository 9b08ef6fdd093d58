//! Ordinary blocks of plays, and the most expensive blocks of market operations.

use dervanta_ledger::Ledger;
use dervanta_ledger_fixture::fixture;
use dervanta_ledger_fixture::market::*;
use dervanta_types::TableKind::{FixedOdds, Series};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use crate::limits::{FULL_BLOCK_BYTES, build_transactions};
use crate::workload::{ACCOUNT_COUNT, ITEM_COUNT, ROUND_INTERVAL_MS, build_genesis};
use crate::{execute_next_block, print_memory, read_cpu_time};

const EDITION: TablePrize = TablePrize::Edition(CollectionId(0));
const ASSET_COUNT: u32 = MAX_PRIZE_SOURCE_COUNT as u32 - 1;

/// Blocks that only prepare a scenario exceed the block size.
pub fn measure_market() {
    let mut ledger = build_genesis();
    let assets =
        (1..=ASSET_COUNT).flat_map(|id| [build_asset(None), build_asset_mint(id, 1 << 60, 0)]);
    let records = assets.chain([build_royalty_collection(1 << 50, 50_000)]);
    apply_operations(&mut ledger, records.map(|operation| (0, operation)));
    print_memory("without holdings");
    for start in (0..ACCOUNT_COUNT).step_by(10_000) {
        let recipients = (start..start + 10_000).map(scatter_account);
        apply_operations(&mut ledger, recipients.map(|id| (0, build_asset_transfer(1, 1_000, id))));
    }
    print_memory("with a holding for each account");
    for kind in [FixedOdds, Series] {
        measure_ordinary_plays(&mut ledger.clone(), kind);
        measure_largest_tables(&mut ledger.clone(), kind);
    }
    let holding_count = (FULL_BLOCK_BYTES / HOLDING_STATE_BYTES) as u32;
    let transfers =
        (0..holding_count).map(|index| (0, build_asset_transfer(2, 1, scatter_account(index))));
    measure_two_blocks(&mut ledger.clone(), "new holdings", transfers);
    measure_closures(&mut ledger.clone());
    // `build_offer` counts in the shorter rounds of the fixture.
    let expiry_height =
        (ledger.get_height().0 + 2) * ROUND_INTERVAL_MS / fixture::ROUND_INTERVAL_MS;
    let offers = (0..FULL_BLOCK_BYTES / OFFER_STATE_BYTES).map(|index| {
        let target = (OfferTarget::Item(ItemId(index * 43)), 1);
        (scatter_account(index as u32), build_offer(target, (1, 1), expiry_height, None))
    });
    measure_two_blocks(&mut ledger, "offers, and the budget of refunds", offers);
}

fn measure_ordinary_plays(ledger: &mut Ledger, kind: TableKind) {
    let outcomes =
        [(100_000, EDITION), (300_000, build_amount_prize(1, 2)), (600_000, TablePrize::Nothing)];
    apply_operations(ledger, [(0, build_table(kind, (1, 1), &outcomes))]);
    let mut players = (0..).map(scatter_account);
    let mut durations = Vec::from_iter((0..41).map(|_| {
        let plays = players.by_ref().take(2_500).map(|id| (id, build_play(0, 1, (1, 1), id)));
        let block = build_block(ledger, plays);
        time_block(ledger, &block)
    }));
    durations.sort();
    let pending_bytes = get_encoded_size(&ledger.prove_pending_play(0));
    let settled_bytes = get_encoded_size(&ledger.prove_settled_play(0));
    println!(
        "{kind:?}, 2,500 sold and 2,500 settled: median {:.1?}; proofs of {pending_bytes} and {settled_bytes} bytes",
        durations[20]
    );
    apply_operations(ledger, [(0, build_table(kind, (1, 1), &[(1 << 30, EDITION)]))]);
    let plays =
        players.map(|id| (id, build_play(1, MAX_PLAY_COUNT, (1, MAX_PLAY_COUNT.into()), id)));
    measure_two_blocks(ledger, &format!("{kind:?}, 32 editions each"), plays.take(6_000));
}

/// Each play has its own table, with the most outcomes and sources.
fn measure_largest_tables(ledger: &mut Ledger, kind: TableKind) {
    const TABLE_COUNT: u32 = 100_000;
    let prizes = (1..=ASSET_COUNT).map(|asset| build_amount_prize(asset, 1)).chain([EDITION]);
    let outcomes =
        Vec::from_iter(prizes.cycle().take(MAX_OUTCOME_COUNT).map(|prize| (1 << 28, prize)));
    apply_operations(ledger, (0..TABLE_COUNT).map(|_| (0, build_table(kind, (1, 1), &outcomes))));
    // The new holdings of 46,000 recipients and the reserved items exhaust the block's new state.
    let plays = (0..TABLE_COUNT).map(|index| {
        let (table, recipient) =
            (index * 7_919 % TABLE_COUNT, scatter_account(TABLE_COUNT + index % 46_000));
        (scatter_account(index), build_play(table.into(), 1, (1, 1), recipient))
    });
    measure_two_blocks(ledger, &format!("{kind:?}, one play of each largest table"), plays);
}

fn measure_closures(ledger: &mut Ledger) {
    let table_count = FULL_BLOCK_BYTES / MAX_SETTLEMENT_WEIGHT;
    let items =
        (0..ITEM_COUNT).step_by(15).take(table_count as usize * MAX_OUTCOME_COUNT).map(ItemId);
    let transfers = items.clone().map(|item| {
        (item.0 as u32 % ACCOUNT_COUNT, Operation::TransferItem { item, recipient: AccountId(0) })
    });
    apply_operations(ledger, transfers);
    let outcomes = Vec::from_iter(items.map(|item| (1, TablePrize::Item(item))));
    let tables =
        outcomes.chunks(MAX_OUTCOME_COUNT).map(|stock| (0, build_table(Series, (0, 0), stock)));
    apply_operations(ledger, tables);
    let closures = (0..table_count).map(|id| (0, build_table_closure(id)));
    measure_two_blocks(ledger, "closures of tables with 64 scattered items", closures);
}

/// Measures a block with those of `operations` that fit, and the empty block after it.
fn measure_two_blocks(
    ledger: &mut Ledger,
    label: &str,
    operations: impl Iterator<Item = (u32, Operation)>,
) {
    let (mut block, mut weight) = (build_block(ledger, operations), 0);
    block.retain(|transaction| {
        weight += transaction.body.get_weight() as u64;
        weight <= FULL_BLOCK_BYTES
    });
    let durations = [&block[..], &[]].map(|transactions| time_block(ledger, transactions));
    println!("{label}: {} transactions, and the next block: {durations:.2?}", block.len());
}

/// Returns the CPU time of a block in which every transaction applies.
fn time_block(ledger: &mut Ledger, block: &[Transaction]) -> std::time::Duration {
    // A node retains the parent state during execution.
    let (_parent_state, start_time) = (ledger.clone(), read_cpu_time());
    let receipts = execute_next_block(ledger, block).results.receipts;
    let duration = read_cpu_time() - start_time;
    let failure = receipts.iter().find_map(|receipt| get_failure(receipt.outcome));
    assert_eq!((receipts.len(), failure), (block.len(), None));
    duration
}

fn apply_operations(ledger: &mut Ledger, operations: impl IntoIterator<Item = (u32, Operation)>) {
    let block = build_block(ledger, operations);
    time_block(ledger, &block);
}

fn build_block(
    ledger: &Ledger,
    operations: impl IntoIterator<Item = (u32, Operation)>,
) -> Vec<Transaction> {
    let transactions = build_transactions(ledger.get_height().0 + 1, operations).into_iter();
    Vec::from_iter(transactions.map(|transaction| {
        let body = TransactionBody { max_fee: Some(Amount(10_000)), ..transaction.body };
        Transaction::new(ledger.add_current_versions(body), transaction.signature)
    }))
}

/// Returns distinct, scattered accounts for distinct indices below `ACCOUNT_COUNT`.
fn scatter_account(index: u32) -> u32 {
    (u64::from(index) * 1_236_067 % u64::from(ACCOUNT_COUNT)) as u32
}
