//! Queries whose cost must not grow with the data that they do not return.
//!
//! The tests compare the bytes that two queries allocate on their thread.

use dervanta_api::IndexBackend;
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::fixture::*;
use crate::support::Node;

/// Returns the bytes that `query` allocates once its caches are filled.
fn measure_query(mut query: impl FnMut()) -> u64 {
    query();
    allocation_counter::measure(query).bytes_total
}

#[test]
fn page_of_tickets_decodes_the_wins_of_a_draw_once() {
    const WINNER_COUNT: u32 = 12_000;
    const PURCHASE_COUNT: u32 = 200;
    let mut allocation = build_allocation();
    allocation.add_account(Account::new(get_public_key(), Amount(LARGE_BALANCE)));
    let (chain, directory) = (TestChain::with_allocation(5, allocation), TempDir::new().unwrap());
    let Operation::CreateDraw(terms) = build_draw(0, WINNER_COUNT, 100, &[Prize::Coins(Amount(1))])
    else {
        unreachable!()
    };
    let tier =
        PrizeTier { winner_count: WINNER_COUNT - 1, amount: Amount(1), revenue_share_ppm: 0 };
    let draw = Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::PrizeTier(tier)] };
    let purchase = build_ticket_purchase(0, WINNER_COUNT / PURCHASE_COUNT);
    let operations = [draw].into_iter().chain(vec![purchase; PURCHASE_COUNT as usize]);
    let transactions = (operations.zip(0..))
        .map(|(operation, salt)| build_transaction(ACCOUNT_COUNT, 9, salt, operation));
    chain.execute_block(transactions.collect());
    chain.execute_block(Vec::new());

    let node = Node::start(&chain, directory.path());
    node.wait_for_history();
    let [entry_bytes, page_bytes] = [1, PURCHASE_COUNT].map(|entry_count| {
        let mut request = node.create_request(None);
        request.list.limit = entry_count as usize;
        measure_query(|| {
            let page =
                node.read_when_ready(|index| index.read_tickets(AccountId(ACCOUNT_COUNT), request));
            let prize_count: u32 =
                page.unwrap().entries.iter().map(|entry| entry.prize_count).sum();
            assert_eq!(prize_count, entry_count * WINNER_COUNT / PURCHASE_COUNT);
        })
    });
    assert!(page_bytes < 40 * entry_bytes, "page_bytes={page_bytes}, entry_bytes={entry_bytes}");
}

#[test]
fn balance_proof_of_another_height_hashes_only_the_changed_accounts() {
    let mut allocation = build_allocation();
    let account = Account::new(get_public_key(), Amount(1));
    (0..100_000).for_each(|_| allocation.add_account(account));
    let (chain, directory) = (TestChain::with_allocation(5, allocation), TempDir::new().unwrap());
    (0..3).for_each(|_| chain.execute_block(Vec::new()));
    let node = Node::start(&chain, directory.path());
    node.wait_for_history();
    let prove_balances = |heights: [u64; 2]| {
        for height in heights {
            let request = BalancesRequest { height: Height(height), accounts: vec![AccountId(1)] };
            node.read_when_ready(|index| index.read_balances(&request)).unwrap();
        }
    };
    prove_balances([1, 1]);
    let [equal_bytes, different_bytes] =
        [[1, 1], [2, 1]].map(|heights| measure_query(|| prove_balances(heights)));
    assert!(
        different_bytes < 5 * equal_bytes,
        "each height rebuilds the account table: {different_bytes}, {equal_bytes}"
    );
}
