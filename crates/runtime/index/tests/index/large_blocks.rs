//! A block whose entries exceed one batch.

use std::fs;

use dervanta_api::IndexBackend;
use dervanta_types::marketplace::AccountHistoryEntry;
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::fixture::*;
use crate::support::{Node, list_batch_offsets};

const DRAW_COUNT: u64 = 6;
const WINNER_COUNT: u32 = 12_000;

#[test]
fn writes_a_large_settlement_in_bounded_batches() {
    let mut allocation = build_allocation();
    allocation.add_account(Account::new(get_public_key(), Amount(LARGE_BALANCE)));
    let (chain, directory) = (TestChain::with_allocation(5, allocation), TempDir::new().unwrap());
    let Operation::CreateDraw(terms) = build_draw(0, WINNER_COUNT, 100, &[Prize::Coins(Amount(1))])
    else {
        unreachable!()
    };
    let tier =
        PrizeTier { winner_count: WINNER_COUNT - 1, amount: Amount(1), revenue_share_ppm: 0 };
    let operation =
        Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::PrizeTier(tier)] };
    let transactions = (0..DRAW_COUNT).flat_map(|draw| {
        [(ACCOUNT_COUNT, operation.clone()), (1, build_ticket_purchase(draw, WINNER_COUNT))]
            .map(|(sender, operation)| build_transaction(sender, 9, draw, operation))
    });
    chain.execute_block(transactions.collect());
    chain.execute_block(Vec::new());

    let node = Node::start(&chain, directory.path());
    let history =
        node.read_list(Some(Height(1)), |index, page| index.read_history(AccountId(1), page));
    let prizes = history.iter().filter(|entry| matches!(entry, AccountHistoryEntry::Prize(_)));
    assert_eq!(prizes.count() as u64, DRAW_COUNT * u64::from(WINNER_COUNT));
    drop(node);
    let journal = fs::read(directory.path().join("index/0.jnl")).unwrap();
    let get_item_count =
        |offset: usize| u32::from_le_bytes(*journal[offset + 1..].first_chunk().unwrap());
    let max_item_count = list_batch_offsets(&journal).into_iter().map(get_item_count).max();
    assert_eq!(max_item_count, Some(1 << 17));
}
