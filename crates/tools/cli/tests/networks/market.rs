//! Plays, a scoped key and fixed odds on a devnet, across a restart of every node.

use dervanta_chain::genesis::Genesis;
use dervanta_client::{Client, NodeClient, SendOptions, SendOutcome, TransactionBuilder};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_devnet::testing::{WAIT_TIMEOUT, create_test_options, wait_until};
use dervanta_devnet::{ChainFlags, Devnet, DevnetManifest};
use dervanta_history::History;
use dervanta_history::replay::BlockSource;
use dervanta_ledger_fixture::market::*;
use dervanta_types::*;
use serde_json::json;

use crate::support::Workspace;

const CARD_PRICE: u64 = 10;
const CARD_PRIZE: u64 = 7;

/// Returns the failure of a transaction that must be final.
fn get_final_failure(outcome: SendOutcome) -> Option<Failure> {
    let SendOutcome::Final { outcome, .. } = outcome else { panic!("{outcome:?}") };
    get_failure(outcome)
}

/// Replays the chain from genesis, and compares the receipt roots and the final state with it.
async fn check_history(manifest: &DevnetManifest, client: &Client) {
    let genesis = Genesis::open(&manifest.genesis_directory).unwrap();
    let (history, verifier) = History::load_genesis(&genesis, [].into()).unwrap();
    let source =
        BlockSource::new(NodeClient::create_clients(&manifest.list_api_urls()), verifier, 0);
    let replay = tokio::spawn(history.clone().follow_blocks(source, |_, _| {}));
    history.check_final_state(client, 100, WAIT_TIMEOUT).await.unwrap();
    replay.abort();
    assert_eq!(history.lock_checker().get_violations(), []);
    assert_eq!(history.read_model().market.tables.get_records()[0].settled_count, 64);
}

#[tokio::test(flavor = "multi_thread")]
async fn market_survives_a_restart_and_agrees_with_the_replay() {
    let workspace = Workspace::new();
    let executable = env!("CARGO_BIN_EXE_dervanta");
    let options = create_test_options(&workspace.get_path(""), executable, ChainFlags::default());
    let mut devnet = Devnet::open(&options).await.unwrap();
    let node_indices = 0..devnet.get_manifest().nodes.len();
    for index in node_indices.clone() {
        devnet.edit_node_command(index, |command| command.push("--snapshot-interval=2".into()));
    }
    devnet.start_nodes().await.unwrap();
    let manifest = devnet.get_manifest().clone();
    let client = Client::connect(manifest.create_client_config()).await.unwrap();
    let apply_operation = async |sender, operation| {
        let signer = manifest.create_signer(AccountId(sender));
        let execution = client.execute_operation(&signer, operation).await.unwrap();
        assert_eq!(get_final_failure(execution.outcome), None);
    };
    let (key, cost) = (SigningKey::from_seed(&[7; 32]), u64::from(MAX_PLAY_COUNT) * CARD_PRICE);
    let play_with_grant = async || {
        let play =
            TransactionBuilder::new(AccountId(1), build_play(0, MAX_PLAY_COUNT, (1, cost), 1));
        let signer = manifest.create_signer(AccountId(1));
        let mut body = client.sign_builder(&signer, play).await.unwrap().body;
        let scoped_key = ScopedKey { grant: GrantId(0), public_key: key.get_public_key() };
        body.set_extension(TransactionExtension::ScopedKey(scoped_key.into()));
        let transaction = body.sign(&manifest.chain_id, &key);
        let options = SendOptions { timeout: WAIT_TIMEOUT, first_endpoint_index: None };
        get_final_failure(client.send_transaction(&transaction, options).await)
    };

    apply_operation(0, build_asset(None)).await;
    let budgets = [(BudgetKind::COINS, 10_000), (BudgetKind::Spending(AssetId(1)), 2 * cost)];
    let terms = build_grant_terms(&budgets, &[0], 1 << 40);
    let terms = GrantTerms { public_key: key.get_public_key(), ..terms };
    apply_operation(1, build_grant(terms, RecordVersion(0))).await;
    for recipient in [0, 1] {
        apply_operation(0, build_asset_mint(1, 3 * cost, recipient)).await;
    }
    let stock = [(100, build_amount_prize(1, CARD_PRIZE))];
    apply_operation(0, build_table(TableKind::Series, (1, CARD_PRICE), &stock)).await;
    assert_eq!(play_with_grant().await, None);

    devnet.kill_nodes();
    node_indices.clone().for_each(|index| devnet.restart_node(index).unwrap());
    devnet.wait_until_ready(node_indices, WAIT_TIMEOUT).await.unwrap();
    assert_eq!(play_with_grant().await, None);
    assert_eq!(play_with_grant().await, Some(Failure::BudgetExceeded));
    let expected_balance = cost + 2 * u64::from(MAX_PLAY_COUNT) * CARD_PRIZE;
    apply_operation(1, build_asset_burn(1, expected_balance)).await;
    apply_operation(0, build_table_closure(0)).await;

    // The close time can pass before a busy machine includes the draw.
    wait_until("a draw without tickets is open", async || {
        let terms = DrawTerms {
            name: String::new(),
            ticket_price: Amount(1),
            ticket_cap: 2,
            close_time_ms: clock::get_unix_time_ms() + 3_000,
            prizes: vec![Prize::Coins(Amount(5))],
        };
        let draw = add_draw_rules(Operation::CreateDraw(terms.into()), &[DrawRule::FixedOdds]);
        client.execute_operation(&manifest.create_signer(AccountId(0)), draw).await.is_ok()
    })
    .await;
    let command = "draw verify 0 --devnet devnet/devnet.json";
    workspace.wait_for_result(command, |result| {
        assert_eq!(result["winners"], json!([]));
        result["settled"] == true
    });
    check_history(&manifest, &client).await;
}
