//! A new chain from the last final state of one that has lost half of its validators.

use std::sync::Arc;
use std::time::Duration;

use dervanta_api::Access;
use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{Chain, ChainOptions, ChainState, ChainWriter, load_final_state, open_chain};
use dervanta_client::{
    Client, ClientConfig, ClosedDrawAnchor, DrawProof, NodeClient, TransactionBuilder,
    VerificationError,
};
use dervanta_devnet::{ChainFlags, Devnet, DevnetOptions, find_free_base_port};
use dervanta_mock_node::add_initial_versions;
use dervanta_storage::HeightLog;
use dervanta_types::encoding::decode_versioned;
use dervanta_types::*;
use serde_json::json;

use crate::history::publish_stopped_node;
use crate::support::{Workspace, start_server};

const NODE_COUNT: u32 = 8;
const SURVIVOR_COUNT: usize = 4;
const MAX_DEVNET_COUNT: usize = 16;
const ACCOUNT_COUNT: u32 = 10;
const PUBLIC_SEED: &str = "8f2c61d07b9a4e35a1c6f0d39e7b5248";
const OPEN_DRAW: DrawId = DrawId(1);

/// Executes each pair of a sender and an operation in a block of its own, and kills the nodes.
/// Also returns the ID and the expiry of each transaction.
async fn run_previous_chain(
    workspace: &Workspace,
    operations: Vec<(u32, Operation)>,
) -> (Devnet, Vec<(TransactionId, Height)>) {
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
    let mut transactions = Vec::new();
    for (sender, operation) in operations {
        let builder = add_initial_versions(TransactionBuilder::new(AccountId(sender), operation));
        let execution = client
            .execute_builder(&manifest.create_signer(AccountId(sender)), builder)
            .await
            .unwrap();
        transactions.push((execution.id, execution.transaction.body.expiry));
    }
    devnet.kill_nodes();
    (devnet, transactions)
}

fn create_draw(ticket_cap: u32, prizes: Vec<Prize>) -> Operation {
    let (name, ticket_price, close_time_ms) = ("draw".into(), Amount(3), u64::MAX);
    Operation::CreateDraw(
        DrawTerms { name, ticket_price, ticket_cap, close_time_ms, prizes }.into(),
    )
}

/// They leave a settled draw, an open draw with one ticket left, a listing and a burned item.
fn list_previous_operations() -> Vec<(u32, Operation)> {
    vec![
        (0, create_draw(5, vec![Prize::Coins(Amount(7))])),
        (1, Operation::BuyTickets { draw: DrawId(0), ticket_count: 5 }),
        (0, create_draw(5, vec![Prize::Item(ItemId(0)), Prize::Coins(Amount(900))])),
        (2, Operation::BuyTickets { draw: OPEN_DRAW, ticket_count: 4 }),
        (1, Operation::ListItem { item: ItemId(1), price: Amount(50) }),
        (2, Operation::BurnItem { item: ItemId(2) }),
    ]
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

/// Starts the survivors as archives, and returns their processes and the flags of a client.
fn start_new_chain(
    workspace: &Workspace,
    devnet: &Devnet,
    chain_id: ChainId,
) -> (impl Sized + use<>, String) {
    let endpoints = devnet.get_manifest().list_api_urls()[..SURVIVOR_COUNT].to_vec();
    let nodes = Vec::from_iter(endpoints.iter().enumerate().map(|(index, url)| {
        workspace.spawn_command(&format!(
            "node --genesis genesis --key-directory keys-{index} --data-directory data-{index} \
             --threads 1 --archive --index --listen {} --api-listen {}",
            devnet.get_peer_address(index),
            url.trim_start_matches("http://")
        ))
    }));
    let client_flags = format!("--chain-id {chain_id} --endpoint {}", endpoints[0]);
    workspace.wait_for_result(&format!("status {client_flags}"), |status| status["synced"] == true);
    (nodes, client_flags)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_chain_keeps_every_balance_item_ticket_and_bond() {
    let workspace = Workspace::new();
    let (devnet, _) = run_previous_chain(&workspace, list_previous_operations()).await;
    let manifest = devnet.get_manifest();
    let previous_genesis = Genesis::open(&manifest.genesis_directory).unwrap();
    let (newest_index, previous) = (manifest.nodes.iter())
        .map(|node| {
            (node.index, load_final_state(&previous_genesis, &node.data_directory).unwrap())
        })
        .max_by_key(|(_, state)| state.tip.height)
        .unwrap();
    publish_stopped_node(&workspace, "old/genesis", &format!("old/nodes/{newest_index}/data"));
    run_ceremony(&workspace, &devnet, &previous, newest_index);

    let state = Genesis::open(workspace.get_path("genesis")).unwrap().load_state().unwrap();
    let (bond, first_lost_owner) =
        (previous.get_parameters().bond, ACCOUNT_COUNT + SURVIVOR_COUNT as u32);
    for id in (0..ACCOUNT_COUNT + NODE_COUNT).map(AccountId) {
        let mut expected = previous.ledger.get_account(id).unwrap();
        expected.balance.0 += if id.0 >= first_lost_owner { bond.0 } else { 0 };
        assert_eq!(state.ledger.get_account(id), Some(expected));
    }
    for id in (0..31).map(ItemId) {
        let expected =
            previous.ledger.get_item(id).map(|item| Item { version: Default::default(), ..item });
        assert_eq!(state.ledger.get_item(id), expected);
    }
    let mut owners =
        Vec::from_iter(state.membership.iter_validators().map(|(_, record)| record.owner.0));
    owners.sort();
    assert_eq!(owners, Vec::from_iter(ACCOUNT_COUNT..first_lost_owner));
    assert_eq!(state.ledger.compute_total_coins(), previous.compute_total_coins());

    let (nodes, client_flags) = start_new_chain(&workspace, &devnet, state.chain_id);
    // The old wallets work, and the first change of a listing is not older than its last one.
    for (account, command, expected_fee) in
        [(1, "item list 1 --price 60", "1"), (3, "draw buy 1", "11"), (3, "item burn 3", "1")]
    {
        let result = workspace.run_command(&format!(
            "{command} --wallet old/wallets/account-{account}.json {client_flags}"
        ));
        assert_eq!(
            (result["status"].as_str(), result["fee"].as_str()),
            (Some("applied"), Some(expected_fee))
        );
    }
    let config = ClientConfig {
        checkpoint_directory: None,
        ..ClientConfig::new(manifest.list_api_urls()[..1].to_vec(), state.chain_id)
    };
    let draw = Client::connect(config).await.unwrap().verify_draw(OPEN_DRAW).await.unwrap();
    let expected = [(2, 4), (3, 1)]
        .map(|(buyer, ticket_count)| Purchase { buyer: AccountId(buyer), ticket_count });
    assert_eq!((draw.purchases, draw.winners.len()), (expected.to_vec(), 2));
    workspace
        .assert_failure(&format!("draw verify 0 {client_flags}"), "finished before a relaunch");

    drop(nodes);
    publish_stopped_node(&workspace, "genesis", "data-0");
    let verify = format!("history verify store --chain-id {}", state.chain_id);
    let report = workspace.run_command(&verify);
    assert_eq!(report["draw_count"], 1);
    assert_eq!(report["previous_chain_ids"], json!([previous.chain_id]));
    let report =
        workspace.run_command(&format!("{verify} --previous-chain-id {}", previous.chain_id));
    assert_eq!(report["state_root"], json!(previous.tip.state_root));
}

/// Opens the data directory that `format_previous_flags(index)` names.
fn open_previous_chain(workspace: &Workspace, index: usize) -> (Arc<Chain>, ChainWriter) {
    let genesis = Genesis::open(workspace.get_path("old/genesis")).unwrap();
    let options = ChainOptions {
        clock: SystemClock::create_shared(),
        rules: Default::default(),
        data_directory: workspace.get_path(&format!("old/nodes/{index}/data")),
        is_archive: true,
        snapshot_interval: 0,
        retained_block_count: 0,
        retained_bytes: 0,
        verification_pool: rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().into(),
    };
    std::fs::create_dir_all(&options.data_directory).unwrap();
    open_chain(Arc::new(genesis), options, Box::new(drop)).unwrap()
}

/// Returns the block of `devnet` that follows the tip of `chain`.
fn read_next_block(devnet: &Devnet, chain: &Chain) -> FinalBlock {
    let height = chain.head.read_state().tip.height.get_next();
    let blocks = (devnet.get_manifest().nodes.iter())
        .map(|node| HeightLog::open_read_only(node.data_directory.join("blocks")).unwrap())
        .max_by_key(|log| log.get_range().map(|range| *range.end()))
        .unwrap();
    decode_versioned(&blocks.read(height.0).unwrap().unwrap()).unwrap()
}

/// Two further directories receive a devnet's blocks up to the one that closes a draw, and one of
/// them also the next beacon. The new chain must pay and prove what the devnet's next block paid.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_chain_pays_the_winners_that_the_previous_chain_served() {
    let workspace = Workspace::new();
    // A buyer's balance identifies its prizes.
    let prizes = (0..10).map(|exponent| Prize::Coins(Amount(1 << exponent))).collect();
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 20 };
    let operations = vec![
        (0, create_draw(40, prizes)),
        (1, purchase.clone()),
        (2, purchase),
        (3, Operation::BurnItem { item: ItemId(3) }),
    ];
    let (devnet, _) = run_previous_chain(&workspace, operations).await;
    let (index_with_beacon, index_without_beacon) = (NODE_COUNT as usize, NODE_COUNT as usize + 1);
    let [chain, _] = [index_with_beacon, index_without_beacon].map(|index| {
        let (chain, mut writer) = open_previous_chain(&workspace, index);
        while chain.head.read_state().ledger.iter_closed_draws().next().is_none() {
            writer.apply_block(&read_next_block(&devnet, &chain)).unwrap();
        }
        chain
    });
    let (previous, next_block) = (chain.head.read_state(), read_next_block(&devnet, &chain));
    let beacon = next_block.block.header.beacon;
    chain.head.publish_beacon(next_block.get_height(), beacon).unwrap();
    // The chain trusts consensus, and so does not verify the signature.
    let (statement, group_id) = (previous.get_statement(), previous.tip.group.id);
    chain
        .head
        .publish_state_certificate(StateCertificate { statement, group_id, signature: beacon })
        .unwrap();
    let served_winners =
        chain.create_backend().records.read_winners(DrawId(0), Access::Disk).unwrap().winners;
    drop(chain);

    run_ceremony(&workspace, &devnet, &previous, index_with_beacon);
    // It succeeds only if it computes the genesis that the ceremony has written.
    workspace
        .run_command(&format!("genesis finish {}", format_previous_flags(index_without_beacon)));

    let format_plan = |index, flags: &str| {
        let previous_flags = format_previous_flags(index);
        format!("genesis plan --key-directory keys-0 --network second {previous_flags}{flags}")
    };
    let wrong_flag = format!(" --previous-beacon {}", previous.tip.beacon.unwrap());
    for (index, flags, expected_text) in [
        (index_without_beacon, "", "lacks the beacon"),
        (index_without_beacon, &wrong_flag, "is not the previous chain's beacon"),
        (index_with_beacon, " --previous-beacon none", "the plan omits the beacon"),
    ] {
        workspace.assert_failure(&format_plan(index, flags), expected_text);
    }
    assert_eq!(
        workspace.run_command(&format_plan(
            index_without_beacon,
            &format!(" --previous-beacon {beacon}")
        )),
        workspace.run_command(&format_plan(index_with_beacon, ""))
    );
    std::fs::remove_file(workspace.get_path("ceremony/plan.json")).unwrap();
    let flags = format!(" --previous-beacon none --public-seed {PUBLIC_SEED}");
    workspace.run_command(&format_plan(index_without_beacon, &flags));
    workspace.assert_failure(
        &format!("genesis finish {}", format_previous_flags(index_with_beacon)),
        &format!("--previous-beacon {beacon}"),
    );

    let (chain, mut writer) = open_previous_chain(&workspace, index_with_beacon);
    assert_eq!(
        chain.create_backend().records.read_winners(DrawId(0), Access::Disk).unwrap().winners,
        served_winners
    );
    writer.apply_block(&next_block).unwrap();
    let genesis = Genesis::open(workspace.get_path("genesis")).unwrap();
    let replay_error = dervanta_history::History::load_genesis(&genesis, [].into()).err().unwrap();
    assert!(replay_error.to_string().contains("genesis has draws"), "{replay_error}");
    let state = genesis.load_state().unwrap();
    let (_nodes, client_flags) = start_new_chain(&workspace, &devnet, state.chain_id);
    let run_client = |command: &str| workspace.run_command(&format!("{command} {client_flags}"));
    run_client("draw export 0 --output proof.json");
    run_client("draw export 0 --account 1 --output tickets.json");
    run_client("draw anchor proof.json --output anchored.json");
    for id in (0..3).map(AccountId) {
        let expected = chain.head.read_state().ledger.get_account(id).unwrap().balance;
        assert_eq!(run_client(&format!("account show {id}"))["balance"], json!(expected));
    }
    let run_offline =
        |command| workspace.run_command(&format!("{command} --chain-id {}", state.chain_id));
    for result in [
        run_client("draw verify 0"),
        run_client("draw verify --file anchored.json"),
        run_offline("draw verify --file proof.json"),
    ] {
        let winners: Vec<Winner> = serde_json::from_value(result["winners"].clone()).unwrap();
        assert_eq!(winners, served_winners);
        assert_eq!(result["beacon_height"], next_block.get_height().0);
        assert_eq!(result["previous_chain_id"], json!(previous.chain_id));
    }
    assert_eq!(
        run_offline("draw tickets --file tickets.json")["prizes"].as_array().unwrap().len(),
        served_winners.iter().filter(|winner| winner.account == AccountId(1)).count()
    );
}

/// Sells out draw 0, and writes a data directory whose last block is the first in which that draw
/// satisfies `is_last_block`. Its parent has a state certificate, and it has none. Also returns the ID
/// and the expiry of the purchase.
async fn write_uncertified_chain(
    workspace: &Workspace,
    is_last_block: impl Fn(&Draw) -> bool,
) -> (Devnet, Arc<ChainState>, (TransactionId, Height)) {
    let operations = vec![
        (0, create_draw(5, vec![Prize::Coins(Amount(7))])),
        (1, Operation::BuyTickets { draw: DrawId(0), ticket_count: 5 }),
        (3, Operation::BurnItem { item: ItemId(3) }),
    ];
    let is_last_state = |state: &ChainState| {
        state.ledger.get_draw(DrawId(0)).is_some_and(|draw| is_last_block(&draw))
    };
    let (devnet, state, transactions) =
        write_chain_until(workspace, operations, is_last_state).await;
    (devnet, state, transactions[1])
}

/// Performs [`write_uncertified_chain`] for any `operations`, and returns all their transactions.
async fn write_chain_until(
    workspace: &Workspace,
    operations: Vec<(u32, Operation)>,
    is_last_state: impl Fn(&ChainState) -> bool,
) -> (Devnet, Arc<ChainState>, Vec<(TransactionId, Height)>) {
    for _ in 0..MAX_DEVNET_COUNT {
        let (devnet, transactions) = run_previous_chain(workspace, operations.clone()).await;
        let (chain, mut writer) = open_previous_chain(workspace, NODE_COUNT as usize);
        while !is_last_state(&chain.head.read_state()) {
            writer.apply_block(&read_next_block(&devnet, &chain)).unwrap();
        }
        // A proposer does not wait for its parent's state signature, so a busy devnet can omit it.
        if chain.head.get_visible_height().get_next() != chain.head.get_height() {
            let block = chain.stored.load_final_block(chain.head.get_height()).unwrap().block;
            assert_eq!(block.header.parent_state_signature, None);
            drop((writer, chain, devnet));
            std::fs::remove_dir_all(workspace.get_path("old")).unwrap();
            eprintln!("the last header certifies no parent, so another devnet starts");
            continue;
        }
        // A relaunch needs the beacon that decides a closed draw or a pending play.
        let ledger = &chain.head.read_state().ledger;
        if ledger.iter_closed_draws().count() + ledger.iter_pending_plays().count() > 0 {
            let header = read_next_block(&devnet, &chain).block.header;
            chain.head.publish_beacon(header.height, header.beacon).unwrap();
        }
        return (devnet, chain.head.read_state(), transactions);
    }
    panic!("the last header certified no parent in {MAX_DEVNET_COUNT} devnets");
}

/// Serves the directory of [`write_uncertified_chain`], and returns the process and a client's flags.
fn start_archive(
    workspace: &Workspace,
    devnet: &Devnet,
    state: &ChainState,
    node_flags: &str,
) -> (impl Sized + use<>, String) {
    let url = &devnet.get_manifest().list_api_urls()[SURVIVOR_COUNT];
    workspace.run_command("init --key-directory archive-keys");
    let node = workspace.spawn_command(&format!(
        "node --genesis old/genesis --key-directory archive-keys --threads 1 {node_flags} \
         --data-directory old/nodes/{NODE_COUNT}/data --listen {} --api-listen {}",
        devnet.get_peer_address(SURVIVOR_COUNT),
        url.trim_start_matches("http://")
    ));
    let flags = format!("--allow-stale --chain-id {} --endpoint {url}", state.chain_id);
    workspace.wait_for_result(&format!("account show 0 {flags}"), |_| true);
    (node, flags)
}

/// Returns the process, the flags of a client, the last height, and the purchase's ID and expiry.
async fn start_uncertified_archive(
    workspace: &Workspace,
    is_last_block: impl Fn(&Draw) -> bool,
) -> (impl Sized, String, Height, (TransactionId, Height)) {
    let (devnet, state, purchase) = write_uncertified_chain(workspace, is_last_block).await;
    let (node, flags) = start_archive(workspace, &devnet, &state, "--archive");
    ((node, devnet), flags, state.tip.height, purchase)
}

/// Relaunches from `previous`, and starts the new chain and the old archive. Returns the processes,
/// the new chain ID and the flags of a client of both.
fn relaunch_chain(
    workspace: &Workspace,
    devnet: &Devnet,
    previous: &ChainState,
    node_flags: &str,
) -> (impl Sized + use<>, ChainId, String) {
    run_ceremony(workspace, devnet, previous, NODE_COUNT as usize);
    let chain_id = Genesis::open(workspace.get_path("genesis")).unwrap().chain_id;
    let (archive, archive_flags) = start_archive(workspace, devnet, previous, node_flags);
    let (nodes, flags) = start_new_chain(workspace, devnet, chain_id);
    let archive_url = archive_flags.rsplit_once(' ').unwrap().1;
    ((archive, nodes), chain_id, format!("{flags} --previous-endpoint {archive_url}"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_archive_reports_the_outcomes_of_a_last_block_without_a_state_certificate() {
    let workspace = Workspace::new();
    let (_node, flags, height, (id, expiry)) =
        start_uncertified_archive(&workspace, |draw| draw.status != DrawStatus::Open).await;
    let lookup = format!("receipt {id} --expiry {expiry} {flags}");
    workspace.assert_failure(&lookup, r#""code":"unproven""#);
    let absent_id = "11".repeat(32);
    workspace.assert_failure(
        &format!("receipt {absent_id} --expiry {expiry} {flags}"),
        "has no receipt",
    );
    workspace.assert_failure(&format!("receipt {absent_id} {flags}"), "without --expiry");
    for command in ["verify 0", "export 0", "tickets 0 --account 1"] {
        let expected_text = format!("certified state of height {},", height.0 - 1);
        workspace.assert_failure(&format!("draw {command} {flags}"), &expected_text);
    }
}

/// Starts a proxy of `archive_url` that answers polls for `id` of at least `min_wait_ms`, and reads
/// of current state, like an unsynced node of height 1.
async fn start_lagging_proxy(archive_url: &str, id: TransactionId, min_wait_ms: u64) -> String {
    use axum::http::{Method, StatusCode, Uri};

    let client = dervanta_client::create_http_client_builder().build().unwrap();
    let archive_url = archive_url.to_owned();
    let handle_request = move |method: Method, uri: Uri, body: String| async move {
        let request: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
        if request["wait_ms"].as_u64() >= Some(min_wait_ms) {
            let result = json!({ "id": id, "status": "unknown", "cause": "not_included" });
            return (StatusCode::OK, json!({ "height": 1, "results": [result] }).to_string());
        }
        if uri.query().is_some_and(|query| query.contains("allow_stale=false")) {
            let error = json!({ "code": "not_synced", "message": "stale tip", "height": 1 });
            return (StatusCode::SERVICE_UNAVAILABLE, error.to_string());
        }
        let request = client.request(method, format!("{archive_url}{uri}")).body(body);
        let response = request.send().await.unwrap();
        (response.status(), response.text().await.unwrap())
    };
    start_server(axum::Router::new().fallback(handle_request)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookup_keeps_an_uncertified_receipt_that_the_long_poll_denies() {
    let workspace = Workspace::new();
    let (_node, flags, _, (id, expiry)) =
        start_uncertified_archive(&workspace, |draw| draw.status != DrawStatus::Open).await;
    let (flags, archive_url) = flags.rsplit_once(' ').unwrap();
    let proxy_url = start_lagging_proxy(archive_url, id, 1).await;
    let lookup = format!("receipt {id} --expiry {expiry} {flags} {proxy_url}");
    workspace.assert_failure(&lookup, r#""code":"unproven""#);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookup_accepts_no_denial_below_the_height_of_the_same_endpoint() {
    let workspace = Workspace::new();
    let (_node, flags, _, (id, expiry)) =
        start_uncertified_archive(&workspace, |draw| draw.status != DrawStatus::Open).await;
    let (flags, archive_url) = flags.rsplit_once(' ').unwrap();
    let proxy_url = start_lagging_proxy(archive_url, id, 0).await;
    let lookup = format!("receipt {id} --expiry {expiry} {flags} {proxy_url}");
    workspace.assert_failure(&lookup, "the node has height 1, but");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookup_reports_a_failed_endpoint_instead_of_a_single_denial() {
    let workspace = Workspace::new();
    let (_node, flags, _, (_, expiry)) =
        start_uncertified_archive(&workspace, |draw| draw.status != DrawStatus::Open).await;
    let router = axum::Router::new().fallback(axum::http::StatusCode::BAD_GATEWAY);
    let (absent_id, failing_url) = ("11".repeat(32), start_server(router).await);
    let lookup = format!("receipt {absent_id} --expiry {expiry} {flags},{failing_url}");
    workspace.assert_failure(&lookup, "HTTP 502");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookup_accepts_the_denial_of_an_unsynced_node_only_with_allow_stale() {
    let workspace = Workspace::new();
    let (_node, flags, height, (id, expiry)) =
        start_uncertified_archive(&workspace, |draw| draw.status != DrawStatus::Open).await;
    let (flags, archive_url) = flags.rsplit_once(' ').unwrap();
    let (absent_id, proxy_url) = ("11".repeat(32), start_lagging_proxy(archive_url, id, 1).await);
    let lookup = format!("receipt {absent_id} --expiry {expiry} {flags} {proxy_url}");
    workspace.assert_failure(&lookup.replace("--allow-stale ", ""), "stale tip");
    workspace.assert_failure(&lookup, &format!("{absent_id} up to height {};", height.0 - 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_chain_id_proves_the_receipts_and_the_absences_of_an_uncertified_block() {
    let workspace = Workspace::new();
    let (devnet, previous, (id, expiry)) =
        write_uncertified_chain(&workspace, |draw| draw.status != DrawStatus::Open).await;
    let (_nodes, chain_id, flags) = relaunch_chain(&workspace, &devnet, &previous, "--archive");
    let result = workspace.run_command(&format!("receipt {id} --expiry {expiry} {flags}"));
    assert_eq!(
        (&result["status"], &result["height"]),
        (&json!("applied"), &json!(previous.tip.height))
    );

    let signer = devnet.get_manifest().create_signer(AccountId(1));
    for expiry in [Height(1), previous.tip.height, previous.tip.height.get_next(), expiry] {
        let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(1) };
        let transaction = signer.sign_operation(&previous.chain_id, expiry, operation);
        let bytes = hex::encode(encoding::encode(&transaction));
        workspace.assert_failure(
            &format!("resend {}:{bytes} {flags}", previous.chain_id),
            r#""code":"expired""#,
        );
        workspace.assert_failure(&format!("resend {bytes} {flags}"), "needs CHAIN_ID:HEX");
        if expiry == Height(1) {
            let (flags, _) = flags.split_once(" --previous-endpoint").unwrap();
            let expected_text = format!("belongs to the replaced chain {}", previous.chain_id);
            workspace.assert_failure(&format!("resend {bytes} {flags}"), &expected_text);
        }
    }
    // For the client, another account's signature is the same as that of a replaced key.
    let operation = Operation::Transfer { recipient: AccountId(3), amount: Amount(1) };
    let mut transaction = signer.sign_operation(&chain_id, Height(1), operation);
    let current_flags = flags.split_once(" --previous-endpoint").unwrap().0;
    for (sender, prefix, expected_text) in [
        (1, String::new(), r#""code":"expired""#),
        (2, String::new(), "a replaced chain may have executed"),
        (2, format!("{chain_id}:"), r#""code":"expired""#),
    ] {
        transaction.body.sender = AccountId(sender);
        let bytes = hex::encode(encoding::encode(&transaction));
        workspace.assert_failure(&format!("resend {prefix}{bytes} {current_flags}"), expected_text);
    }
    let absent_id = TransactionId([0x11; 32]);
    workspace.assert_failure(
        &format!("receipt {absent_id} --expiry {expiry} {flags}"),
        r#""code":"not_found""#,
    );
    workspace.assert_failure(&format!("account show 0 {flags}"), "take --previous-endpoint");

    // A faulty archive answers with the true absence proof of another ID, or of another expiry.
    let (flags, archive_url) = flags.rsplit_once(' ').unwrap();
    for (old_text, new_text) in
        [(id.to_string(), absent_id.to_string()), (format!("expiry={expiry}"), "expiry=1".into())]
    {
        let client = dervanta_client::create_http_client_builder().build().unwrap();
        let archive_url = archive_url.to_owned();
        let handle_request = move |uri: axum::http::Uri| async move {
            let url = format!("{archive_url}{uri}").replace(&old_text, &new_text);
            client.get(url).send().await.unwrap().text().await.unwrap()
        };
        let url = start_server(axum::Router::new().fallback(handle_request)).await;
        workspace.assert_failure(
            &format!("receipt {id} --expiry {expiry} {flags} {url}"),
            r#""code":"verification_failed""#,
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receipts_of_the_previous_chain_prove_its_settled_and_pending_plays() {
    use dervanta_ledger_fixture::market::{build_amount_prize, build_play, build_table};

    let workspace = Workspace::new();
    let mut operations =
        vec![(0, build_table(TableKind::Series, (0, 1), &[(9, build_amount_prize(0, 5))]))];
    operations.extend((1..=3).map(|count| (count, build_play(0, count, (0, count.into()), count))));
    operations.push((3, Operation::BurnItem { item: ItemId(3) }));
    let is_last_state =
        |state: &ChainState| state.ledger.iter_pending_plays().any(|play| play.count == 3);
    let (devnet, previous, transactions) =
        write_chain_until(&workspace, operations, is_last_state).await;
    let (_nodes, _, flags) = relaunch_chain(&workspace, &devnet, &previous, "--archive --index");
    for (count, (id, expiry)) in transactions.into_iter().enumerate().skip(1).take(3) {
        let receipt = workspace.run_command(&format!("receipt {id} --expiry {expiry} {flags}"));
        let command =
            format!("prize-table verify {} {} {flags}", receipt["height"], receipt["play_index"]);
        // The archive answers before its index is complete.
        workspace.wait_for_result(&command, |result| {
            assert_eq!(
                (&result["chain_id"], &result["recipient"]),
                (&json!(previous.chain_id), &json!(count))
            );
            assert_eq!(result["results"].as_array().unwrap().len(), count);
            true
        });
    }
}

fn read_proof(workspace: &Workspace) -> DrawProof {
    serde_json::from_slice(&std::fs::read(workspace.get_path("proof.json")).unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proof_of_an_uncertified_settlement_never_expires() {
    let workspace = Workspace::new();
    let (devnet, previous, _) = write_uncertified_chain(&workspace, Draw::is_finished).await;
    let (_nodes, chain_id, flags) = relaunch_chain(&workspace, &devnet, &previous, "--archive");
    workspace.run_command(&format!("draw export 0 --output proof.json {flags}"));
    workspace.run_command(&format!("draw export 0 --account 1 --output tickets.json {flags}"));
    for command in [format!("0 {flags}"), format!("--file proof.json --chain-id {chain_id}")] {
        let result = workspace.run_command(&format!("draw verify {command}"));
        assert_eq!(
            (&result["winners"][0]["account"], &result["settled"]),
            (&json!(1), &json!(true))
        );
    }
    let tickets =
        workspace.run_command(&format!("draw tickets --file tickets.json --chain-id {chain_id}"));
    assert_eq!(tickets["result"], "won");

    let verify =
        |proof: &DrawProof, chain_id| proof.verify_offline(chain_id, None, u64::MAX, &|_| ());
    let mut proof = read_proof(&workspace);
    verify(&proof, chain_id).unwrap();
    assert_eq!(verify(&proof, previous.chain_id), Err(VerificationError::NotAnchored));
    proof.anchor.as_mut().unwrap().successor.as_mut().unwrap().timestamp_ms += 1;
    assert!(matches!(verify(&proof, chain_id), Err(VerificationError::ChainIdMismatch { .. })));
}

/// Protocol version 3 exported such a file if the settling block had no state certificate.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_archive_confirms_a_proof_file_with_a_closed_anchor() {
    let workspace = Workspace::new();
    let (_node, flags, height, _) = start_uncertified_archive(&workspace, Draw::is_finished).await;
    let node = NodeClient::new(flags.rsplit_once(' ').unwrap().1);
    let options = api::ReadOptions { min_height: Height(0), allow_stale: true, proof: true };
    let api::ProvenRecord { state, record } =
        node.get_draw(DrawId(0), options).await.unwrap().proof.unwrap();
    let history = node.get_history_entry(state.get_height(), None).await.unwrap().proof;
    let beacon = Some(BeaconProof { history, headers: Vec::new() });
    let genesis = node.get_genesis().await.unwrap();
    let proof = json!({
        "version": 2,
        "chain_id": genesis.compute_chain_id(),
        "draw_id": 0,
        "winners": node.get_winners(DrawId(0)).await.unwrap().winners,
        "genesis": genesis,
        "closed_anchor": ClosedDrawAnchor { state, record, beacon, key_path: None },
        "beacon": node.get_beacon(height).await.unwrap(),
        "purchases": [[1, 5]],
    });
    std::fs::write(workspace.get_path("proof.json"), proof.to_string()).unwrap();
    assert_eq!(
        read_proof(&workspace).verify_winners(genesis.compute_chain_id(), None, &|_| ()),
        Err(VerificationError::NotAnchored)
    );
    let result = workspace.run_command(&format!("draw verify --file proof.json {flags}"));
    assert_eq!(result["winners"][0]["account"], 1);
}
