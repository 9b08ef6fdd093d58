//! A chain with its API server. The chain trusts consensus, so the BLS values are arbitrary bytes.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use dervanta_api::{ApiLimits, serve_api};
use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::*;
use dervanta_crypto::BlsSignature;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use parking_lot::Mutex;
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// Balances of the genesis accounts. Account 3 owns every validator, and the fee is 1.
const BALANCES: [u64; 4] = [1_000_000, 1_000_000, 2, 0];

/// A genesis and a data directory, which outlive the nodes that a test starts on them.
pub struct Fixture {
    pub genesis: Arc<Genesis>,
    pub options: ChainOptions,
    pub limits: ApiLimits,
    _directory: TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_round_interval(60_000)
    }

    pub fn with_round_interval(round_interval_ms: u64) -> Self {
        Self::with_parameters(Parameters { round_interval_ms, ..Parameters::default() })
    }

    pub fn with_min_shard_size(size: u64) -> Self {
        let extension =
            ParameterExtension::default().with_value(&ExtensionParameter::MIN_SHARD_SIZE, size);
        Self::with_parameters(Parameters { extension, ..Parameters::default() })
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        Self::with_ledger(parameters, LedgerBuilder::new())
    }

    /// Adds the genesis accounts to `ledger`.
    pub fn with_ledger(parameters: Parameters, mut ledger: LedgerBuilder) -> Self {
        let directory = TempDir::new().unwrap();
        let identities: Vec<_> = (0..4).map(get_identity).collect();
        let registrations = (identities.iter())
            .map(|identity| identity.create_registration("127.0.0.1:1".into(), AccountId(3)));
        let parameters = Parameters { group_count: 3, state_byte_price: Amount(0), ..parameters };
        let ceremony = Ceremony::new(parameters, registrations.collect(), 4).unwrap();
        let ceremony = run_local_ceremony(ceremony, &identities, |_| {}).unwrap();
        ledger.set_bonded_coins(ceremony.membership.compute_bonded_coins());
        for (index, balance) in (0..).zip(BALANCES) {
            let public_key = get_account_key(index).get_public_key();
            ledger.add_account(Account::new(public_key, Amount(balance)));
        }
        let genesis_directory = directory.path().join("genesis");
        let genesis = Genesis::write(
            &genesis_directory,
            &ceremony,
            &ledger.build(ceremony.membership.get_parameters()).unwrap(),
            1,
        );
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let options = ChainOptions {
            clock: SystemClock::create_shared(),
            rules: Default::default(),
            data_directory: directory.path().join("data"),
            is_archive: true,
            snapshot_interval: 10,
            retained_block_count: 5,
            retained_bytes: 0,
            verification_pool: Arc::new(pool),
        };
        let limits = ApiLimits::default();
        Self { genesis: Arc::new(genesis.unwrap()), options, limits, _directory: directory }
    }

    pub fn get_data_path(&self, relative_path: &str) -> PathBuf {
        self.options.data_directory.join(relative_path)
    }

    pub fn get_open_error(&self) -> ChainError {
        let result = open_chain(self.genesis.clone(), self.options.clone(), Box::new(drop));
        result.err().expect("expected open_chain to fail")
    }

    pub async fn start_node(&self) -> Node {
        let submitted_ids = Arc::new(Mutex::new(Vec::new()));
        let recorded_ids = submitted_ids.clone();
        let submit: SubmitCallback = Box::new(move |transactions| {
            recorded_ids.lock().extend(transactions.into_iter().map(|(id, _)| id));
        });
        let (chain, writer) =
            open_chain(self.genesis.clone(), self.options.clone(), submit).unwrap();
        // Timestamps are truncated to milliseconds, and the first block must be from after the start.
        tokio::time::sleep(Duration::from_millis(3)).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let server =
            tokio::spawn(serve_api(listener, chain.create_backend(), None, self.limits.clone()));
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        Node { chain, writer, api: Api { address, client }, submitted_ids, server }
    }

    pub fn sign_operation(&self, sender: u32, expiry: u64, operation: Operation) -> Transaction {
        TransactionBody::new(AccountId(sender), Height(expiry), 0, Amount(10_000), operation)
            .sign(&self.genesis.chain_id, &get_account_key(sender))
    }

    /// Signs a transfer to account 1.
    pub fn sign_transfer(&self, sender: u32, expiry: u64, amount: u64) -> Transaction {
        let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(amount) };
        self.sign_operation(sender, expiry, operation)
    }

    pub fn create_query(&self, transaction: &Transaction) -> ReceiptQuery {
        let id = transaction.body.compute_id(&self.genesis.chain_id);
        ReceiptQuery { id, expiry: Some(transaction.body.expiry) }
    }
}

pub struct Node {
    pub chain: Arc<Chain>,
    pub writer: ChainWriter,
    pub api: Api,
    /// The IDs that the chain has handed to consensus.
    pub submitted_ids: Arc<Mutex<Vec<TransactionId>>>,
    server: JoinHandle<std::io::Result<()>>,
}

impl Node {
    pub fn build_block(&self, transactions: &[Transaction], timestamp_ms: u64) -> FinalBlock {
        let entries = Vec::from_iter(transactions.iter().cloned().map(Entry::Account));
        self.build_block_from_entries(&entries, timestamp_ms)
    }

    pub fn build_block_from_entries(&self, entries: &[Entry], timestamp_ms: u64) -> FinalBlock {
        let tip = &self.chain.head.read_state().tip;
        let batch = Batch::from_entries(entries);
        let height = tip.height.get_next();
        let header = Header {
            version: self.chain.head.read_state().get_next_version(),
            lanes: Vec::new(),
            height,
            parent_id: tip.block_id,
            timestamp_ms,
            proposer: ValidatorId(0),
            beacon: create_beacon(height.0),
            parent_certificate: tip.certificate.clone(),
            parent_state_root: tip.state_root,
            parent_state_signature: None,
            parent_receipt_root: tip.receipt_root,
            batches: vec![batch.compute_reference()],
        };
        let vote = Vote { height, view: View(0), kind: VoteKind::Commit(header.compute_id()) };
        let validator_count =
            self.chain.head.read_state().membership.get_validator_set(height).len();
        FinalBlock {
            block: Block {
                header: Arc::new(header),
                batches: vec![Arc::new(batch)],
                lane_batches: Vec::new(),
            },
            certificate: Certificate {
                vote,
                signers: (0..compute_quorum(validator_count)).collect(),
                signature: create_beacon(0),
            },
        }
    }

    pub fn apply_block(&mut self, block: &FinalBlock) {
        self.writer.apply_block(block).unwrap();
        self.writer.run_maintenance().unwrap();
        self.writer.wait_for_snapshot().unwrap();
    }

    /// Applies a block with the current time, and publishes its state certificate.
    pub fn commit_transactions(&mut self, transactions: &[Transaction]) -> FinalBlock {
        let block = self.build_block(transactions, get_unix_time_ms());
        self.apply_block(&block);
        self.certify_state();
        block
    }

    pub fn commit_empty_blocks(&mut self, count: usize) -> Vec<FinalBlock> {
        (0..count).map(|_| self.commit_transactions(&[])).collect()
    }

    /// Returns the IDs of the pending transactions that the node drops after its newest block.
    pub fn drop_unusable_transactions(&self) -> Vec<TransactionId> {
        let mut dropped_ids = Vec::new();
        self.chain.mempool.drop_unusable_transactions(|ids| dropped_ids = ids);
        dropped_ids
    }

    pub fn certify_state(&self) {
        let (statement, group_id) = {
            let state = self.chain.head.read_state();
            (state.get_statement(), state.tip.group.id)
        };
        let certificate = StateCertificate { statement, group_id, signature: create_beacon(0) };
        self.chain.head.publish_state_certificate(certificate).unwrap();
    }

    pub fn get_statement(&self) -> StateStatement {
        self.chain.head.read_state().get_statement()
    }

    /// Stops the node and releases its data directory, with no further write.
    pub async fn stop_node(self) {
        let Self { chain, writer, server, .. } = self;
        server.abort();
        drop(writer);
        while Arc::strong_count(&chain) > 1 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

/// The HTTP status and the code of an error.
pub type Refusal = (u16, ErrorCode);

#[derive(Clone)]
pub struct Api {
    pub address: SocketAddr,
    client: reqwest::Client,
}

impl Api {
    pub fn build_get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("http://{}{path}", self.address))
    }

    pub fn build_post(&self, path: &str) -> RequestBuilder {
        self.client.post(format!("http://{}{path}", self.address))
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> T {
        send_request(self.build_get(path)).await.expect(path)
    }

    pub async fn get_refusal(&self, path: &str) -> Refusal {
        send_request::<serde_json::Value>(self.build_get(path)).await.expect_err(path)
    }

    pub async fn is_synced(&self) -> bool {
        self.get_json::<StatusResponse>("/v1/status").await.synced
    }

    pub async fn submit_transactions(
        &self,
        transactions: &[Transaction],
    ) -> Result<Vec<TransactionStatus>, Refusal> {
        let request = SubmitRequest { transactions: transactions.iter().map(Into::into).collect() };
        let response: SubmitResponse =
            send_request(self.build_post("/v1/transactions").json(&request)).await?;
        Ok(response.results.iter().map(|result| result.status).collect())
    }

    pub async fn get_receipts(&self, queries: &[ReceiptQuery], wait_ms: u64) -> ReceiptsResponse {
        let request = ReceiptsRequest { queries: queries.to_vec(), wait_ms };
        send_request(self.build_post("/v1/receipts").json(&request)).await.unwrap()
    }
}

/// Sends `request`, and checks the conventions that every error follows.
pub async fn send_request<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Refusal> {
    let response = request.send().await.unwrap();
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    let status = response.status().as_u16();
    if status == 200 {
        return Ok(response.json().await.unwrap());
    }
    assert_eq!(response.headers()["cache-control"], "no-store");
    assert_eq!(response.headers().contains_key("retry-after"), matches!(status, 429 | 503));
    Err((status, response.json::<ApiError>().await.unwrap().code))
}

pub fn read_all_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_all_files(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

pub fn get_identity(index: u8) -> Identity {
    Identity::from_seed(&[index; 32])
}

pub fn get_account_key(index: u32) -> SigningKey {
    SigningKey::from_seed(&[100 + index as u8; 32])
}

pub fn create_beacon(height: u64) -> BlsSignature {
    BlsSignature([height as u8; 48])
}

/// Lets a spawned request reach its wait. A test passes whether or not it has.
pub async fn yield_to_requests() {
    tokio::time::sleep(Duration::from_millis(100)).await;
}
