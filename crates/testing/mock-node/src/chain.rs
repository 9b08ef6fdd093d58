//! A chain without consensus: one process holds every group's secret key.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_client::{Signer, TransactionBuilder};
use dervanta_crypto::bls::SecretKey;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_ledger::{BlockContext, ExecutedBlock, Ledger, LedgerBuilder};
use dervanta_membership::KeyLog;
use dervanta_state::build_history_entry;
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use parking_lot::Mutex;
use tokio::sync::watch;

pub const ACCOUNT_COUNT: u8 = 20;
pub const INITIAL_BALANCE: u64 = 1_000_000_000;
pub const GROUP_COUNT: u8 = 4;
pub const EVIDENCE_PERIOD: Duration = Duration::from_secs(5 * 120_960);
const NETWORK_DELAY_MS: u64 = 200;

pub type SharedChain = Arc<Mutex<MockChain>>;

pub struct MockChain {
    pub genesis: GenesisHeader,
    pub chain_id: ChainId,
    pub ledger: Ledger,
    /// Like `beacons` and `blocks`, it has height `h` at index `h - 1`.
    pub states: Vec<CertifiedState>,
    pub beacons: Vec<BeaconResponse>,
    pub key_log: KeyLog,
    /// Nodes serve no key path from below it.
    pub pruned_height: Height,
    pub pending: HashMap<TransactionId, Transaction>,
    /// Nodes answer 429 to every read of an account.
    pub has_overloaded_accounts: bool,
    pub block_events: watch::Sender<()>,
    /// Subtracted from the clock for the timestamps of new blocks.
    pub clock_lag: Duration,
    /// Replaces the clock, which makes the chain reproducible.
    pub fixed_timestamp_ms: Option<u64>,
    /// The confirmed time of a new block is this far below its timestamp.
    pub held_jump_ms: u64,
    /// Protocol version of the next block.
    pub version: u32,
    /// The height and the group count of each rotation.
    rotations: Vec<(Height, u32)>,
    history_records: Vec<Arc<HistoryRecord>>,
    history: History,
    blocks: Vec<ExecutedBlock>,
    receipt_positions: HashMap<TransactionId, (Height, usize)>,
}

/// The key of genesis account `index` has the seed `[index; 32]`.
pub fn create_signer(index: u8) -> Signer {
    Signer::new(AccountId(index.into()), SigningKey::from_seed(&[index; 32]))
}

/// Adds the version 0 of each record that `builder` changes.
pub fn add_initial_versions(builder: TransactionBuilder) -> TransactionBuilder {
    let keys = builder.list_versioned_records().into_iter();
    keys.fold(builder, |builder, key| builder.with_precondition(Precondition::new(key, 0)))
}

pub fn derive_group_key(group_id: GroupId) -> SecretKey {
    SecretKey::from_seed(&encoding::hash_value("mock/group", &group_id).0)
}

fn list_group_keys(first_index: u32, count: u32) -> Vec<GroupKey> {
    let create_key =
        |group_id| GroupKey { group_id, public_key: derive_group_key(group_id).get_public_key() };
    (first_index..first_index + count).map(GroupId).map(create_key).collect()
}

/// Returns a chain at height 1 that advances only on request.
pub fn create_chain(round_interval_ms: u64) -> SharedChain {
    let mut chain = create_empty_chain(round_interval_ms);
    chain.produce_block(&[]);
    Arc::new(Mutex::new(chain))
}

/// Returns a chain at height 0.
pub fn create_empty_chain(round_interval_ms: u64) -> MockChain {
    create_chain_with_delay(round_interval_ms, NETWORK_DELAY_MS)
}

/// Returns a chain at height 0 with `network_delay_ms`.
pub fn create_chain_with_delay(round_interval_ms: u64, network_delay_ms: u64) -> MockChain {
    let parameters = Parameters { round_interval_ms, network_delay_ms, ..Default::default() };
    create_chain_from_genesis(parameters, get_unix_time_ms())
}

/// Returns a chain at height 1 whose genesis and blocks are `age` old, until its `clock_lag` changes.
pub fn create_old_chain(age: Duration) -> SharedChain {
    let timestamp_ms = get_unix_time_ms() - age.as_millis() as u64;
    let mut chain = create_chain_from_genesis(Parameters::default(), timestamp_ms);
    chain.clock_lag = age;
    chain.produce_block(&[]);
    Arc::new(Mutex::new(chain))
}

/// Returns a chain at height 0 whose genesis has `parameters` and `timestamp_ms`.
pub fn create_chain_from_genesis(parameters: Parameters, timestamp_ms: u64) -> MockChain {
    let mut builder = LedgerBuilder::new();
    for index in 0..ACCOUNT_COUNT {
        let public_key = SigningKey::from_seed(&[index; 32]).get_public_key();
        builder.add_account(Account::new(public_key, Amount(INITIAL_BALANCE)));
    }
    let ledger = builder.build(&parameters).unwrap();
    let group_keys = list_group_keys(0, GROUP_COUNT.into());
    let genesis = GenesisHeader {
        version: GENESIS_VERSION,
        previous_chains: Vec::new(),
        parameters,
        timestamp_ms,
        genesis_dealer_count: 1,
        state: GenesisState::Version2(StateSummary {
            ledger: ledger.get_summary(),
            history: History::default().get_root(),
            group_keys: compute_list_root(&group_keys),
            membership_hash: Hash::ZERO,
            extension: None,
        }),
        group_keys,
    };
    MockChain {
        chain_id: genesis.compute_chain_id(),
        key_log: KeyLog::create_initial(&genesis.group_keys),
        genesis,
        ledger,
        states: Vec::new(),
        beacons: Vec::new(),
        rotations: Vec::new(),
        history_records: Vec::new(),
        pruned_height: Height(0),
        pending: HashMap::new(),
        has_overloaded_accounts: false,
        block_events: watch::Sender::new(()),
        clock_lag: Duration::ZERO,
        fixed_timestamp_ms: None,
        held_jump_ms: 0,
        version: PROTOCOL_VERSION,
        history: History::default(),
        blocks: Vec::new(),
        receipt_positions: HashMap::new(),
    }
}

/// Returns a chain that includes its pending transactions once in each round interval.
pub fn start_chain(round_interval_ms: u64) -> SharedChain {
    start_chain_with_delay(round_interval_ms, NETWORK_DELAY_MS)
}

/// Performs [`start_chain`] with `network_delay_ms`.
pub fn start_chain_with_delay(round_interval_ms: u64, network_delay_ms: u64) -> SharedChain {
    let chain = Arc::new(Mutex::new(create_chain_with_delay(round_interval_ms, network_delay_ms)));
    chain.lock().produce_block(&[]);
    let weak_chain = Arc::downgrade(&chain);
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(round_interval_ms));
            let Some(chain) = weak_chain.upgrade() else { return };
            let mut chain = chain.lock();
            let transactions: Vec<_> = chain.pending.drain().map(|(_, value)| value).collect();
            chain.produce_block(&transactions);
        }
    });
    chain
}

/// Creates draw 0 and sells it out in `purchase_count` purchases.
pub fn close_draw(chain: &SharedChain, purchase_count: u32) {
    let mut chain = chain.lock();
    let (chain_id, signers) = (chain.chain_id, [1, 2, 3].map(create_signer));
    let terms = DrawTerms {
        name: "draw".to_owned(),
        ticket_price: Amount(1),
        ticket_cap: 2 * purchase_count,
        close_time_ms: u64::MAX,
        prizes: vec![Prize::Coins(Amount(5)); 3],
    };
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 2 };
    let operations = std::iter::once(Operation::CreateDraw(Box::new(terms)))
        .chain(std::iter::repeat_n(purchase, purchase_count as usize));
    let transactions: Vec<_> = (operations.zip(signers.iter().cycle()))
        .map(|(operation, signer)| signer.sign_operation(&chain_id, Height(50), operation))
        .collect();
    chain.produce_block(&transactions);
}

impl MockChain {
    pub fn get_height(&self) -> Height {
        self.ledger.get_height()
    }

    pub fn get_state(&self) -> CertifiedState {
        *self.states.last().unwrap()
    }

    /// Returns the keys that are active after `height`.
    pub fn get_keys(&self, height: Height) -> Vec<GroupKey> {
        list_group_keys(self.count_retired_groups(height), GROUP_COUNT.into())
    }

    /// Groups retire in order of ID, so this is also the lowest ID that is active after `height`.
    fn count_retired_groups(&self, height: Height) -> u32 {
        self.rotations
            .iter()
            .filter(|rotation| rotation.0 <= height)
            .map(|rotation| rotation.1)
            .sum()
    }

    /// Returns the group of `height`, whose randomness is `randomness`.
    fn select_group(&self, height: Height, randomness: &Hash) -> GroupId {
        let first_index = self.count_retired_groups(height.get_previous().unwrap_or_default());
        GroupId(first_index + select_group_index(randomness, GROUP_COUNT.into()) as u32)
    }

    /// Returns `state` as `group_id` certifies it.
    pub fn sign_state(&self, state: CertifiedState, group_id: GroupId) -> CertifiedState {
        let statement = state.certificate.statement;
        let message = statement.compute_message(&self.chain_id);
        let signature = derive_group_key(group_id).sign(&message.0);
        CertifiedState { certificate: StateCertificate { statement, group_id, signature }, ..state }
    }

    /// Produces a block that replaces the oldest `group_count` groups.
    pub fn rotate_groups(&mut self, group_count: u32) {
        let (height, old_keys) = (self.get_height().get_next(), self.get_keys(self.get_height()));
        self.rotations.push((height, group_count));
        self.key_log.record_change(height, &old_keys, &self.get_keys(height));
        self.produce_block(&[]);
        self.key_log.append_update(self.get_state());
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        let CertifiedState { certificate, summary } = self.get_state();
        Checkpoint::from_state(&self.chain_id, &certificate.statement, &summary)
    }

    pub fn find_key_path(&self, start_height: Height, group_id: GroupId) -> Option<KeyPath> {
        self.key_log.find_path(&self.get_keys(self.get_height()), start_height, group_id)
    }

    /// Proves the entry of `height` under the root of `root_height`, or else of the newest state.
    pub fn prove_history(
        &self,
        height: Height,
        root_height: Option<Height>,
    ) -> Option<LeafProof<HistoryEntry>> {
        let load_record = |height: Height| self.history_records.get(height.to_index() - 1).cloned();
        prove_history_entry(height, root_height.unwrap_or(self.get_height()), load_record)
    }

    pub fn prove_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
    ) -> Option<FinishedDrawProof> {
        self.blocks.iter().find_map(|block| {
            let records = &block.results.finished_draws;
            let record = prove_list_element(
                records,
                records.iter().position(|record| record.draw_id == id)?,
            )?;
            Some(FinishedDrawProof {
                record,
                history: self.prove_history(block.results.height, root_height)?,
            })
        })
    }

    /// Returns the beacon of `height` as `group_id` signs it, or else the selected group.
    pub fn sign_beacon(&self, height: Height, group_id: Option<GroupId>) -> BeaconResponse {
        let previous: Option<&BlsSignature> =
            height.to_index().checked_sub(2).map(|index| &self.beacons[index].signature);
        let randomness = compute_randomness(&self.chain_id, previous);
        let selected_group = self.select_group(Height(height.0 - 1), &randomness);
        let group_id = group_id.unwrap_or(selected_group);
        let message = compute_beacon_message(&self.chain_id, height, previous);
        let signature = derive_group_key(group_id).sign(&message.0);
        BeaconResponse {
            height,
            signature,
            previous_signature: get_beacon_bytes(&self.chain_id, previous).to_vec(),
            randomness: compute_randomness(&self.chain_id, Some(&signature)),
            group_id,
            group_public_key: derive_group_key(group_id).get_public_key(),
        }
    }

    /// Publishes the beacon of the next height, unless it exists.
    pub fn produce_beacon(&mut self) {
        if self.beacons.len() == self.blocks.len() {
            self.beacons.push(self.sign_beacon(self.get_height().get_next(), None));
        }
    }

    pub fn produce_block(&mut self, transactions: &[Transaction]) {
        self.produce_beacon();
        let BeaconResponse { height, randomness, signature: beacon, .. } =
            *self.beacons.last().unwrap();
        let time_ms = get_unix_time_ms() - self.clock_lag.as_millis() as u64;
        let timestamp_ms = self.fixed_timestamp_ms.unwrap_or(time_ms);
        let parent_statement = self.states.last().map(|state| &state.certificate.statement);
        let context = BlockContext {
            version: ProtocolVersion::from_number(self.version),
            chain_id: self.chain_id,
            height,
            timestamp_ms,
            confirmed_time_ms: timestamp_ms - self.held_jump_ms,
            closing_time_ms: timestamp_ms - self.held_jump_ms,
            parent_closing_time_ms: parent_statement.map_or(0, |statement| statement.timestamp_ms),
            randomness,
            fee_recipient: AccountId(0),
            parameters: &self.genesis.parameters,
        };
        let block = self.ledger.execute_block(
            &context,
            context.identify_transactions(transactions),
            &mut EmptyRegistry,
        );
        for (index, receipt) in block.results.receipts.iter().enumerate() {
            self.receipt_positions.insert(receipt.transaction_id, (height, index));
        }
        let group_id = self.select_group(height, &randomness);
        let (group, active_group_count) = (list_group_keys(group_id.0, 1)[0], GROUP_COUNT.into());
        let record = BlockRecord {
            block_id: BlockId([0; 32]),
            timestamp_ms,
            beacon,
            group,
            active_group_count,
        };
        let entry = build_history_entry(record, &block, &self.key_log);
        self.history_records.push(self.history.append_entry(entry));
        self.blocks.push(block);
        let signer_keys = self.key_log.list_signer_keys(&self.get_keys(height), height);
        let (ledger, group_keys) = (self.ledger.get_summary(), compute_list_root(&signer_keys));
        let history = self.history.get_root();
        let roots = self.ledger.list_roots().into_iter().map(|entry| (entry.kind, entry.root));
        let roots =
            roots.chain([(RootKind::VERSIONS, ProtocolVersion::compute_root(self.version))]);
        let extension = (ProtocolVersion::from_number(self.version).has_summary_extension())
            .then(|| SummaryExtension::new(timestamp_ms - self.held_jump_ms, roots));
        let summary = StateSummary {
            extension,
            ledger,
            history,
            group_keys,
            ..self.genesis.state.get_summary().unwrap()
        };
        let state_root = summary.compute_root();
        let statement =
            StateStatement { height, block_id: BlockId([0; 32]), timestamp_ms, state_root };
        let signature =
            derive_group_key(group_id).sign(&statement.compute_message(&self.chain_id).0);
        let certificate = StateCertificate { statement, group_id, signature };
        self.states.push(CertifiedState { certificate, summary });
        self.block_events.send_replace(());
    }

    pub fn get_purchases(&self, draw: DrawId) -> Vec<Purchase> {
        let mut settled_draws = self.blocks.iter().flat_map(|block| &block.results.settled_draws);
        match settled_draws.find(|settled| settled.draw == draw) {
            Some(settled) => settled.purchases.clone(),
            None => self.ledger.get_purchases(draw).unwrap().to_vec(),
        }
    }

    pub fn prove_receipt(&self, id: &TransactionId) -> Option<ReceiptProof> {
        let &(height, index) = self.receipt_positions.get(id)?;
        let block = &self.blocks[height.to_index() - 1];
        let path = block.receipt_tree.prove_leaf(index)?;
        let receipt = LeafProof { leaf: block.results.receipts[index].clone(), path };
        Some(ReceiptProof { receipt, history: self.prove_history(height, None)? })
    }

    /// Proves the IDs retired at `expiry` that surround `id`, whether or not it is itself retired.
    pub fn prove_expiry(&self, id: &TransactionId, expiry: Height) -> Option<ExpiryProof> {
        let history = self.prove_history(expiry, None)?;
        let block = &self.blocks[expiry.to_index() - 1];
        let ids = &block.results.retired_ids;
        let prove_id = |index| block.retired_tree.prove_id(ids, index);
        let ids = Vec::from_iter(ids.iter_ids());
        Some(ExpiryProof {
            predecessor: ids.partition_point(|other| other < id).checked_sub(1).and_then(prove_id),
            successor: prove_id(ids.partition_point(|other| other <= id)),
            history,
        })
    }
}
