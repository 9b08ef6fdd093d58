//! The most expensive blocks that accounts can cause.

use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_ledger::Ledger;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::workload::{
    ACCOUNT_COUNT, ITEM_COUNT, ROUND_INTERVAL_MS, build_genesis, build_parameters,
};
use crate::{execute_next_block, print_duration, print_memory};

/// Number of the smallest transactions in a block of 20 MiB.
const FULL_BLOCK_LENGTH: u32 = 280_000;
pub const FULL_BLOCK_BYTES: u64 = 20 << 20;
const COIN_PRIZES: [Prize; MAX_PRIZE_COUNT] = [Prize::Coins(Amount(1)); MAX_PRIZE_COUNT];

/// Runs each scenario from genesis. Blocks that only prepare a scenario exceed the block size.
pub fn measure_limits() {
    let genesis = build_genesis();
    // This scenario is first because it prints the peak memory of the process.
    measure_retirement(&mut genesis.clone());
    measure_winners(&mut genesis.clone());
    measure_purchases(&mut genesis.clone());
    measure_cancellations(&mut genesis.clone());
    measure_refunds(&mut genesis.clone());
    measure_groups(&mut genesis.clone());
    measure_editions(&mut genesis.clone());
}

/// Exhausts both budgets with draws whose prizes go to uniformly chosen accounts.
fn measure_winners(ledger: &mut Ledger) {
    const DRAW_COUNT: u32 = 2_200;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let ticket_count = MAX_PRIZE_COUNT as u32;
    let creations = (0..DRAW_COUNT).map(|id| build_draw(ticket_count + id % 2, 2, &COIN_PRIZES));
    execute_operations(ledger, 1, creations);
    let purchases = (0..DRAW_COUNT * ticket_count)
        .map(|index| (rng.random_range(0..ACCOUNT_COUNT), build_purchase(index / ticket_count)));
    execute_operations(ledger, 2, purchases);
    measure_block(ledger, "both budgets of winners", &[]);
}

fn measure_purchases(ledger: &mut Ledger) {
    execute_operations(ledger, 1, [build_draw(u32::MAX, 1_000, &COIN_PRIZES)]);
    for expiry in 2..102 {
        let buyers = 0..MAX_PURCHASE_COUNT / 100;
        execute_operations(ledger, expiry, buyers.map(|buyer| (buyer, build_purchase(0))));
    }
    measure_block(ledger, "a draw of the maximum purchase count", &[]);
}

/// Fills the default validity with transactions of one expiry.
fn measure_retirement(ledger: &mut Ledger) {
    let expiry = build_parameters().get_default_expiry_distance() + 3;
    let build_transfers = |amount| {
        let transfer = Operation::Transfer { recipient: AccountId(0), amount: Amount(amount) };
        build_transactions(expiry, (0..FULL_BLOCK_LENGTH).map(|_| (0, transfer.clone())))
    };
    print_memory("at genesis");
    for amount in 2..expiry {
        execute_next_block(ledger, &build_transfers(amount));
    }
    measure_block(ledger, "the block before one expiry of a full window", &build_transfers(0));
    // A node retains the parent state during execution.
    let _parent_state = ledger.clone();
    measure_block(ledger, "one expiry of a full window", &build_transfers(1));
    print_memory("after the retirement");
}

/// Exhausts the budget of cancellations with draws whose prizes are scattered items.
fn measure_cancellations(ledger: &mut Ledger) {
    const DRAW_COUNT: u32 = 1_100;
    let item_count = DRAW_COUNT as usize * MAX_PRIZE_COUNT;
    let items: Vec<_> = (0..ITEM_COUNT).step_by(17).take(item_count).map(ItemId).collect();
    let transfers = items.iter().map(|&item| {
        (item.0 as u32 % ACCOUNT_COUNT, Operation::TransferItem { item, recipient: AccountId(0) })
    });
    execute_operations(ledger, 1, transfers);
    let prizes: Vec<_> = items.into_iter().map(Prize::Item).collect();
    let creations = prizes.chunks(MAX_PRIZE_COUNT).map(|prizes| build_draw(1_000, 1_000, prizes));
    execute_operations(ledger, 2, creations);
    let cancellations =
        (0..DRAW_COUNT).map(|id| (0, Operation::CancelDraw { draw: DrawId(id.into()) }));
    measure_block(ledger, "the budget of cancellations", &build_transactions(3, cancellations));
}

/// Almost exhausts the close-time budget with one draw's refunds, and adds the largest refund.
fn measure_refunds(ledger: &mut Ledger) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (creator, Operation::CreateDraw(terms)) = build_draw(MAX_REFUND_COUNT, 3, &COIN_PRIZES)
    else {
        unreachable!("build_draw returns CreateDraw");
    };
    let rules = vec![DrawRule::MinTicketCount(MAX_REFUND_COUNT)];
    execute_operations(
        ledger,
        1,
        vec![(creator, Operation::CreateDrawWithRules { terms, rules }); 2],
    );
    let purchases = (1..240_000 + MAX_REFUND_COUNT).map(|index| {
        (rng.random_range(0..ACCOUNT_COUNT), build_purchase((index > 240_000).into()))
    });
    execute_operations(ledger, 2, purchases);
    measure_block(ledger, "the budget of refunds", &[]);
}

/// Exhausts the operation budget of a full block with transfers to uniformly chosen accounts.
fn measure_groups(ledger: &mut Ledger) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut transfers = std::iter::repeat_with(|| Operation::Transfer {
        recipient: AccountId(rng.random_range(0..ACCOUNT_COUNT)),
        amount: Amount(1),
    });
    let group_count = (FULL_BLOCK_BYTES / SPACE_UNIT_BYTES) as usize / MAX_GROUP_LENGTH;
    let mut block = build_transactions(1, (0..).zip(transfers.by_ref().take(group_count)));
    for Transaction { body, .. } in &mut block {
        let operations = (transfers.by_ref().take(MAX_GROUP_LENGTH))
            .map(|operation| GroupOperation { signer_index: 0, operation, reference_mask: 0 })
            .collect();
        *body =
            body.clone().with_group(AtomicGroup { cosigners: vec![], payer_index: 0, operations });
    }
    measure_block(ledger, "the budget of group operations", &block);
}

/// Creates as much state as a full block may.
fn measure_editions(ledger: &mut Ledger) {
    let metadata = Document { uri: String::new(), hash: Hash::ZERO };
    let supply_cap = FULL_BLOCK_BYTES / ITEM_STATE_BYTES;
    let terms = CollectionTerms { name: String::new(), supply_cap, metadata, royalty_ppm: 0 };
    execute_operations(ledger, 1, [(0, Operation::CreateCollection(terms.into()))]);
    let (collection, count, recipient) = (CollectionId(0), MAX_MINT_COUNT, AccountId(0));
    let mints = (0..supply_cap / u64::from(count))
        .map(|_| (0, Operation::MintEditions { collection, count, recipient }));
    measure_block(ledger, "650,000 editions", &build_transactions(2, mints));
}

fn measure_block(ledger: &mut Ledger, label: &str, transactions: &[Transaction]) {
    let results = print_duration(label, || execute_next_block(ledger, transactions)).results;
    let (settled_count, change_count) = (results.settled_draws.len(), results.draw_changes.len());
    let size_bytes = get_encoded_size(&results);
    println!("  {settled_count} settled draws, {change_count} status changes, {size_bytes} bytes");
}

fn build_draw(ticket_cap: u32, close_height: u64, prizes: &[Prize]) -> (u32, Operation) {
    let (name, ticket_price, prizes) = (String::new(), Amount(0), prizes.to_vec());
    let close_time_ms = close_height * ROUND_INTERVAL_MS;
    let terms = DrawTerms { name, ticket_price, ticket_cap, close_time_ms, prizes };
    (0, Operation::CreateDraw(terms.into()))
}

fn build_purchase(draw: u32) -> Operation {
    Operation::BuyTickets { draw: DrawId(draw.into()), ticket_count: 1 }
}

fn execute_operations(
    ledger: &mut Ledger,
    expiry: u64,
    operations: impl IntoIterator<Item = (u32, Operation)>,
) {
    execute_next_block(ledger, &build_transactions(expiry, operations));
}

pub fn build_transactions(
    expiry: u64,
    operations: impl IntoIterator<Item = (u32, Operation)>,
) -> Vec<Transaction> {
    let build_transaction = |((sender, operation), salt)| {
        let max_fee = Amount(u64::MAX);
        let body =
            TransactionBody::new(AccountId(sender), Height(expiry), salt, max_fee, operation);
        Transaction::new(body, Ed25519Signature([0; 64]))
    };
    operations.into_iter().zip(0..).map(build_transaction).collect()
}
