//! A small ledger, and constructors for its transactions.

use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature, Hash, hash_bytes};
use dervanta_ledger::{BlockContext, Charge, ExecutedBlock, Ledger, LedgerBuilder, Refusal};
use dervanta_types::*;

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
pub const ROUND_INTERVAL_MS: u64 = 1_000;
pub const FEE: u64 = 2;
pub const INITIAL_BALANCE: u64 = 1_000;
pub const LARGE_BALANCE: u64 = 1 << 50;
pub const ACCOUNT_COUNT: u32 = 20;
/// Item `i` belongs to account `i % ACCOUNT_COUNT`.
pub const ITEM_COUNT: u64 = 40;
pub const FEE_RECIPIENT: u32 = ACCOUNT_COUNT - 1;
pub const APPLIED: Outcome = Outcome::Applied(Created::Nothing);

/// Returns parameters with free state and no close tolerance, whose blocks never fill.
pub fn build_parameters() -> Parameters {
    Parameters {
        network_delay_ms: 0,
        max_block_bytes: u32::MAX,
        transaction_fee: Amount(FEE),
        state_byte_price: Amount(0),
        recent_draw_bytes: u32::MAX,
        ..Parameters::default()
    }
}

pub fn get_public_key() -> Ed25519PublicKey {
    derive_key(1)
}

pub fn derive_key(seed_byte: u8) -> Ed25519PublicKey {
    SigningKey::from_seed(&[seed_byte; 32]).get_public_key()
}

pub fn build_item(owner: u32) -> Item {
    Item::new(AccountId(owner), String::new())
}

/// Returns `item` with the version of a new one.
pub fn clear_version(item: Item) -> Item {
    Item { version: RecordVersion(0), ..item }
}

pub fn build_allocation() -> LedgerBuilder {
    let mut builder = LedgerBuilder::new();
    let account = Account::new(get_public_key(), Amount(INITIAL_BALANCE));
    (0..ACCOUNT_COUNT).for_each(|_| builder.add_account(account));
    (0..ITEM_COUNT).for_each(|index| builder.add_item(build_item(index as u32 % ACCOUNT_COUNT)));
    builder
}

pub fn derive_randomness(height: Height) -> Hash {
    hash_bytes(&[&height.0.to_le_bytes()])
}

pub fn encode_snapshot(ledger: &Ledger) -> Vec<u8> {
    let mut snapshot = Vec::new();
    ledger.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

/// The signature is invalid, since the ledger does not check it.
pub fn build_transaction(sender: u32, expiry: u64, salt: u64, operation: Operation) -> Transaction {
    let max_fee = Amount(u64::MAX);
    let body = TransactionBody::new(AccountId(sender), Height(expiry), salt, max_fee, operation);
    Transaction::new(body, Ed25519Signature([0; 64]))
}

/// Returns `transaction` with `max_fee`, or in format 1 for `None`.
pub fn set_max_fee(mut transaction: Transaction, max_fee: Option<u64>) -> Transaction {
    transaction.body.max_fee = max_fee.map(Amount);
    transaction
}

pub fn build_versions(item: u64, versions: &[u64]) -> Precondition {
    Precondition::Item {
        item: ItemId(item),
        versions: versions.iter().copied().map(RecordVersion).collect(),
    }
}

pub fn build_number(account: u32, channel: u32, number: u64) -> Precondition {
    Precondition::Channel { account: AccountId(account), channel: ChannelId(channel), number }
}

pub fn add_preconditions(
    transaction: Transaction,
    preconditions: impl IntoIterator<Item = Precondition>,
) -> Transaction {
    Transaction { body: transaction.body.with_preconditions(preconditions), ..transaction }
}

pub fn restore_snapshot(ledger: &Ledger) -> Ledger {
    Ledger::read_snapshot(
        encode_snapshot(ledger).as_slice(),
        &ledger.get_summary(),
        &ledger.list_roots(),
    )
    .unwrap()
}

pub fn build_transfer(recipient: u32, amount: u64) -> Operation {
    Operation::Transfer { recipient: AccountId(recipient), amount: Amount(amount) }
}

pub fn build_listing(item: u64, price: u64) -> Operation {
    Operation::ListItem { item: ItemId(item), price: Amount(price) }
}

/// The draw closes at `close_height` unless it sells out earlier.
pub fn build_draw(price: u64, ticket_cap: u32, close_height: u64, prizes: &[Prize]) -> Operation {
    Operation::CreateDraw(Box::new(DrawTerms {
        name: "draw".to_owned(),
        ticket_price: Amount(price),
        ticket_cap,
        close_time_ms: close_height * ROUND_INTERVAL_MS,
        prizes: prizes.to_vec(),
    }))
}

pub fn build_ticket_purchase(draw: u64, ticket_count: u32) -> Operation {
    Operation::BuyTickets { draw: DrawId(draw), ticket_count }
}

pub fn build_item_transfer(item: u64, recipient: u32) -> Operation {
    Operation::TransferItem { item: ItemId(item), recipient: AccountId(recipient) }
}

/// Builds a transaction with a group. Signers are added in order of first use.
pub struct GroupBuilder {
    body: TransactionBody,
    group: AtomicGroup,
}

impl GroupBuilder {
    pub fn new(sender: u32, operation: Operation) -> Self {
        let group = AtomicGroup { cosigners: Vec::new(), payer_index: 0, operations: Vec::new() };
        Self { body: build_transaction(sender, 50, 0, operation).body, group }
    }

    pub fn add_operation(self, signer: u32, operation: Operation) -> Self {
        self.add_entry(Cosigner::Account(AccountId(signer)), operation, 0)
    }

    pub fn add_entry(
        mut self,
        signer: Cosigner,
        operation: Operation,
        reference_mask: u32,
    ) -> Self {
        let signer_index = self.add_signer(signer);
        self.group.operations.push(GroupOperation { signer_index, operation, reference_mask });
        self
    }

    pub fn add_key(mut self, key: Ed25519PublicKey) -> Self {
        self.add_signer(Cosigner::Key(key));
        self
    }

    pub fn set_payer(mut self, payer: u32) -> Self {
        self.group.payer_index = self.add_signer(Cosigner::Account(AccountId(payer)));
        self
    }

    pub fn build(self) -> Transaction {
        Transaction::new(self.body.with_group(self.group), Ed25519Signature([0; 64]))
    }

    fn add_signer(&mut self, signer: Cosigner) -> u8 {
        let cosigners = &mut self.group.cosigners;
        if signer != Cosigner::Account(self.body.sender) && !cosigners.contains(&signer) {
            cosigners.push(signer);
        }
        cosigners.iter().position(|&other| other == signer).map_or(0, |index| index as u8 + 1)
    }
}

#[derive(Clone)]
pub struct Fixture {
    pub ledger: Ledger,
    pub parameters: Parameters,
    /// Protocol version of the next block.
    pub version: u32,
    /// Timestamp of the last block.
    pub timestamp_ms: u64,
    /// Closing time of the last block.
    pub closing_time_ms: u64,
}

impl Default for Fixture {
    fn default() -> Self {
        Self::new()
    }
}

impl Fixture {
    pub fn new() -> Self {
        Self::from_builder(build_allocation(), build_parameters())
    }

    pub fn from_builder(builder: LedgerBuilder, parameters: Parameters) -> Self {
        let ledger = builder.build(&parameters).unwrap();
        Self { ledger, parameters, version: PROTOCOL_VERSION, timestamp_ms: 0, closing_time_ms: 0 }
    }

    /// Returns a fixture whose accounts can pay any price.
    pub fn create_funded(parameters: Parameters) -> Self {
        let mut builder = LedgerBuilder::new();
        let account = Account::new(get_public_key(), Amount(LARGE_BALANCE));
        (0..ACCOUNT_COUNT).for_each(|_| builder.add_account(account));
        (0..ITEM_COUNT)
            .for_each(|index| builder.add_item(build_item(index as u32 % ACCOUNT_COUNT)));
        Self::from_builder(builder, parameters)
    }

    /// Returns the rules of the next block.
    pub fn get_rules(&self) -> ProtocolVersion {
        ProtocolVersion::from_number(self.version)
    }

    pub fn execute_block(&mut self, transactions: &[Transaction]) -> ExecutedBlock {
        self.execute_block_at(self.timestamp_ms + ROUND_INTERVAL_MS, transactions)
    }

    pub fn execute_block_at(
        &mut self,
        timestamp_ms: u64,
        transactions: &[Transaction],
    ) -> ExecutedBlock {
        self.execute_deferred_block(timestamp_ms, timestamp_ms, transactions)
    }

    /// Executes a block whose `closing_time_ms`, which is also its confirmed time, may be below its `timestamp_ms`.
    pub fn execute_deferred_block(
        &mut self,
        timestamp_ms: u64,
        closing_time_ms: u64,
        transactions: &[Transaction],
    ) -> ExecutedBlock {
        self.timestamp_ms = timestamp_ms;
        let height = self.ledger.get_height().get_next();
        let context = BlockContext {
            chain_id: CHAIN_ID,
            version: self.get_rules(),
            height,
            timestamp_ms,
            confirmed_time_ms: closing_time_ms,
            closing_time_ms,
            parent_closing_time_ms: std::mem::replace(&mut self.closing_time_ms, closing_time_ms),
            randomness: derive_randomness(height),
            fee_recipient: AccountId(FEE_RECIPIENT),
            parameters: &self.parameters,
        };
        self.ledger.execute_block(
            &context,
            context.identify_transactions(transactions),
            &mut EmptyRegistry,
        )
    }

    /// Executes [`Self::build_block`], and returns its outcomes.
    pub fn execute_operations(&mut self, operations: &[(u32, Operation)]) -> Vec<Outcome> {
        self.execute_transactions(&self.build_block(operations))
    }

    /// Returns a next block of senders' operations. Each states the versions that earlier ones leave.
    pub fn build_block(&self, operations: &[(u32, Operation)]) -> Vec<Transaction> {
        let (expiry, mut block) = (self.ledger.get_height().0 + 1, Vec::new());
        for ((sender, operation), salt) in operations.iter().cloned().zip(0..) {
            let mut transaction = build_transaction(sender, expiry, salt, operation);
            if !transaction.body.list_versioned_records().is_empty() {
                let mut fixture = self.clone();
                fixture.execute_block(&block);
                transaction = fixture.add_current_versions(transaction);
            }
            block.push(transaction);
        }
        block
    }

    /// Adds the preconditions that the next block requires, with their current values.
    pub fn add_current_versions(&self, mut transaction: Transaction) -> Transaction {
        if self.get_rules().has_record_versions() {
            transaction.body = self.ledger.add_current_versions(transaction.body);
        }
        transaction
    }

    pub fn check_transaction(
        &self,
        transaction: &Transaction,
        now_ms: u64,
    ) -> Result<Charge, Refusal> {
        let id = transaction.body.compute_id(&CHAIN_ID);
        self.ledger.check_submission(self.get_rules(), &self.parameters, &id, transaction, now_ms)
    }

    /// Executes one block, and returns the outcomes of the transactions that are not no-ops.
    pub fn execute_transactions(&mut self, transactions: &[Transaction]) -> Vec<Outcome> {
        let receipts = self.execute_block(transactions).results.receipts;
        receipts.iter().map(|receipt| receipt.outcome).collect()
    }

    /// Executes a block with only `group`, and returns its receipt.
    pub fn execute_group(&mut self, mut group: GroupBuilder) -> Receipt {
        group.body.salt = self.ledger.get_height().0;
        self.execute_block(&[self.add_current_versions(group.build())]).results.receipts.remove(0)
    }

    pub fn get_balance(&self, account: u32) -> u64 {
        self.ledger.get_account(AccountId(account)).unwrap().balance.0
    }

    pub fn get_item(&self, item: u64) -> Item {
        self.ledger.get_item(ItemId(item)).unwrap()
    }

    pub fn get_status(&self, draw: u64) -> DrawStatus {
        self.ledger.get_draw(DrawId(draw)).unwrap().status
    }
}
