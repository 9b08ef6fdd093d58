//! Statements of several pages.

use dervanta_types::marketplace::{Cursor, MAX_LIST_LIMIT};
use dervanta_types::*;
use serde_json::json;

use crate::load_balancer::{connect_endpoints, create_error, start_proxy};
use crate::mock::*;

const ACCOUNT: AccountId = AccountId(1);

/// The second page is refused twice after each request for the first.
#[tokio::test]
async fn continues_at_the_page_that_a_node_has_refused() {
    let chain = create_chain(5000);
    let height = chain.lock().get_height();
    let balance = chain.lock().ledger.get_account(ACCOUNT).unwrap().balance;
    let create_row = |index| {
        let amount = if index == 0 { balance } else { Amount(0) };
        json!({
            "account": ACCOUNT, "asset": 0, "height": height, "index": index, "timestamp_ms": 0,
            "cause": "transfer", "amount": amount, "fee": "0", "balance": balance,
        })
    };
    let create_page = |indices: std::ops::Range<u32>, next_cursor: Option<Cursor>| {
        let page = json!({
            "height": height, "first_height": 0, "from_height": 0, "to_height": height,
            "closing_balance": balance, "entries": Vec::from_iter(indices.map(create_row)),
            "next_cursor": next_cursor,
        });
        (200, page.to_string())
    };
    let limit = MAX_LIST_LIMIT as u32;
    let first_page = create_page(0..limit, Some(Cursor(1)));
    let last_page = create_page(limit..limit + 1, None);
    let mut refusals = Vec::new();
    let url = start_proxy(&chain, move |path| {
        path.contains("/statement").then(|| {
            if path.contains("cursor=") {
                return refusals.pop().unwrap_or_else(|| last_page.clone());
            }
            refusals = vec![create_error(429, "overloaded"), (503, "a proxy's page".into())];
            first_page.clone()
        })
    });
    let client = connect_endpoints(&chain, vec![url.await]).await;
    let statement = client.get_statement(ACCOUNT, StatementPeriod::default()).await.unwrap();
    assert_eq!(statement.rows.len(), MAX_LIST_LIMIT + 1);
}
