//! A short executed chain with a certified state, from which the seeds are taken.

use std::sync::LazyLock;

use dervanta_client::Verifier;
use dervanta_crypto::{Hash, bls, ed25519};
use dervanta_ledger::{BlockContext, ExecutedBlock, Ledger, LedgerBuilder};
use dervanta_membership::KeyLog;
use dervanta_state::build_history_entry;
use dervanta_types::api::BeaconResponse;
use dervanta_types::*;

pub(super) const ACCOUNT_COUNT: u32 = 10;

pub(super) static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

pub(super) struct Fixture {
    pub verifier: Verifier,
    /// The body of block 1, the only block. It holds every kind of operation.
    pub transactions: Vec<Transaction>,
    pub block: ExecutedBlock,
    pub ledger: Ledger,
    pub state: CertifiedState,
    pub beacon: BeaconResponse,
    history: History,
}

impl Fixture {
    fn new() -> Self {
        let account_key = ed25519::SigningKey::from_seed(&[1; 32]);
        let account = Account::new(account_key.get_public_key(), Amount(10_000));
        let mut builder = LedgerBuilder::new();
        (0..ACCOUNT_COUNT).for_each(|_| builder.add_account(account));
        let mut ledger = builder.build(&Parameters::default()).expect("the accounts are valid");

        let group_secret = bls::SecretKey::from_seed(&[2; 32]);
        let group = GroupKey { group_id: GroupId(0), public_key: group_secret.get_public_key() };
        let summarize_state = |ledger: &Ledger, history: &History| StateSummary {
            ledger: ledger.get_summary(),
            history: history.get_root(),
            group_keys: compute_list_root(&[group]),
            membership_hash: Hash::ZERO,
            extension: None,
        };
        let mut history = History::default();
        let verifier = Verifier::new(GenesisHeader {
            version: GENESIS_VERSION,
            previous_chains: Vec::new(),
            parameters: Parameters::default(),
            timestamp_ms: 0,
            genesis_dealer_count: 1,
            group_keys: vec![group],
            state: GenesisState::Version2(summarize_state(&ledger, &history)),
        })
        .with_time(1);
        let (chain_id, height) = (verifier.get_chain_id(), Height(1));

        // Half of the IDs retire in block 1, and the others stay in the replay set.
        let sign_operation = |(salt, operation)| {
            let expiry = Height(1 + salt % 2);
            let body = TransactionBody::new(AccountId(0), expiry, salt, Amount(10_000), operation);
            let channel =
                (salt == 0).then_some(PreconditionKey::Channel(AccountId(0), ChannelId(0)));
            let keys = body.list_required_preconditions().into_iter().chain(channel);
            body.with_preconditions(keys.map(|key| Precondition::new(key, 0)))
                .sign(&chain_id, &account_key)
        };
        let transactions: Vec<_> =
            (0..).zip(list_operations(account)).map(sign_operation).collect();
        let block = execute_next_block(&mut ledger, chain_id, &transactions);
        let beacon_signature =
            group_secret.sign(&compute_beacon_message(&chain_id, height, None).0);
        let block_id = BlockId([3; 32]);
        let record = BlockRecord {
            block_id,
            timestamp_ms: 1,
            beacon: beacon_signature,
            group,
            active_group_count: 1,
        };
        history.append_entry(build_history_entry(
            record,
            &block,
            &KeyLog::create_initial(&[group]),
        ));

        let summary = summarize_state(&ledger, &history);
        let state_root = summary.compute_root();
        let statement = StateStatement { height, block_id, timestamp_ms: 1, state_root };
        let signature = group_secret.sign(&statement.compute_message(&chain_id).0);
        let certificate = StateCertificate { statement, group_id: group.group_id, signature };

        let beacon = BeaconResponse {
            height,
            signature: beacon_signature,
            previous_signature: chain_id.0.to_vec(),
            randomness: compute_randomness(&chain_id, Some(&beacon_signature)),
            group_id: group.group_id,
            group_public_key: group.public_key,
        };
        let state = CertifiedState { certificate, summary };
        Self { verifier, transactions, block, ledger, state, beacon, history }
    }

    /// Proves the receipt at `index` in block 1.
    pub fn prove_receipt(&self, index: usize) -> ReceiptProof {
        let path = self.block.receipt_tree.prove_leaf(index).expect("index has a receipt");
        let receipt = LeafProof { leaf: self.block.results.receipts[index].clone(), path };
        ReceiptProof { receipt, history: self.prove_history() }
    }

    /// Returns an ID between the first two that block 1 retired, with the proof that it expired.
    pub fn prove_expiry(&self) -> (TransactionId, ExpiryProof) {
        let retired_ids = &self.block.results.retired_ids;
        let prove_id = |index| self.block.retired_tree.prove_id(retired_ids, index);
        let mut id = retired_ids.iter_ids().next().expect("block 1 retires IDs");
        id.0[16..].fill(u8::MAX);
        let history = self.prove_history();
        (id, ExpiryProof { predecessor: prove_id(0), successor: prove_id(1), history })
    }

    fn prove_history(&self) -> LeafProof<HistoryEntry> {
        prove_history_entry(Height(1), Height(1), |height| self.history.get_record(height).cloned())
            .expect("block 1 is executed")
    }
}

pub(super) fn execute_next_block(
    ledger: &mut Ledger,
    chain_id: ChainId,
    transactions: &[Transaction],
) -> ExecutedBlock {
    let height = ledger.get_height().get_next();
    let context = BlockContext {
        version: ProtocolVersion::LATEST,
        chain_id,
        height,
        timestamp_ms: height.0,
        confirmed_time_ms: height.0,
        closing_time_ms: height.0,
        parent_closing_time_ms: height.0 - 1,
        randomness: Hash::ZERO,
        fee_recipient: AccountId(1),
        parameters: &Parameters::default(),
    };
    ledger.execute_block(&context, context.identify_transactions(transactions), &mut EmptyRegistry)
}

/// Leaves a listed item, a closed draw and an open draw.
fn list_operations(account: Account) -> Vec<Operation> {
    let (amount, recipient, item) = (Amount(5), AccountId(2), ItemId(0));
    let mint_item = || Operation::MintItem { name: "item".to_owned() };
    let create_draw = |ticket_cap, prizes| {
        let name = "draw".to_owned();
        let terms = DrawTerms { name, ticket_price: amount, ticket_cap, close_time_ms: 9, prizes };
        Operation::CreateDraw(Box::new(terms))
    };
    vec![
        Operation::CreateAccount { public_key: account.public_key, amount },
        Operation::Transfer { recipient, amount },
        mint_item(),
        mint_item(),
        mint_item(),
        Operation::TransferItem { item: ItemId(1), recipient },
        Operation::CancelListing { item: ItemId(2) },
        Operation::BuyItem { item, price: amount },
        Operation::ListItem { item, price: amount },
        create_draw(2, vec![Prize::Coins(amount), Prize::Item(ItemId(2))]),
        create_draw(9, vec![Prize::Coins(amount)]),
        Operation::BuyTickets { draw: DrawId(0), ticket_count: 2 },
        Operation::BuyTickets { draw: DrawId(1), ticket_count: 1 },
        Operation::CancelDraw { draw: DrawId(1) },
    ]
}
