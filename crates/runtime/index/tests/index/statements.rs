//! Statements and past balances, against the balances of every state.

use std::collections::BTreeSet;

use dervanta_api::IndexBackend;
use dervanta_index::ChainSource;
use dervanta_types::api::ErrorCode;
use dervanta_types::*;
use tempfile::TempDir;

use crate::chain::{GENESIS_LISTING, TestChain};
use crate::fixture::*;
use crate::support::{Node, PAGE_LIMIT, get_error_code};

impl Node {
    pub fn list_accounts(&self) -> Vec<AccountId> {
        (0..self.chain.read_ledger().get_summary().account_count).map(AccountId).collect()
    }

    fn get_balance(&self, account: AccountId, height: Height) -> Amount {
        let account = self.chain.states.read()[height.to_index()].ledger.get_account(account);
        account.map_or(Amount(0), |account| account.balance)
    }

    /// Concatenates the pages of a statement, and calls `on_page` after each.
    fn read_pages(
        &self,
        account: AccountId,
        mut period: StatementPeriod,
        on_page: impl Fn(),
    ) -> StatementPage {
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let request = self.create_request(cursor);
            let page = self
                .read_when_ready(|index| {
                    index.read_statement(account, AssetId::COIN, period, request)
                })
                .unwrap();
            assert!(page.next_cursor.is_none() || page.entries.len() == PAGE_LIMIT);
            entries.extend(page.entries.iter().cloned());
            period = StatementPeriod {
                from_height: Some(page.from_height),
                to_height: Some(page.to_height),
            };
            cursor = page.next_cursor;
            if cursor.is_none() {
                return StatementPage { entries, ..page };
            }
            on_page();
        }
    }

    /// Checks that the rows up to each height of `period` sum to the balance in that height's ledger.
    pub fn check_statement(&self, account: AccountId, period: StatementPeriod) -> StatementPage {
        let statement = self.read_pages(account, period, || {});
        let (mut rows, mut sum) = (statement.entries.iter().peekable(), 0);
        for height in (statement.from_height.0 - 1..=statement.to_height.0).map(Height) {
            while let Some(row) = rows.next_if(|row| row.height == height) {
                sum += row.amount.0;
                let expected = (account, sum, height.0 * ROUND_INTERVAL_MS);
                assert_eq!((row.account, row.balance.0.into(), row.timestamp_ms), expected);
            }
            assert_eq!(sum, self.get_balance(account, height).0.into(), "{account} at {height}");
        }
        assert_eq!((rows.next(), statement.closing_balance.0.into()), (None, sum));
        statement
    }

    /// Checks every account's statement, and that each fee is in exactly one row.
    pub fn check_statements(&self, first_height: Height) -> Vec<StatementRow> {
        let mut rows = Vec::new();
        for account in self.list_accounts() {
            let period = StatementPeriod { from_height: Some(first_height), to_height: None };
            let statement = self.check_statement(account, period);
            assert_eq!(
                (statement.first_height, statement.from_height, statement.to_height),
                (first_height, first_height, self.chain.get_height())
            );
            rows.extend(statement.entries);
        }
        rows.sort_by_key(|row| (row.height, row.index));
        let blocks = self.chain.blocks.lock()[first_height.to_index() - 1..].to_vec();
        let receipts = blocks.iter().flat_map(|(_, results)| &results.receipts);
        let expected = receipts.map(|receipt| (Some(receipt.transaction_id), receipt.fee.unwrap()));
        let has_fee = |entry: &(_, Amount)| entry.1 > Amount(0);
        let actual = rows.iter().map(|row| (row.transaction_id, row.fee));
        assert_eq!(
            Vec::from_iter(actual.filter(has_fee)),
            Vec::from_iter(expected.filter(has_fee))
        );
        rows
    }

    /// Compares the proofs of all accounts with those of the ledger of `height`.
    pub fn check_past_accounts(&self, height: Height) {
        let ledger = self.chain.states.read()[height.to_index()].ledger.clone();
        let accounts = Vec::from_iter((0..ledger.get_summary().account_count).map(AccountId));
        let expected = Vec::from_iter(accounts.iter().filter_map(|&id| ledger.prove_account(id)));
        let request = BalancesRequest { height, accounts };
        let response = self.read_when_ready(|index| index.read_balances(&request)).unwrap();
        assert_eq!((response.summary.ledger, response.proofs), (ledger.get_summary(), expected));
    }
}

#[test]
fn rows_sum_to_every_balance_at_every_height() {
    let mut causes = BTreeSet::new();
    for seed in 10..16 {
        let (chain, directory) = (TestChain::new(seed), TempDir::new().unwrap());
        let node = Node::start(&chain, directory.path());
        node.execute_random_blocks(60);
        let mut rows = node.check_statements(Height(1));
        for (account, offset) in node.list_accounts().into_iter().zip((1..30).cycle()) {
            let [from_height, to_height] =
                [offset, 2 * offset - 2].map(|height| Some(Height(height)));
            rows.extend(
                node.check_statement(account, StatementPeriod { from_height, to_height }).entries,
            );
        }
        causes.extend(rows.iter().map(|row| format!("{:?}", row.cause)));
    }
    // The fixture has no validators, so a test of real nodes covers `Bond`.
    let expected = "AccountCreation DrawEscrow DrawRevenue Fee Genesis ItemSale OpeningBalance Prize \
                    ProposerReward Royalty TicketPurchase TicketRefund Transfer";
    assert_eq!(Vec::from_iter(causes).join(" "), expected);
}

#[test]
fn describes_both_sides_of_a_payment_and_a_sale() {
    let (chain, directory) = (TestChain::new(0), TempDir::new().unwrap());
    let mut payment = build_transaction(2, 1, 0, build_transfer(1, 100));
    payment.body.extensions.push(TransactionExtension::Memo("rent".into()));
    let purchase = Operation::BuyItem { item: GENESIS_LISTING, price: Amount(7) };
    let overdraft = build_transfer(1, INITIAL_BALANCE);
    chain.execute_block(vec![
        payment,
        build_transaction(2, 1, 0, purchase),
        build_transaction(2, 1, 0, overdraft),
    ]);
    let node = Node::start(&chain, directory.path());
    let describe_rows = |account| {
        let rows = node.check_statement(AccountId(account), StatementPeriod::default()).entries;
        Vec::from_iter(rows.into_iter().map(|row| {
            (
                row.cause,
                row.amount.0,
                row.fee.0,
                row.counterparty.map(|id| id.0),
                row.item,
                row.memo,
            )
        }))
    };
    let genesis = (BalanceCause::Genesis, 1000, 0, None, None, None);
    let expected = [
        genesis.clone(),
        (BalanceCause::Transfer, 100, 0, Some(2), None, Some("rent".into())),
        (BalanceCause::ItemSale, 7, 0, Some(2), Some(GENESIS_LISTING), None),
    ];
    assert_eq!(describe_rows(1), expected);
    let expected = [
        genesis,
        (BalanceCause::Transfer, -102, FEE, Some(1), None, Some("rent".into())),
        (BalanceCause::ItemSale, -9, FEE, Some(1), Some(GENESIS_LISTING), None),
        (BalanceCause::Fee, -2, FEE, None, None, None),
    ];
    assert_eq!(describe_rows(2), expected);
}

#[test]
fn keeps_a_statement_unchanged_while_blocks_arrive() {
    let (chain, directory) = (TestChain::new(1), TempDir::new().unwrap());
    let node = Node::start(&chain, directory.path());
    node.execute_random_blocks(30);
    let (account, period) = (AccountId(FEE_RECIPIENT), StatementPeriod::default());
    let expected = node.check_statement(account, period);
    let actual = node.read_pages(account, period, || node.execute_random_blocks(2));
    assert!(actual.height > expected.height);
    assert_eq!(StatementPage { height: expected.height, ..actual }, expected);
}

/// Nearby heights update the previous table, and distant ones rebuild it.
#[test]
fn proves_balances_at_heights_in_any_order() {
    let (chain, directory) = (TestChain::new(7), TempDir::new().unwrap());
    chain.execute_random_blocks(120);
    let node = Node::start(&chain, directory.path());
    node.wait_for_history();
    let heights = (0..=120).chain((0..118).flat_map(|height| [height + 2, height]));
    for height in heights.chain((0..20).map(|index| index * 53 % 121)) {
        node.check_past_accounts(Height(height));
    }
}

#[test]
fn proves_all_accounts_at_every_covered_height() {
    let (chain, directory) = (TestChain::new(7), TempDir::new().unwrap());
    chain.execute_random_blocks(120);
    chain.availability.lock().base_height = Height(3);
    let node = Node::start(&chain, directory.path());
    (3..=120).rev().for_each(|height| node.check_past_accounts(Height(height)));
    let newest_account = *node.list_accounts().last().unwrap();
    let codes = [2, 3, 121].map(|height| {
        let request = BalancesRequest { height: Height(height), accounts: vec![newest_account] };
        get_error_code(node.index.read_balances(&request))
    });
    assert_eq!(codes, [ErrorCode::Pruned, ErrorCode::NotFound, ErrorCode::NotFinal]);
    let codes =
        [(Some(3), None), (None, Some(2)), (None, Some(121))].map(|(from_height, to_height)| {
            let period = StatementPeriod {
                from_height: from_height.map(Height),
                to_height: to_height.map(Height),
            };
            get_error_code(node.index.read_statement(
                newest_account,
                AssetId::COIN,
                period,
                node.create_request(None),
            ))
        });
    assert_eq!(codes, [ErrorCode::Pruned, ErrorCode::Pruned, ErrorCode::NotFinal]);
}

#[test]
fn lagging_node_does_not_deny_an_account_of_a_later_height() {
    let (chain, directory) = (TestChain::new(5), TempDir::new().unwrap());
    let node = Node::start(&chain, directory.path());
    for (to_height, expected_code) in [(1, ErrorCode::NotFinal), (0, ErrorCode::NotFound)] {
        let period = StatementPeriod { from_height: None, to_height: Some(Height(to_height)) };
        let result = node.index.read_statement(
            AccountId(9_999),
            AssetId::COIN,
            period,
            node.create_request(None),
        );
        assert_eq!(get_error_code(result), expected_code);
    }
}
