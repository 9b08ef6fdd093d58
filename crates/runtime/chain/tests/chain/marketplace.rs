//! The marketplace routes over the chain's logs and their pruning.

use std::os::unix::fs::symlink;
use std::time::{Duration, Instant};
use std::{fs, iter, thread};

use dervanta_api::{IndexBackend, serve_api};
use dervanta_chain::open_chain;
use dervanta_index::{ChainSource, Indexer};
use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::{
    ApiError, BlockResponse, HistoryResponse, ReceiptsResponse, StatusResponse, TicketProof,
};
use dervanta_types::marketplace::*;
use dervanta_types::*;
use tokio::net::TcpListener;

use crate::support::*;

const HISTORY_PATH: &str = "/v1/accounts/1/history?limit=200";
const STATEMENT_PATH: &str = "/v1/accounts/1/statement?limit=200";
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts an index on `node`, and a second server that has it.
pub async fn start_index(fixture: &Fixture, node: &Node) -> (Indexer, Api) {
    let indexer =
        Indexer::start(node.chain.clone(), fixture.get_data_path("index"), None, || {}).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut api = node.api.clone();
    api.address = listener.local_addr().unwrap();
    let (backend, limits) = (node.chain.clone(), fixture.limits.clone());
    tokio::spawn(serve_api(listener, backend.create_backend(), Some(indexer.get_index()), limits));
    (indexer, api)
}

pub async fn wait_for_history(indexer: &Indexer, height: u64) {
    let index = indexer.get_index();
    let mut advances = index.subscribe_advances();
    indexer.wake_threads();
    let advance = advances.wait_for(|()| index.get_history_height() == Some(Height(height)));
    tokio::time::timeout(WAIT_TIMEOUT, advance).await.unwrap().unwrap();
}

/// Commits `block_count` blocks, each with one transfer to account 1.
fn commit_transfers(fixture: &Fixture, node: &mut Node, block_count: usize) {
    for _ in 0..block_count {
        let expiry = node.chain.head.get_height().0 + 1;
        node.commit_transactions(&[fixture.sign_transfer(0, expiry, 1)]);
    }
}

#[tokio::test]
async fn node_without_index_refuses_queries_and_stores_nothing() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    commit_transfers(&fixture, &mut node, 1);
    for path in [
        "/v1/listings",
        "/v1/draws",
        HISTORY_PATH,
        "/v1/blocks/1/transactions",
        STATEMENT_PATH,
        "/v1/events?account=1",
    ] {
        assert_eq!(node.api.get_refusal(path).await, (501, NotIndexed), "{path}");
    }
    assert!(!node.api.get_json::<StatusResponse>("/v1/status").await.indexed);
    assert!(!fixture.get_data_path("index").exists());
}

#[tokio::test]
async fn rejects_invalid_parameters() {
    let fixture = Fixture::new();
    let (_indexer, api) = start_index(&fixture, &fixture.start_node().await).await;
    for path in [
        "listings?limit=0",
        "listings?limit=201",
        "listings?cursor=next",
        "listings?allow_stale=true&cursor=100000000000000000000000000000000",
        "draws?status=won",
        "accounts",
        "accounts?public_key=00",
        "accounts/-1/items",
        "transactions/00",
    ] {
        assert_eq!(api.get_refusal(&format!("/v1/{path}")).await, (400, InvalidRequest), "{path}");
    }
    assert_eq!(api.get_refusal("/v1/listings").await, (503, NotSynced));
}

#[tokio::test]
async fn names_the_cause_of_an_invalid_filter() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let (indexer, api) = start_index(&fixture, &node).await;
    commit_transfers(&fixture, &mut node, 5);
    wait_for_history(&indexer, 5).await;
    let key = "00".repeat(32);
    for (path, cause) in [
        ("listings?min_price=3&max_price=2", "min_price 3 is above max_price 2"),
        ("listings?max_price=2&sort=id", "require a sort by price"),
        ("listings?max_price=-1", "max_price"),
        ("listings?sort=price", "price_ascending"),
        ("listings?price=2", "not \"price\""),
        ("accounts/1/statement?from_height=5&to_height=2", "from_height 5 is above to_height 2"),
        ("accounts/1/statement?to_height=2&cursor=300000000", "cursor is outside"),
        (&format!("accounts?public_key={key}&recovery_key={key}"), "exactly one"),
        ("events?topics=balance", "requires the parameter account"),
        ("events?account=1,x", "account \"x\" is invalid"),
        (&format!("events?account={}1", "1,".repeat(256)), "257 entries; expected 1 to 256"),
        ("groups?stage=old", "retired"),
        ("draws/0/ticket-proof", "account"),
    ] {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = client.get(format!("http://{}/v1/{path}", api.address)).send().await;
        let error: ApiError = response.unwrap().json().await.unwrap();
        assert!(error.code == InvalidRequest && error.message.contains(cause), "{path}: {error}");
    }
}

#[tokio::test]
async fn waits_for_the_index_to_reach_a_new_block() {
    let mut fixture = Fixture::new();
    fixture.limits.read_wait_timeout = WAIT_TIMEOUT;
    let mut node = fixture.start_node().await;
    let (_indexer, api) = start_index(&fixture, &node).await;
    node.commit_empty_blocks(1);
    let mint = fixture.sign_operation(0, 9, Operation::MintItem { name: "sword".into() });
    node.api.submit_transactions(std::slice::from_ref(&mint)).await.unwrap();
    let path = format!("/v1/transactions/{}", fixture.create_query(&mint).id);
    assert_eq!(api.get_refusal(&path).await, (404, NotFinal));

    node.commit_transactions(&[mint]);
    let items: ListPage<RecordEntry<Item>> = api.get_json("/v1/accounts/0/items").await;
    assert_eq!((items.height, items.entries[0].record.name.as_str()), (Height(2), "sword"));
    let transaction: TransactionEntry = api.get_json(&path).await;
    assert_eq!(transaction.outcome, Outcome::Applied(Created::Item(ItemId(0))));
}

/// The index is stopped, so the interval between a block and its indexing does not end.
#[tokio::test]
async fn pending_transaction_is_never_not_found_while_its_block_is_applied() {
    let mut fixture = Fixture::new();
    fixture.limits.read_wait_timeout = Duration::from_millis(50);
    let mut node = fixture.start_node().await;
    let (indexer, api) = start_index(&fixture, &node).await;
    node.commit_empty_blocks(1);
    wait_for_history(&indexer, 1).await;
    let index = indexer.get_index();
    drop(indexer);
    let transfer = fixture.sign_transfer(0, 9, 1);
    node.api.submit_transactions(std::slice::from_ref(&transfer)).await.unwrap();
    let id = fixture.create_query(&transfer).id;

    // A request that started before the block requires only height 1.
    let get_error_code = || index.read_transaction(id, None, Height(1)).unwrap_err().code;
    assert_eq!(get_error_code(), NotFinal);
    let deadline = Instant::now() + WAIT_TIMEOUT;
    let next_code = thread::scope(|scope| {
        let reader = scope.spawn(|| {
            iter::repeat_with(get_error_code)
                .find(|&code| code != NotFinal || Instant::now() > deadline)
        });
        node.commit_transactions(&[transfer]);
        reader.join().unwrap()
    });
    assert_eq!(next_code, Some(HeightNotReached));
    for query in ["", "?allow_stale=true", "?allow_stale=true&expiry=9"] {
        let path = format!("/v1/transactions/{id}{query}");
        assert_eq!(api.get_refusal(&path).await, (503, HeightNotReached), "{path}");
    }
}

#[tokio::test]
async fn stalled_index_reports_its_lag_and_keeps_its_blocks() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    fixture.limits.read_wait_timeout = Duration::from_millis(50);
    let mut node = fixture.start_node().await;
    let (indexer, api) = start_index(&fixture, &node).await;
    commit_transfers(&fixture, &mut node, 3);
    wait_for_history(&indexer, 3).await;
    drop(indexer);

    commit_transfers(&fixture, &mut node, 80);
    assert_eq!(node.chain.stored.get_oldest_height(), Height(1));
    for path in ["/v1/listings", HISTORY_PATH, "/v1/blocks/4/transactions"] {
        assert_eq!(api.get_refusal(path).await, (503, HeightNotReached), "{path}");
    }
    let page: ListPage<AccountHistoryEntry> =
        api.get_json(&format!("{HISTORY_PATH}&allow_stale=true")).await;
    assert_eq!((page.height, page.entries.len()), (Height(3), 3));
    let status: StatusResponse = api.get_json("/v1/status").await;
    assert_eq!((status.indexed, status.indexed_height), (true, Some(Height(3))));

    node.chain.retain_blocks_after(Height(83));
    commit_transfers(&fixture, &mut node, 10);
    assert!(node.chain.stored.get_oldest_height() > Height(1));
}

#[tokio::test]
async fn late_index_starts_at_genesis_or_at_the_oldest_snapshot() {
    for (is_archive, first_height) in [(true, 1), (false, 71)] {
        let mut fixture = Fixture::new();
        fixture.options.is_archive = is_archive;
        let mut node = fixture.start_node().await;
        commit_transfers(&fixture, &mut node, 85);
        let (indexer, api) = start_index(&fixture, &node).await;
        wait_for_history(&indexer, 85).await;
        let expected = (Some(Height(first_height)), 86 - first_height as usize);
        let page: ListPage<AccountHistoryEntry> =
            api.get_json(&format!("{HISTORY_PATH}&from_height={first_height}")).await;
        assert_eq!((page.first_height, page.entries.len()), expected);
        assert_eq!(api.get_refusal("/v1/blocks/86/transactions").await, (404, NotFinal));
        if !is_archive {
            for path in ["/v1/blocks/70/transactions", HISTORY_PATH, STATEMENT_PATH] {
                assert_eq!(api.get_refusal(path).await, (410, Pruned), "{path}");
            }
        }
    }
}

/// The node writes four snapshots while the index is stopped, and usually retains only two.
#[tokio::test]
async fn lagging_index_resumes_from_the_snapshot_that_pruning_kept() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    let indexer =
        Indexer::start(node.chain.clone(), fixture.get_data_path("index"), None, || {}).unwrap();
    commit_transfers(&fixture, &mut node, 49);
    wait_for_history(&indexer, 49).await;
    drop(indexer);
    commit_transfers(&fixture, &mut node, 26);
    // An index reports this height while it opens its store.
    node.chain.retain_blocks_after(Height(0));
    commit_transfers(&fixture, &mut node, 10);
    assert_eq!(node.chain.stored.list_snapshot_heights(), [40, 70, 80].map(Height));

    let (indexer, api) = start_index(&fixture, &node).await;
    wait_for_history(&indexer, 85).await;
    let page: StatementPage = api.get_json(STATEMENT_PATH).await;
    let balance = node.chain.read_ledger().get_account(AccountId(1)).unwrap().balance;
    assert_eq!(page.first_height, Height(1));
    assert_eq!(page.entries.iter().map(|row| row.amount.0).sum::<i128>(), i128::from(balance.0));
    assert_eq!(page.entries.iter().filter(|row| row.cause == BalanceCause::Transfer).count(), 85);
}

/// A client verifies a past balance with the next block's header and history entry.
#[tokio::test]
async fn pruning_node_proves_every_height_that_it_indexes() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    let (indexer, api) = start_index(&fixture, &node).await;
    commit_transfers(&fixture, &mut node, 1);
    let expected_block: BlockResponse = api.get_json("/v1/blocks/1").await;
    for height in 2..=170 {
        commit_transfers(&fixture, &mut node, 1);
        wait_for_history(&indexer, height).await;
    }
    assert_eq!(api.get_refusal("/v1/blocks/1/body").await, (410, Pruned));
    assert_eq!(node.api.get_refusal("/v1/blocks/1").await, (410, Pruned));

    assert_eq!(api.get_json::<BlockResponse>("/v1/blocks/1").await, expected_block);
    let response: HistoryResponse<LeafProof<HistoryEntry>> =
        api.get_json("/v1/history/blocks/1?root_height=170").await;
    assert_eq!(response.proof.path.leaf_index, 0);
}

/// A link to itself fails each read with ELOOP, as a disk does with EIO.
#[tokio::test]
async fn replay_starts_above_its_height_only_after_damage() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    commit_transfers(&fixture, &mut node, 85);
    let entries = fs::read_dir(fixture.get_data_path("snapshots")).unwrap();
    let older_path = entries.map(|entry| entry.unwrap().path()).min().unwrap();
    let find_start_height =
        || node.chain.clone().start_replay(Height(75)).map(|replay| replay.get_state().height);
    assert_eq!(find_start_height(), Some(Height(70)));

    let mut bytes = fs::read(&older_path).unwrap();
    fs::remove_file(&older_path).unwrap();
    symlink(&older_path, &older_path).unwrap();
    assert_eq!(find_start_height(), None);

    fs::remove_file(&older_path).unwrap();
    bytes.truncate(bytes.len() / 2);
    fs::write(&older_path, bytes).unwrap();
    assert_eq!(find_start_height(), Some(Height(80)));
}

/// The node's own state can have dropped those draws since.
#[test]
fn replay_reports_the_settled_draws_of_version_1() {
    let (fixture, _directory) = crate::stored_chains::unpack_devnet(1);
    let (chain, _writer) =
        open_chain(fixture.genesis.clone(), fixture.options.clone(), Box::new(drop)).unwrap();

    let mut replay = chain.clone().start_replay(Height(0)).unwrap();
    let blocks = (0..chain.head.get_height().0).map(|_| replay.execute_block().unwrap());
    let records = Vec::from_iter(blocks.flat_map(|block| block.results.finished_draws.clone()));
    let draw = chain.read_ledger().get_draw(DrawId(0)).unwrap();
    assert!(matches!(draw.status, DrawStatus::Settled { .. }));
    assert_eq!(records, [DrawRecord { draw_id: DrawId(0), draw }]);
}

#[tokio::test]
async fn node_without_index_proves_tickets_in_pages() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let (name, prizes) = ("draw".into(), vec![Prize::Coins(Amount(1))]);
    let terms = DrawTerms {
        name,
        ticket_price: Amount(0),
        ticket_cap: 150,
        close_time_ms: u64::MAX,
        prizes,
    };
    node.commit_transactions(&[fixture.sign_operation(0, 9, Operation::CreateDraw(terms.into()))]);
    // Account 2 buys in the first and the third leaf. The salt makes the purchases distinct.
    let purchases = Vec::from_iter((0..150).map(|salt| {
        let (buyer, operation) = (
            if salt % 140 == 3 { 2 } else { 1 },
            Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 },
        );
        let body = TransactionBody { salt, ..fixture.sign_operation(buyer, 9, operation).body };
        body.sign(&fixture.genesis.chain_id, &get_account_key(buyer))
    }));
    node.commit_transactions(&purchases);
    node.commit_empty_blocks(2);
    for (cursor, ticket, next_cursor) in [(0, 3, Some(2)), (2, 143, None)] {
        let path = format!("/v1/draws/0/ticket-proof?account=2&limit=1&cursor={cursor}");
        let proof = node.api.get_json::<HistoryResponse<TicketProof>>(&path).await.proof;
        let tickets = proof.draw.record.leaf.draw.verify_tickets(AccountId(2), &proof.leaves);
        assert_eq!(Vec::from_iter(tickets.unwrap().into_iter().flatten()), [ticket]);
        assert_eq!(proof.next_cursor, next_cursor);
    }
}

#[tokio::test]
async fn unsynced_node_serves_a_closed_statement_and_denies_no_account() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    commit_transfers(&fixture, &mut node, 3);
    node.stop_node().await;
    let mut node = fixture.start_node().await;
    node.certify_state();
    let (indexer, api) = start_index(&fixture, &node).await;
    wait_for_history(&indexer, 3).await;
    api.get_json::<StatementPage>("/v1/accounts/1/statement?to_height=2").await;
    let path = "/v1/accounts/99/statement?to_height=2";
    assert_eq!(api.get_refusal(path).await, (503, NotSynced));
    assert_eq!(api.get_refusal(&format!("{path}&allow_stale=true")).await, (404, NotFound));
    commit_transfers(&fixture, &mut node, 1);
    assert_eq!(api.get_refusal(path).await, (404, NotFound));
}

#[tokio::test]
async fn node_refuses_a_proxy_the_receipts_that_it_may_lack() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    let read_refusal = async |api: &Api, expiry| {
        let id = fixture.create_query(&fixture.sign_transfer(0, expiry, 1)).id;
        let path = format!("/v1/receipts/{id}?expiry={expiry}");
        api.get_json::<ReceiptsResponse>(&path).await;
        let request = api.build_get(&path).header("Dervanta-Failover", "1");
        send_request::<ReceiptsResponse>(request).await.err()
    };
    assert_eq!(read_refusal(&node.api, 1).await, Some((503, NotSynced)));
    commit_transfers(&fixture, &mut node, 170);
    assert_eq!(read_refusal(&node.api, 1).await, Some((503, Unavailable)));
    for expiry in [170, 171] {
        assert_eq!(read_refusal(&node.api, expiry).await, None);
    }
}
