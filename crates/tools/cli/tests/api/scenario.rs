//! A devnet with records of every kind, and a valid request for each documented operation.

use std::sync::Arc;
use std::time::Duration;

use dervanta_api::{ApiLimits, serve_api};
use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{ChainOptions, open_chain};
use dervanta_client::Wallet;
use dervanta_types::api::EncodedTransaction;
use dervanta_types::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::conformance::{self, CheckedClient};
use crate::events::create_draw;
use crate::marketplace::create_collection;
use crate::support::*;

pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
pub const ARCHIVE_NODE: usize = 0;
pub const UNINDEXED_NODE: usize = 2;
pub const PRUNING_NODE: usize = 3;

pub struct Scenario {
    pub network: TestNetwork,
    pub client: CheckedClient,
    /// An applied transaction of account 0.
    pub transaction: Transaction,
    /// Height of the only play.
    play_height: Height,
}

impl Scenario {
    pub async fn start() -> Self {
        let network = TestNetwork::start(|options| {
            (options.chain.epoch_length, options.chain.group_lifetime) = (Some(4), Some(40));
            (options.chain.activation_delay, options.chain.dkg_phase_length) = (Some(2), Some(4));
            (options.snapshot_interval, options.retained_blocks) = (Some(8), Some(4));
        })
        .await;
        let manifest = network.devnet.get_manifest();
        let client = CheckedClient::connect(&manifest.nodes[ARCHIVE_NODE].api_url).await;
        let wallet = Wallet::load(&network.devnet.get_wallet_path(AccountId(0))).unwrap();
        let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
        let height = network.get_genesis_node(ARCHIVE_NODE).get_status().await.unwrap().height;
        let expiry = Height(height.0 + MAX_EXPIRY_DISTANCE / 2);
        let transaction =
            wallet.create_signer().unwrap().sign_operation(&manifest.chain_id, expiry, operation);
        Self { network, client, transaction, play_height: Height(0) }
    }

    pub fn get_endpoint(&self, node: usize) -> &str {
        &self.network.devnet.get_manifest().nodes[node].api_url
    }

    pub fn get_transaction_id(&self) -> TransactionId {
        self.transaction.body.compute_id(&self.network.devnet.get_manifest().chain_id)
    }

    pub async fn get_json(&self, node: usize, path: &str, expected_status: u16) -> Value {
        let url = format!("{}{path}", self.get_endpoint(node));
        self.client.expect_status(&url, None, expected_status).await
    }

    pub async fn post_json(&self, path: &str, body: Value, expected_status: u16) -> Value {
        let url = format!("{}{path}", self.get_endpoint(ARCHIVE_NODE));
        self.client.expect_status(&url, Some(&body), expected_status).await
    }

    pub async fn wait_for_json(
        &self,
        node: usize,
        path: &str,
        is_ready: impl Fn(&Value) -> bool,
    ) -> Value {
        let url = format!("{}{path}", self.get_endpoint(node));
        let polling = async {
            loop {
                match self.client.fetch_json(&url, None).await {
                    (200, value) if is_ready(&value) => return value,
                    _ => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        };
        tokio::time::timeout(WAIT_TIMEOUT, polling).await.expect(path)
    }

    /// Returns the operations that list `status`.
    pub fn iter_operations(&self, status: u16) -> impl Iterator<Item = &conformance::Operation> {
        let operations = self.client.operations.iter();
        operations.filter(move |operation| !operation.list_error_codes(status).is_empty())
    }

    /// Returns a valid path of `operation`, followed by the start of a query parameter.
    fn create_path(&self, operation: &conformance::Operation) -> String {
        let template = operation.template.as_str();
        let is_membership = operation.description["tags"][0] == "membership";
        let id = if is_membership { "0".into() } else { self.get_transaction_id().to_string() };
        let path = template.replace("{height}", "1").replace("{index}", "0").replace("{id}", &id);
        match template {
            "/v1/assets/{index}" => "/v1/assets/1?".into(),
            "/v1/accounts/{index}/holdings/{asset}" => path.replace("{asset}", "1?"),
            "/v1/plays/{height}/{index}" => format!("/v1/plays/{}/0?", self.play_height),
            "/v1/accounts" => format!("{path}?public_key={}&", "00".repeat(32)),
            "/v1/key-path" => path + "?from=0&group=0&",
            "/v1/draws/{index}/ticket-proof" => path + "?account=0&",
            _ => path + "?",
        }
    }

    fn create_body(&self, operation: &conformance::Operation) -> Option<Value> {
        match operation.get_name().as_str() {
            "POST /v1/transactions" => {
                Some(json!({ "transaction": EncodedTransaction::from(&self.transaction) }))
            }
            "POST /v1/receipts" => {
                Some(json!({ "queries": [{ "id": self.get_transaction_id() }] }))
            }
            "POST /v1/balances" => Some(json!({ "height": 1, "accounts": [0, 3] })),
            _ => None,
        }
    }

    pub async fn call_operation(
        &self,
        endpoint: &str,
        operation: &conformance::Operation,
        query: &str,
        expected_status: u16,
    ) {
        let url = format!("{endpoint}{}{query}", self.create_path(operation));
        self.client
            .expect_status(&url, self.create_body(operation).as_ref(), expected_status)
            .await;
    }

    /// Leaves draw 0 settled, draw 1 cancelled, draw 2 open, item 0 listed, item 9 in escrow, and
    /// collection 0 with two items.
    pub async fn execute_operations(&self) {
        let encoding = EncodedTransaction::from(&self.transaction);
        self.post_json("/v1/transactions", json!({ "transactions": [encoding, "00"] }), 200).await;
        let node = self.network.get_genesis_node(ARCHIVE_NODE);
        let public_key = Wallet::from_seed([1; 32], None).get_public_key();
        let mint_item = || Operation::MintItem { name: "sword".into() };
        let coins = Prize::Coins(Amount(5));
        for operation in [
            mint_item(),
            create_draw(2, vec![coins, Prize::Item(ItemId(8))]),
            Operation::BuyTickets { draw: DrawId(0), ticket_count: 2 },
            create_draw(2, vec![coins]),
            Operation::CancelDraw { draw: DrawId(1) },
            mint_item(),
            create_draw(2, vec![Prize::Item(ItemId(9))]),
            Operation::ListItem { item: ItemId(0), price: Amount(u64::MAX) },
            Operation::TransferItem { item: ItemId(8), recipient: AccountId(1) },
            Operation::CreateAccount { public_key, amount: Amount(1) },
            create_collection(),
            Operation::MintEditions {
                collection: CollectionId(0),
                count: 2,
                recipient: AccountId(0),
            },
        ] {
            self.network.execute_operation(&node, operation).await;
        }
    }

    /// Creates asset 1, a holding, table 0, an offer for collection 0, grant 0 and a settled play.
    pub async fn execute_market_operations(&mut self) {
        use MarketOperation::*;

        let (asset, amount, recipient) = (AssetId(1), Amount(9), AccountId(0));
        let (name, expiry_time_ms) = (String::from("gem"), 1 << 50);
        let outcomes =
            vec![TableOutcome { weight: 1, prize: TablePrize::Amount { asset, amount } }];
        let target = OfferTarget::Collection(CollectionId(0));
        let terms = GrantTerms {
            public_key: Wallet::from_seed([1; 32], None).get_public_key(),
            expiry_time_ms,
            permissions: vec![Permission::Play],
            budgets: vec![Budget { kind: BudgetKind::COINS, amount }],
            counterparties: vec![recipient],
        };
        let node = self.network.get_genesis_node(ARCHIVE_NODE);
        for operation in [
            CreateAsset(AssetTerms { name: name.clone(), decimals: 2, supply_cap: None }),
            MintAsset { asset, amount, recipient },
            CreateTable(TableTerms {
                name,
                kind: TableKind::FixedOdds,
                asset,
                price: amount,
                outcomes,
            }),
            Play(PlayRequest {
                table: TableId(0),
                count: 1,
                asset,
                total: amount,
                recipient,
                min_stock: None,
            }),
            CreateOffer(OfferTerms {
                target,
                asset: AssetId::COIN,
                price: amount,
                quantity: 1,
                expiry_time_ms,
                commission: None,
            }),
            CreateGrant { terms, version: RecordVersion(0) },
        ] {
            self.network.execute_operation(&node, Operation::Market(operation.into())).await;
        }
        let plays = self.wait_for_json(ARCHIVE_NODE, "/v1/accounts/0/plays", |_| true).await;
        self.play_height = Height(plays["entries"][0]["height"].as_u64().unwrap());
    }

    /// Serves the devnet's genesis from this process, where the limits can be set.
    pub async fn serve_genesis(&self, limits: ApiLimits) -> (String, TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let genesis = Genesis::open(&self.network.devnet.get_manifest().genesis_directory);
        let options = ChainOptions {
            clock: SystemClock::create_shared(),
            rules: Default::default(),
            data_directory: directory.path().into(),
            is_archive: true,
            snapshot_interval: 0,
            retained_block_count: 0,
            retained_bytes: 0,
            verification_pool: rayon::ThreadPoolBuilder::new()
                .num_threads(1)
                .build()
                .unwrap()
                .into(),
        };
        let (chain, _) = open_chain(Arc::new(genesis.unwrap()), options, Box::new(drop)).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(serve_api(listener, chain.create_backend(), None, limits));
        (endpoint, directory)
    }
}
