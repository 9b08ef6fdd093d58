//! Key changes that race with full lanes.

use std::collections::HashSet;
use std::time::Duration;

use dervanta_client::{Client, NodeClient, NodeError, SendOptions, SendOutcome};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_devnet::{
    ChainFlags, Devnet, DevnetOptions, derive_account_seed, find_free_base_port,
};
use dervanta_types::*;

use crate::support::Workspace;

const NODE_COUNT: u32 = 4;
/// These accounts flood the lanes and change their keys. The next one pays for the changes.
const PLAYER_COUNT: u32 = 32;
/// At 2.9 kB each, these are more than two blocks.
const FLOOD_LENGTH: u32 = 1_600;
const SEND_OPTIONS: SendOptions =
    SendOptions { timeout: Duration::from_secs(120), first_endpoint_index: None };

/// Returns a large operation that fails, and so creates no state.
fn build_padding() -> Operation {
    let prizes = vec![Prize::Coins(Amount(u64::MAX)); MAX_PRIZE_COUNT];
    let (name, ticket_price) = (String::new(), Amount(0));
    Operation::CreateDraw(
        DrawTerms { name, ticket_price, ticket_cap: 999, close_time_ms: 0, prizes }.into(),
    )
}

fn derive_new_key(player: u32) -> SigningKey {
    SigningKey::from_seed(&[player as u8; 32])
}

/// Sends `transactions`, and returns the highest height that applied one.
async fn apply_transactions(client: &Client, transactions: &[Transaction]) -> Height {
    let mut max_height = Height(0);
    let check_outcome = |index, outcome| match outcome {
        SendOutcome::Final { height, outcome: Outcome::Applied(_), .. } => {
            max_height = max_height.max(height)
        }
        outcome => panic!("transaction {index} has the outcome {outcome:?}"),
    };
    client.send_transactions(transactions, SEND_OPTIONS, check_outcome).await;
    max_height
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stale_signatures_in_full_lanes_are_no_ops_and_nobody_is_banned() {
    let workspace = Workspace::new();
    let devnet = Devnet::start(&DevnetOptions {
        directory: workspace.get_path("devnet"),
        chain: ChainFlags {
            nodes: Some(NODE_COUNT),
            base_port: Some(find_free_base_port(NODE_COUNT as u16).unwrap()),
            accounts: Some(PLAYER_COUNT + 1),
            items: Some(0),
            group_count: Some(2),
            round_interval: Some(Duration::from_millis(500)),
            ..ChainFlags::default()
        },
        node_executable: Some(env!("CARGO_BIN_EXE_dervanta").into()),
        ..DevnetOptions::default()
    })
    .await
    .unwrap();
    let manifest = devnet.get_manifest();
    let client = Client::connect(manifest.create_client_config()).await.unwrap();
    let (chain_id, expiry) = (client.get_chain_id(), client.select_expiry().await.unwrap());
    let derive_old_key = |account| {
        SigningKey::from_seed(&derive_account_seed(&manifest.account_seed, AccountId(account)))
    };
    let build_body = |player, salt: u32, operation| {
        TransactionBody::new(AccountId(player), expiry, salt.into(), Amount(1 << 30), operation)
    };
    let flood = Vec::from_iter((0..FLOOD_LENGTH).map(|salt| {
        let player = salt % PLAYER_COUNT;
        build_body(player, salt, build_padding()).sign(&chain_id, &derive_old_key(player))
    }));
    let changes = Vec::from_iter((0..PLAYER_COUNT).map(|player| {
        let public_key = derive_new_key(player).get_public_key();
        let cosigners = vec![Cosigner::Account(AccountId(PLAYER_COUNT)), Cosigner::Key(public_key)];
        let mut change = build_body(player, 0, Operation::ChangeKey { public_key })
            .with_group(AtomicGroup { cosigners, payer_index: 1, operations: Vec::new() })
            .sign(&chain_id, &derive_old_key(player));
        change.sign_as(&chain_id, 1, &derive_old_key(PLAYER_COUNT));
        change.sign_as(&chain_id, 2, &derive_new_key(player));
        change
    }));

    // Each request has two changes. Queues serve payers in turn, so those overtake the flood.
    let nodes = NodeClient::create_clients(&manifest.list_api_urls());
    let requests = changes.chunks(2).zip(flood.chunks(2 * flood.len() / changes.len()));
    let submissions = requests.zip(nodes.iter().cycle()).map(async |((changes, flood), node)| {
        let transactions = changes.iter().chain(flood).map(api::EncodedTransaction::from).collect();
        match node.submit_transactions(&api::SubmitRequest { transactions }).await {
            // Full lanes refuse further load.
            Ok(_) | Err(NodeError::Api { status: 429, .. }) => {}
            Err(error) => panic!("{error}"),
        }
    });
    futures::future::join_all(submissions).await;
    apply_transactions(&client, &changes).await;
    let transfers = Vec::from_iter((0..PLAYER_COUNT).map(|player| {
        let transfer = Operation::Transfer { recipient: AccountId(0), amount: Amount(1) };
        build_body(player, 0, transfer).sign(&chain_id, &derive_new_key(player))
    }));
    let last_height = apply_transactions(&client, &transfers).await;

    let (mut changed_accounts, mut seen_ids, mut stale_queries) =
        (HashSet::new(), HashSet::new(), Vec::new());
    for height in (1..=last_height.0).map(Height) {
        let block = wait_for_block(&nodes[0], height).await;
        for CheckedTransaction { id, body, .. } in block.iter_identified_transactions(&chain_id) {
            let is_first_copy = seen_ids.insert(id);
            match body.operation {
                Operation::ChangeKey { .. } => _ = changed_accounts.insert(body.sender),
                Operation::CreateDraw(_)
                    if is_first_copy && changed_accounts.contains(&body.sender) =>
                {
                    stale_queries.push(api::ReceiptQuery { id, expiry: Some(expiry) });
                }
                _ => {}
            }
        }
    }
    println!("{} stale entries up to height {last_height}", stale_queries.len());
    assert!(!stale_queries.is_empty(), "no block has a stale entry");
    for queries in stale_queries.chunks(500) {
        let request = api::ReceiptsRequest { queries: queries.to_vec(), wait_ms: 0 };
        for result in nodes[0].get_receipts(&request).await.unwrap().results {
            use api::TransactionStatus::{Applied, Failed};
            assert!(!matches!(result.status, Applied | Failed), "{} has a receipt", result.id);
        }
    }
    for node in &manifest.nodes {
        assert_eq!(node.fetch_metric("dervanta_peer_bans_total").await.unwrap(), 0.0);
    }
}

async fn wait_for_block(node: &NodeClient, height: Height) -> Block {
    let deadline = tokio::time::Instant::now() + SEND_OPTIONS.timeout;
    loop {
        match node.get_block_body(height).await {
            Ok(final_block) => return final_block.block,
            Err(error) => {
                assert!(tokio::time::Instant::now() < deadline, "block {height}: {error}")
            }
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
