//! The marketplace index of real nodes, through HTTP and the command line.

use std::collections::BTreeSet;
use std::fs;

use dervanta_client::{Client, ClientConfig, ClientError, List, NodeClient};
use dervanta_devnet::testing::{WAIT_TIMEOUT, wait_until};
use dervanta_types::api::{ErrorCode, ReadOptions};
use dervanta_types::marketplace::*;
use dervanta_types::*;
use serde_json::Value;
use tokio::process::Command;

use crate::support::{Cluster, EXECUTABLE, INSTALLATION_EVENT};

/// Returns the `first_height` and all entries of `list`, from a node at the height of node 0.
async fn read_list<T>(
    cluster: &Cluster,
    node_index: usize,
    list: List<T>,
) -> (Option<Height>, Vec<T>) {
    let min_height = cluster.get_status(0).await.height;
    let options = ReadOptions { min_height, allow_stale: true, proof: false };
    let (node, mut entries, mut cursor) = (cluster.get_client(node_index), Vec::new(), None);
    loop {
        let mut page = None;
        wait_until("a page", async || {
            page = node.get_list_page(&list, ListOptions { cursor, limit: 9 }, options).await.ok();
            page.is_some()
        })
        .await;
        let ListPage { first_height, entries: page_entries, next_cursor, .. } = page.unwrap();
        entries.extend(page_entries);
        cursor = next_cursor;
        if cursor.is_none() {
            return (first_height, entries);
        }
    }
}

/// Returns the height and the body of every transaction in the blocks of the archive `node`.
async fn scan_blocks(node: &NodeClient) -> Vec<(Height, TransactionBody)> {
    let mut transactions = Vec::new();
    for height in (1..=node.get_status().await.unwrap().height.0).map(Height) {
        let block = node.get_block_body(height).await.unwrap().block;
        transactions.extend(
            block.iter_transactions().map(|transaction| (height, transaction.body.clone())),
        );
    }
    transactions
}

/// Compares the index of node 1 with the blocks and records of node 0, and returns its
/// `first_height`.
async fn check_index(cluster: &Cluster) -> Height {
    let (archive, chain_id) = (cluster.get_client(0), cluster.devnet.get_manifest().chain_id);
    let options = ReadOptions { allow_stale: true, ..ReadOptions::default() };
    let first_height = read_list(cluster, 1, List::for_block(Height(0))).await.0.unwrap();
    let listings = read_list(cluster, 1, List::for_listings()).await.1;
    let mut indexed_count = 0;
    for (height, body) in scan_blocks(&archive).await {
        if let Operation::ListItem { item, .. } | Operation::BuyItem { item, .. } = body.operation {
            let record = archive.get_item(item, options).await.unwrap().record;
            let entry = listings.iter().find(|entry| entry.id == item.0);
            assert_eq!(entry.map(|entry| &entry.record), record.price.map(|_| &record));
            // A draw that settles between the two reads can move the item.
            wait_until("equal owners", async || {
                let items = read_list(cluster, 1, List::for_items(body.sender)).await.1;
                let owner = archive.get_item(item, options).await.unwrap().record.owner;
                items.iter().any(|entry| entry.id == item.0)
                    == (owner == Owner::Account(body.sender))
            })
            .await;
        }
        let id = body.compute_id(&chain_id);
        let expected = archive.get_transaction(id, ReadOptions::default()).await.unwrap();
        let expected = expected.into_known().unwrap();
        assert_eq!((expected.sender, &expected.operation), (body.sender, &body.operation));
        let history =
            read_list(cluster, 1, List::for_history(body.sender).with_from_height(first_height))
                .await
                .1;
        let is_indexed = expected.height >= first_height;
        assert_eq!(history.contains(&AccountHistoryEntry::Transaction(expected)), is_indexed);
        indexed_count += usize::from(height >= first_height);
    }
    assert!(indexed_count >= 50 && !listings.is_empty(), "{indexed_count} {listings:?}");
    check_statements(cluster, first_height).await;
    first_height
}

/// Reconciles the statements of node 1, compares them with those of node 0, and proves 5,000
/// balances at the height before `first_height`.
async fn check_statements(cluster: &Cluster, first_height: Height) {
    let manifest = cluster.devnet.get_manifest();
    let connect_client = async |index: usize| {
        let endpoints = vec![manifest.nodes[index].api_url.clone()];
        Client::connect(ClientConfig { endpoints, ..manifest.create_client_config() })
            .await
            .unwrap()
    };
    let (archive, client) = (connect_client(0).await, connect_client(1).await);
    let transactions = scan_blocks(&cluster.get_client(0)).await;
    let mut accounts = BTreeSet::new();
    for (height, body) in transactions.iter().step_by(10) {
        accounts.extend([
            body.sender,
            archive.get_unverified_block(*height).await.unwrap().fee_recipient.unwrap(),
        ]);
    }
    // The load also sends from accounts that it creates, which may have no opening balance.
    let opening_height = Height(first_height.0 - 1);
    for account in accounts.split_off(&AccountId(manifest.account_count)) {
        match archive.get_past_accounts(opening_height, &[account]).await {
            Err(ClientError::Exhausted { error, .. })
                if error.get_code() == Some(ErrorCode::NotFound) => {}
            _ => _ = accounts.insert(account),
        }
    }
    let ids =
        Vec::from_iter(accounts.iter().copied().chain((0..).step_by(11).map(AccountId)).take(5000));
    let opening_accounts = client.get_past_accounts(opening_height, &ids).await.unwrap();
    assert_eq!(opening_accounts.len(), ids.len());
    for (account, opening_account) in accounts.into_iter().zip(opening_accounts) {
        let period = StatementPeriod { from_height: Some(first_height), to_height: None };
        let statement = client.get_statement(account, period).await.unwrap();
        let opening_row = statement.rows.first().filter(|row| row.height < first_height);
        assert_eq!(opening_row.map_or(Amount(0), |row| row.balance), opening_account.balance);
        let period = StatementPeriod {
            from_height: Some(first_height),
            to_height: Some(statement.to_height),
        };
        wait_until("node 0 at the height of node 1", async || {
            cluster.get_status(0).await.height >= statement.to_height
        })
        .await;
        assert_eq!(archive.get_statement(account, period).await, Ok(statement));
    }
}

#[tokio::test]
async fn index_survives_kills_deletion_and_snapshot_sync() {
    let mut cluster = Cluster::start(true).await;
    cluster.send_load().await;
    cluster.devnet.kill_node(1);
    cluster.send_load().await;
    cluster.restart_and_check(1).await;
    assert_eq!(check_index(&cluster).await, Height(1));

    cluster.devnet.kill_node(1);
    fs::remove_dir_all(cluster.get_data_directory(1).join("index")).unwrap();
    cluster.restart_and_check(1).await;
    assert_eq!(check_index(&cluster).await, Height(1));

    // Without the archive, node 1 can reach the chain only through a snapshot.
    cluster.erase_node(1);
    cluster
        .devnet
        .edit_node_command(1, |command| command.retain(|argument| argument != "--archive"));
    cluster.wait_until_pruned(&[2, 3], Height(1)).await;
    cluster.devnet.kill_node(0);
    cluster.devnet.restart_node(1).unwrap();
    wait_until("a snapshot", async || cluster.count_log_events(1, INSTALLATION_EVENT) > 0).await;
    cluster.devnet.restart_node(0).unwrap();
    cluster.devnet.wait_until_ready([0, 1], WAIT_TIMEOUT).await.unwrap();
    cluster.send_load().await;
    let first_height = check_index(&cluster).await;
    assert!(first_height > Height(1));

    // A run without the index leaves no gap, although the other nodes prune its first blocks.
    cluster.devnet.kill_node(1);
    let height = cluster.get_status(0).await.height;
    cluster.devnet.edit_node_command(1, |command| command.retain(|argument| argument != "--index"));
    cluster.restart_and_check(1).await;
    cluster.wait_until_pruned(&[2, 3], height.get_next()).await;
    cluster.check_state_root(1).await;
    cluster.devnet.kill_node(1);
    cluster.devnet.edit_node_command(1, |command| command.push("--index".into()));
    cluster.restart_and_check(1).await;
    assert_eq!(check_index(&cluster).await, first_height);
}

/// Two of the client's four endpoints have no index.
#[tokio::test]
async fn client_lists_a_block_and_finds_its_transactions_by_id() {
    let cluster = Cluster::start(true).await;
    cluster.send_load().await;
    let manifest = cluster.devnet.get_manifest();
    let endpoints = manifest.nodes.iter().map(|node| node.api_url.clone()).collect();
    let client = Client::connect(ClientConfig { endpoints, ..manifest.create_client_config() })
        .await
        .unwrap();
    let transactions = scan_blocks(&cluster.get_client(0)).await;
    let height = transactions[0].0;
    let expected_ids: Vec<_> = (transactions.iter())
        .take_while(|(block_height, _)| *block_height == height)
        .map(|(_, body)| body.compute_id(&manifest.chain_id))
        .collect();

    let entries = read_list(&cluster, 1, List::for_block(height)).await.1;
    let ids = entries.iter().map(|entry| entry.clone().into_known().unwrap().id);
    assert_eq!(ids.collect::<Vec<_>>(), expected_ids);
    for (id, entry) in expected_ids.into_iter().zip(entries) {
        assert_eq!(client.get_unverified_transaction(id).await, Ok(entry));
    }
    let result = client.get_unverified_transaction(TransactionId([7; 32])).await;
    let Err(ClientError::Exhausted { error, .. }) = result else {
        panic!("expected ClientError::Exhausted, found {result:?}");
    };
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
}

/// Runs the space-separated `arguments` against all nodes, two of which have no index.
pub async fn run_command(cluster: &Cluster, arguments: &str) -> Value {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split(' ')).args(["--json", "--devnet"]);
    command.arg(cluster.devnet.get_manifest_path()).current_dir(&cluster.directory);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[tokio::test]
async fn commands_list_the_marketplace_and_link_an_old_account() {
    let cluster = Cluster::start(true).await;
    let run = async |arguments: &str| run_command(&cluster, arguments).await;
    run("wallet new --devnet-account 7").await;
    let wallet_path = cluster.directory.path().join("wallet.json");
    let mut wallet: Value = serde_json::from_slice(&fs::read(&wallet_path).unwrap()).unwrap();
    wallet["account"] = Value::Null;
    fs::write(&wallet_path, wallet.to_string()).unwrap();
    assert_eq!(run("wallet link").await["account"], 7);

    let item = run("item mint sword").await["item"].clone();
    run(&format!("item list {item} --price 30")).await;
    run("draw create raffle --ticket-price 2 --ticket-cap 3 --duration 1h --prize coins:5").await;
    let height = run("draw buy 0 --tickets 3").await["height"].as_u64().unwrap();
    for index in 0..2 {
        wait_until("settlement", async || cluster.get_status(index).await.height.0 > height).await;
    }

    assert_eq!(run("item listings").await["entries"][0]["price"], "30");
    let items = run("account items --limit 200").await;
    assert_eq!(items["verified"], false);
    assert_eq!(items["entries"].as_array().unwrap().last().unwrap()["id"], item);
    assert_eq!(run("account tickets 7").await["entries"][0]["ticket_count"], 3);
    assert_eq!(run("draw list --status settled").await["entries"][0]["terms"]["name"], "raffle");
    assert_eq!(run("draw list --status open").await["entries"], Value::Array(Vec::new()));
    let page = run("account history --limit 1").await;
    assert_eq!(page["entries"][0]["prize"]["coins"], "5");
    let page =
        run(&format!("account history --cursor {}", page["next_cursor"].as_str().unwrap())).await;
    assert_eq!(page["entries"].as_array().unwrap().len(), 4);
}
