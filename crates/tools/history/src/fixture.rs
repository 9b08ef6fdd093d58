//! A chain without consensus, on which the ledger and the model execute the same blocks.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{BlsSignature, Ed25519PublicKey, Ed25519Signature, Hash, bls, hash_bytes};
use dervanta_ledger::{BlockContext, Ledger, LedgerBuilder};
use dervanta_types::*;

use crate::checker::pair_roots;
use crate::replay::{BlockInput, Model, ReplayedBlock};

pub const GENESIS_TIME_MS: u64 = 1_000_000;

pub struct TestChain {
    pub header: GenesisHeader,
    pub group_key: bls::SecretKey,
    pub ledger: Ledger,
    /// The times that the ledger has received for the last block.
    pub time: ChainTime,
    /// Protocol version of the next block.
    pub version: u32,
    /// Lane segments of the next blocks.
    pub segments: Vec<LaneSegment>,
    /// The batches of `segments`, whose entries are not executed.
    pub lane_batches: Vec<std::sync::Arc<LaneBatch>>,
    /// The attested time of the membership before the next block.
    pub attested_time_ms: u64,
    pub model: Model,
    /// Height `h` has index `h - 1`.
    pub receipt_roots: Vec<MerkleRoot>,
}

impl TestChain {
    pub fn new(account_count: u32, item_count: u32, balance: u64) -> Self {
        let parameters = Parameters { transaction_fee: Amount(2), ..Parameters::default() };
        Self::with_parameters(account_count, item_count, balance, parameters)
    }

    pub fn with_parameters(
        account_count: u32,
        item_count: u32,
        balance: u64,
        parameters: Parameters,
    ) -> Self {
        Self::with_genesis_time(account_count, item_count, balance, parameters, GENESIS_TIME_MS)
    }

    pub fn with_genesis_time(
        account_count: u32,
        item_count: u32,
        balance: u64,
        parameters: Parameters,
        timestamp_ms: u64,
    ) -> Self {
        let account = Account::new(Ed25519PublicKey([9; 32]), Amount(balance));
        let accounts = vec![account; account_count as usize];
        let create_item = |index| {
            let issuer = AccountId(index % account_count);
            Item::new(issuer, "Item".to_owned())
        };
        let items: Vec<_> = (0..item_count).map(create_item).collect();
        let mut builder = LedgerBuilder::new();
        accounts.iter().for_each(|account| builder.add_account(*account));
        items.iter().for_each(|item| builder.add_item(item.clone()));
        let ledger = builder.build(&parameters).unwrap();

        let group_key = bls::SecretKey::from_seed(&[1; 32]);
        let group_keys =
            vec![GroupKey { group_id: GroupId(0), public_key: group_key.get_public_key() }];
        let header = GenesisHeader {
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
        Self {
            time: ChainTime::new(header.timestamp_ms),
            model: Model::new(&header, accounts, items),
            header,
            group_key,
            ledger,
            version: PROTOCOL_VERSION,
            segments: Vec::new(),
            lane_batches: Vec::new(),
            attested_time_ms: 0,
            receipt_roots: Vec::new(),
        }
    }

    /// Executes a block on both implementations, and asserts that receipts and tables are equal.
    pub fn execute_block<'a>(
        &mut self,
        timestamp_ms: u64,
        bodies: &'a [TransactionBody],
    ) -> ReplayedBlock<'a> {
        let height = self.model.get_height().get_next();
        let (randomness, fee_recipient) = (hash_bytes(&[&height.0.to_be_bytes()]), AccountId(0));
        let version = ProtocolVersion::from_number(self.version);
        let parent_closing_time_ms = self.time.get_closing_time_ms();
        self.time = self.time.compute_next_time(
            &self.header.parameters,
            version,
            height,
            timestamp_ms,
            is_block_congested(&self.header.parameters, &self.segments, &self.lane_batches),
            self.attested_time_ms,
        );
        self.model.set_attested_time(self.attested_time_ms);
        let context = BlockContext {
            chain_id: self.header.compute_chain_id(),
            version,
            parameters: &self.header.parameters,
            height,
            timestamp_ms,
            confirmed_time_ms: self.time.get_confirmed_time_ms(),
            closing_time_ms: self.time.get_closing_time_ms(),
            parent_closing_time_ms,
            randomness,
            fee_recipient,
        };
        // A test selects the version of genesis by that of its first block.
        if height == Height(1) {
            self.model.version = self.version;
        }
        if version.assigns_item_versions(ProtocolVersion::from_number(self.model.version)) {
            self.ledger.assign_item_versions();
        }
        let transactions: Vec<_> = bodies.iter().cloned().map(add_signature).collect();
        let results = self
            .ledger
            .execute_block(
                &context,
                context.identify_transactions(&transactions),
                &mut EmptyRegistry,
            )
            .results;
        self.receipt_roots.push(results.build_receipt_tree().get_root());
        let expected_receipts = results.receipts;
        let block = self.model.apply_block(
            &BlockInput {
                version: self.version,
                timestamp_ms,
                randomness,
                fee_recipient,
                segments: self.segments.clone(),
                batch_headers: self.lane_batches.iter().map(|batch| batch.header).collect(),
            },
            bodies.iter().map(|body| (Height(height.0 - 1), body)),
            &mut EmptyRegistry,
        );

        assert_eq!(block.executions.len(), expected_receipts.len(), "height {height}");
        for ((body, receipt), expected) in block.executions.iter().zip(&expected_receipts) {
            assert_eq!(receipt, expected, "height {height}: {body:?}");
        }
        let summary = self.ledger.get_summary();
        for (name, expected, actual) in
            pair_roots(&self.model, height, &summary, &self.ledger.list_roots())
        {
            assert_eq!(actual, expected, "{name} at height {height}");
        }
        assert_eq!(self.model.find_unconserved_asset(), None, "height {height}");
        assert_eq!(self.model.state_bytes, summary.state_bytes, "height {height}");
        assert_eq!(
            self.model.get_confirmed_time_ms(height),
            Some(self.time.get_confirmed_time_ms())
        );
        assert_eq!(self.model.prices, summary.prices, "height {height}");
        assert_eq!(self.model.compute_total_coins(), self.ledger.compute_total_coins());
        block
    }
}

/// Execution does not check signatures.
pub fn add_signature(body: TransactionBody) -> Transaction {
    Transaction::new(body, Ed25519Signature([0; 64]))
}

pub fn create_transfer(salt: u64) -> TransactionBody {
    let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(10) };
    TransactionBody::new(AccountId(1), Height(50), salt, Amount(10_000), operation)
}

/// Returns a header of height 1 with an empty body.
pub fn create_first_header(genesis: &GenesisHeader, beacon: BlsSignature) -> Header {
    Header {
        version: dervanta_types::PROTOCOL_VERSION,
        lanes: Vec::new(),
        height: Height(1),
        parent_id: BlockId(genesis.compute_chain_id().0),
        timestamp_ms: genesis.timestamp_ms + genesis.parameters.round_interval_ms,
        proposer: ValidatorId(0),
        beacon,
        parent_certificate: None,
        parent_state_root: genesis.state.compute_root(),
        parent_state_signature: None,
        parent_receipt_root: dervanta_crypto::merkle::MerkleTree::from_leaves([]).get_root(),
        batches: Vec::new(),
    }
}
