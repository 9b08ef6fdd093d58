//! A new chain from the last final state of one that has lost half of its validators.

use std::time::Duration;

use dervanta_chain::genesis::Genesis;
use dervanta_chain::load_final_state;
use dervanta_client::{Client, ClientConfig};
use dervanta_devnet::{ChainFlags, Devnet, DevnetOptions, find_free_base_port};
use dervanta_types::*;

use crate::support::Workspace;

const NODE_COUNT: u32 = 8;
const SURVIVOR_COUNT: usize = 4;
const ACCOUNT_COUNT: u32 = 10;
const PUBLIC_SEED: &str = "8f2c61d07b9a4e35a1c6f0d39e7b5248";
const OPEN_DRAW: DrawId = DrawId(1);

/// Leaves a settled draw, an open draw with one ticket left, a listing and a burned item.
async fn run_previous_chain(workspace: &Workspace) -> Devnet {
    let mut devnet = Devnet::start(&DevnetOptions {
        directory: workspace.get_path("old"),
        chain: ChainFlags {
            nodes: Some(NODE_COUNT),
            base_port: Some(find_free_base_port(NODE_COUNT as u16).unwrap()),
            accounts: Some(ACCOUNT_COUNT),
            items: Some(30),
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
    let create_draw = |prizes| {
        let (name, ticket_price) = ("draw".into(), Amount(3));
        Operation::CreateDraw(Box::new(DrawTerms {
            name,
            ticket_price,
            ticket_cap: 5,
            close_time_ms: u64::MAX,
            prizes,
        }))
    };
    for (sender, operation) in [
        (0, create_draw(vec![Prize::Coins(Amount(7))])),
        (1, Operation::BuyTickets { draw: DrawId(0), ticket_count: 5 }),
        (0, create_draw(vec![Prize::Item(ItemId(0)), Prize::Coins(Amount(900))])),
        (2, Operation::BuyTickets { draw: OPEN_DRAW, ticket_count: 4 }),
        (1, Operation::ListItem { item: ItemId(1), price: Amount(50) }),
        (2, Operation::BurnItem { item: ItemId(2) }),
    ] {
        client
            .execute_operation(&manifest.create_signer(AccountId(sender)), operation)
            .await
            .unwrap();
    }
    devnet.kill_nodes();
    devnet
}

fn format_previous_flags(index: usize) -> String {
    format!(
        "--parameters parameters.json --previous-genesis old/genesis --previous-data-directory old/nodes/{index}/data"
    )
}

/// Runs the ceremony on the state of node `newest_index`, and writes the directory `genesis`.
fn run_ceremony(
    workspace: &Workspace,
    devnet: &Devnet,
    previous: &dervanta_state::State,
    newest_index: usize,
) {
    let parameters = r#"{"round_interval_ms": 500, "network_delay_ms": 100, "group_count": 2}"#;
    std::fs::write(workspace.get_path("parameters.json"), parameters).unwrap();
    let previous_flags = format_previous_flags(newest_index);
    let plan = format!("genesis plan --key-directory keys-0 --network second {previous_flags}");
    // The last registration claims the bond of a lost validator with a new identity.
    for index in 0..=SURVIVOR_COUNT {
        let owner = previous.ledger.get_account(AccountId(ACCOUNT_COUNT + index as u32)).unwrap();
        let mut command = format!(
            "genesis register --key-directory keys-{index} --network second --owner-key {} --address {}",
            owner.public_key,
            devnet.get_peer_address(index)
        );
        if index < SURVIVOR_COUNT {
            command += &format!(" --previous-key-directory old/nodes/{index}/keys");
        }
        // An operator registers again after a mistake.
        (0..2).for_each(|_| _ = workspace.run_command(&command));
        if index == 2 {
            workspace.assert_failure(&plan, "needs 4 valid registrations, and has 3");
        }
    }
    let plan = workspace.run_command(&format!("{plan} --public-seed {PUBLIC_SEED}"));
    assert_eq!(plan["validator_count"], SURVIVOR_COUNT);
    assert!(
        plan["problems"][0]["cause"]
            .as_str()
            .unwrap()
            .contains("not a validator of the previous chain")
    );
    let format_step = |step: &str, index| {
        let inputs_hash = plan["inputs_hash"].as_str().unwrap();
        format!(
            "genesis {step} --key-directory keys-{index} --inputs-hash {inputs_hash} --public-seed {PUBLIC_SEED}"
        )
    };
    for step in ["deal", "report"] {
        (0..SURVIVOR_COUNT).for_each(|index| _ = workspace.run_command(&format_step(step, index)));
    }
    let result = workspace.run_command(&format!("genesis finish {previous_flags}"));
    let verify =
        format_step(&format!("verify --chain-id {}", result["chain_id"].as_str().unwrap()), 1);
    workspace.run_command(&format!("{verify} {previous_flags}"));

    // A node that has fallen back to genesis has another state.
    let blocks_directory = devnet.get_manifest().nodes[7].data_directory.join("blocks");
    std::fs::remove_dir_all(blocks_directory.parent().unwrap()).unwrap();
    workspace.assert_failure(
        &format!("{verify} {}", format_previous_flags(7)),
        "is not the data directory",
    );
    std::fs::create_dir_all(blocks_directory).unwrap();
    workspace.assert_failure(
        &format!("{verify} {}", format_previous_flags(7)),
        "at height 0; the plan has",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_chain_keeps_every_balance_item_ticket_and_bond() {
    let workspace = Workspace::new();
    let devnet = run_previous_chain(&workspace).await;
    let manifest = devnet.get_manifest();
    let previous_genesis = Genesis::open(&manifest.genesis_directory).unwrap();
    let (newest_index, previous) = (manifest.nodes.iter())
        .map(|node| {
            (node.index, load_final_state(&previous_genesis, &node.data_directory).unwrap())
        })
        .max_by_key(|(_, state)| state.tip.height)
        .unwrap();
    run_ceremony(&workspace, &devnet, &previous, newest_index);

    let state = Genesis::open(&workspace.get_path("genesis")).unwrap().load_state().unwrap();
    let (bond, first_lost_owner) =
        (previous.get_parameters().bond, ACCOUNT_COUNT + SURVIVOR_COUNT as u32);
    for id in (0..ACCOUNT_COUNT + NODE_COUNT).map(AccountId) {
        let mut expected = previous.ledger.get_account(id).unwrap();
        expected.balance.0 += if id.0 >= first_lost_owner { bond.0 } else { 0 };
        assert_eq!(state.ledger.get_account(id), Some(expected));
    }
    for id in (0..31).map(ItemId) {
        let expected =
            previous.ledger.get_item(id).map(|item| Item { listing_sequence: 0, ..item });
        assert_eq!(state.ledger.get_item(id), expected);
    }
    let mut owners =
        Vec::from_iter(state.membership.iter_validators().map(|(_, record)| record.owner.0));
    owners.sort();
    assert_eq!(owners, Vec::from_iter(ACCOUNT_COUNT..first_lost_owner));
    assert_eq!(state.ledger.compute_total_coins(), previous.ledger.compute_total_coins());

    let endpoints = manifest.list_api_urls()[..SURVIVOR_COUNT].to_vec();
    let _nodes = Vec::from_iter(endpoints.iter().enumerate().map(|(index, url)| {
        workspace.spawn_command(&format!(
            "node --genesis genesis --key-directory keys-{index} --data-directory data-{index} \
             --threads 1 --index --listen {} --api-listen {}",
            devnet.get_peer_address(index),
            url.trim_start_matches("http://")
        ))
    }));
    let client_flags = format!("--chain-id {} --endpoint {}", state.chain_id, endpoints[0]);
    workspace.wait_for_result(&format!("status {client_flags}"), |status| status["synced"] == true);
    // The old wallets work, and the first change of a listing is not older than its last one.
    for (account, command) in [(1, "item list 1 --price 60"), (3, "draw buy 1"), (3, "item burn 3")]
    {
        let result = workspace.run_command(&format!(
            "{command} --wallet old/wallets/account-{account}.json {client_flags}"
        ));
        assert_eq!(
            (result["status"].as_str(), result["fee"].as_str()),
            (Some("applied"), Some("1"))
        );
    }
    let config = ClientConfig {
        checkpoint_directory: None,
        ..ClientConfig::new(endpoints[..1].to_vec(), state.chain_id)
    };
    let draw = Client::connect(config).await.unwrap().verify_draw(OPEN_DRAW).await.unwrap();
    let expected = [(2, 4), (3, 1)]
        .map(|(buyer, ticket_count)| Purchase { buyer: AccountId(buyer), ticket_count });
    assert_eq!((draw.purchases, draw.winners.len()), (expected.to_vec(), 2));
}
