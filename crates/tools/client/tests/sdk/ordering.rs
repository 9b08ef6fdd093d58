//! Listings, cancellations, swaps and recoveries that arrive in another order than they were signed.

use std::time::Duration;

use dervanta_client::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::mock::*;
use crate::send::TRANSFER;

const OWNER: AccountId = AccountId(1);
const ITEM: ItemId = ItemId(0);
const INITIAL_VERSION: RecordVersion = RecordVersion(0);
const APPLIED: Outcome = Outcome::Applied(Created::Nothing);
const CONFLICT: Outcome = Outcome::Failed(Failure::VersionConflict);
const NO_WAIT: SendOptions = SendOptions { timeout: Duration::ZERO, first_endpoint_index: None };

/// Returns a chain on which [`OWNER`] has minted [`ITEM`].
fn create_market() -> SharedChain {
    let chain = create_chain(60_000);
    execute_offline(&chain, 1, Operation::MintItem { name: String::new() });
    chain
}

fn execute_offline(chain: &SharedChain, sender: u8, operation: Operation) {
    let chain_id = chain.lock().chain_id;
    let expiry = chain.lock().get_height().get_next();
    let signer = create_signer(sender);
    let body = signer.sign_operation(&chain_id, expiry, operation).body;
    let body = chain.lock().ledger.add_current_versions(body);
    let outcome = execute_transaction(chain, &signer.sign_body(&chain_id, body));
    assert!(matches!(outcome, Outcome::Applied(_)), "{outcome:?}");
}

fn execute_transaction(chain: &SharedChain, transaction: &Transaction) -> Outcome {
    let mut chain = chain.lock();
    chain.produce_block(std::slice::from_ref(transaction));
    chain.prove_receipt(&transaction.body.compute_id(&chain.chain_id)).unwrap().receipt.leaf.outcome
}

fn read_item(chain: &SharedChain) -> Item {
    chain.lock().ledger.get_item(ITEM).unwrap()
}

/// Returns a listing at `price`, or else a cancellation.
fn build_change(version: RecordVersion, price: Option<u64>) -> TransactionBuilder {
    let operation = match price {
        Some(price) => Operation::ListItem { item: ITEM, price: Amount(price) },
        None => Operation::CancelListing { item: ITEM },
    };
    TransactionBuilder::new(OWNER, operation)
        .with_item_version(ITEM, version)
        .with_validity(Duration::from_hours(23))
}

async fn sign_change(client: &Client, version: RecordVersion, price: Option<u64>) -> Transaction {
    client.sign_builder(&create_signer(1), build_change(version, price)).await.unwrap()
}

/// The runtime has one thread, so the node answers no request of `call` before the caller yields.
fn start_call<F: Future>(call: F) -> impl Future<Output = F::Output> {
    let (mut call, mut context) =
        (Box::pin(call), std::task::Context::from_waker(std::task::Waker::noop()));
    assert!(call.as_mut().poll(&mut context).is_pending());
    call
}

/// The failure is a timeout, and not a wait without end.
#[tokio::test]
#[should_panic(expected = "known issue: a suspended call blocks a later one: Timeout")]
async fn known_issue_suspended_signature_for_an_item_blocks_later_ones() {
    let (chain, signer) = (create_old_chain(Duration::from_secs(3600)), create_signer(1));
    let config = create_config(&chain, &[Fault::Honest]).await;
    let client = Client::connect(ClientConfig { read_timeout: Duration::from_secs(10), ..config });
    let client = client.await.unwrap();
    let _listing = start_call(client.sign_builder(&signer, build_change(INITIAL_VERSION, Some(5))));
    let cancellation = client.sign_builder(&signer, build_change(INITIAL_VERSION, None));
    let result = tokio::time::timeout(Duration::from_secs(120), cancellation).await.unwrap();
    result.expect("known issue: a suspended call blocks a later one");
}

#[tokio::test]
async fn signs_nothing_without_the_version_that_the_caller_read() {
    let client = connect_client(&create_market(), &[Fault::Honest]).await;
    for (operation, key) in [
        (Operation::CancelListing { item: ITEM }, PreconditionKey::Item(ITEM)),
        (Operation::SetRecoveryKey { recovery_key: None }, PreconditionKey::Recovery(OWNER)),
    ] {
        let result = client.execute_operation(&create_signer(1), operation).await;
        assert_eq!(result, Err(ClientError::MissingPrecondition(key)));
    }
}

const GIFT: Operation = Operation::TransferItem { item: ITEM, recipient: AccountId(2) };

async fn transfer_item(chain: &SharedChain, client: &Client, sender: u8, recipient: u32) {
    let operation = Operation::TransferItem { item: ITEM, recipient: AccountId(recipient) };
    let transaction = client.sign_operation(&create_signer(sender), operation).await.unwrap();
    assert_eq!(execute_transaction(chain, &transaction), APPLIED);
}

#[tokio::test]
async fn default_transfer_and_burn_fail_after_the_item_returns() {
    for operation in [GIFT, Operation::BurnItem { item: ITEM }] {
        let chain = create_market();
        let client = connect_client(&chain, &[Fault::Honest]).await;
        for expected_outcome in [Outcome::Failed(Failure::PreconditionRequired), CONFLICT] {
            let delayed = client.sign_operation(&create_signer(1), operation.clone()).await;
            transfer_item(&chain, &client, 1, 2).await;
            transfer_item(&chain, &client, 2, 1).await;
            assert_eq!(execute_transaction(&chain, &delayed.unwrap()), expected_outcome);
        }
    }
}

#[tokio::test]
async fn default_transfer_follows_a_pending_listing_of_its_client() {
    let chain = create_market();
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let listing = sign_change(&client, INITIAL_VERSION, Some(5)).await;
    let gift = client.sign_operation(&create_signer(1), GIFT).await.unwrap();
    assert_eq!([listing, gift].map(|entry| execute_transaction(&chain, &entry)), [APPLIED; 2]);
}

#[tokio::test]
async fn slow_call_outranks_no_later_call_of_another_client() {
    for (slow_price, later_price) in [(Some(5), None), (Some(5), Some(900)), (None, Some(900))] {
        for block_count in [0, 1, 10] {
            let chain = create_market();
            let slow_client = connect_client(&chain, &[Fault::Honest]).await;
            let client = connect_client(&chain, &[Fault::Honest]).await;
            let slow_call = start_call(sign_change(&slow_client, INITIAL_VERSION, slow_price));
            (0..block_count).for_each(|_| chain.lock().produce_block(&[]));
            let later = sign_change(&client, INITIAL_VERSION, later_price).await;
            assert_eq!(execute_transaction(&chain, &later), APPLIED);
            assert_eq!(execute_transaction(&chain, &slow_call.await), CONFLICT);
            assert_eq!(read_item(&chain).price, later_price.map(Amount));
        }
    }
}

#[tokio::test]
async fn concurrent_calls_of_one_client_take_effect_in_the_order_of_their_starts() {
    for (later_price, is_reordered) in
        [(None, false), (None, true), (Some(9), false), (Some(9), true)]
    {
        let chain = create_market();
        let client = connect_client(&chain, &[Fault::Honest]).await;
        let first_call = start_call(sign_change(&client, INITIAL_VERSION, Some(5)));
        // The later call then has a quote at once.
        client.get_state().await.unwrap();
        let (later, first) =
            tokio::join!(sign_change(&client, INITIAL_VERSION, later_price), first_call);
        chain.lock().produce_block(&if is_reordered { [later, first] } else { [first, later] });
        assert_eq!(read_item(&chain).price, later_price.map(Amount));
    }
}

#[tokio::test]
async fn delayed_cancellation_keeps_a_listing_of_the_next_height() {
    let chain = create_market();
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let cancellation = sign_change(&client, INITIAL_VERSION, None).await;
    chain.lock().produce_block(&[]);
    assert_eq!(
        execute_transaction(&chain, &sign_change(&client, INITIAL_VERSION, Some(7)).await),
        APPLIED
    );
    let prediction = client.predict_failure(&cancellation.body).await.unwrap();
    assert_eq!(prediction.unwrap().failure, Failure::VersionConflict);
    assert_eq!(execute_transaction(&chain, &cancellation), CONFLICT);
}

#[tokio::test]
async fn resent_cancellation_keeps_a_concurrent_listing() {
    let chain = create_market();
    let cancellation =
        sign_change(&connect_client(&chain, &[Fault::Honest]).await, INITIAL_VERSION, None).await;
    assert_eq!(execute_transaction(&chain, &cancellation), APPLIED);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let listing = start_call(sign_change(&client, read_item(&chain).version, Some(5)));
    client.send_transaction(&cancellation, NO_WAIT).await;
    assert_eq!(execute_transaction(&chain, &listing.await), APPLIED);
}

#[tokio::test]
async fn slow_clock_and_lagging_node_do_not_reorder_listings() {
    let chain = create_market();
    chain.lock().fixed_timestamp_ms = Some(get_unix_time_ms() + 60_000);
    (0..10).for_each(|_| chain.lock().produce_block(&[]));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let lagging_client = connect_client(&chain, &[Fault::StaleReplay]).await;
    let delayed = sign_change(&client, INITIAL_VERSION, Some(5)).await;
    let later = sign_change(&lagging_client, INITIAL_VERSION, Some(900)).await;
    chain.lock().produce_block(&[later, delayed]);
    assert_eq!(read_item(&chain).price, Some(Amount(900)));
    let cancellation = sign_change(&lagging_client, INITIAL_VERSION, None).await;
    assert_eq!(execute_transaction(&chain, &cancellation), APPLIED);
}

#[tokio::test]
async fn prepared_listing_is_ordered_by_its_signature() {
    let chain = create_market();
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let prepared = client.prepare_transaction(build_change(INITIAL_VERSION, Some(900))).await;
    let delayed = sign_change(&client, INITIAL_VERSION, Some(5)).await;
    let later = create_signer(1).sign_body(&client.get_chain_id(), prepared.unwrap().body);
    assert_eq!(execute_transaction(&chain, &later), APPLIED);
    assert_eq!(execute_transaction(&chain, &delayed), CONFLICT);

    client.send_transaction(&later, NO_WAIT).await;
    assert_eq!(
        execute_transaction(&chain, &sign_change(&client, INITIAL_VERSION, None).await),
        APPLIED
    );
}

#[tokio::test]
async fn detects_a_proposal_that_accepts_a_listing_which_the_owner_has_not_signed() {
    let client = connect_client(&create_market(), &[Fault::Honest]).await;
    let listing =
        client.prepare_transaction(build_change(INITIAL_VERSION, Some(900))).await.unwrap();
    let version = listing.body.compute_id(&client.get_chain_id()).get_listing_version();
    let proposal = build_change(INITIAL_VERSION, Some(1)).with_item_version(ITEM, version);
    let body = client.prepare_transaction(proposal).await.unwrap().body;
    let expected = Err(ClientError::ForeignVersion { item: ITEM, version });
    assert_eq!(client.check_accepted_versions(&body, OWNER).await, expected);
    assert_eq!(client.check_accepted_versions(&body, AccountId(2)).await, Ok(()));
    client.record_listings(&listing.body);
    assert_eq!(client.check_accepted_versions(&body, OWNER).await, Ok(()));
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    Listing,
    Cancellation,
    Swap,
    Recovery,
}

struct SignedEntry {
    kind: Kind,
    /// `None` for an offline signer, which remembers nothing.
    client_index: Option<usize>,
    /// Index of the version that its signer read, among all that the record has had.
    read_index: usize,
    transaction: Transaction,
    is_delivered: bool,
}

/// Two clients and an offline signer of one account read versions of any age. Their transactions
/// arrive in any order, repeatedly or never, and the item can leave its owner and return.
struct Schedule {
    chain: SharedChain,
    clients: [Client; 2],
    rng: StdRng,
    entries: Vec<SignedEntry>,
    /// For the item and for the recovery: each version, with the index of the listing that set it.
    versions: [Vec<(RecordVersion, Option<usize>)>; 2],
    /// For each of them, the index below which no entry may apply.
    min_indices: [usize; 2],
}

impl Schedule {
    async fn sign_entry(&mut self) {
        let kinds = [Kind::Listing, Kind::Listing, Kind::Cancellation, Kind::Swap, Kind::Recovery];
        let kind = kinds[self.rng.random_range(0..kinds.len())];
        let versions = &self.versions[usize::from(kind == Kind::Recovery)];
        let read_index = if self.rng.random_bool(0.7) {
            versions.len() - 1
        } else {
            self.rng.random_range(0..versions.len())
        };
        let (version, recovery_wallet) =
            (versions[read_index].0, Wallet::from_seed([50; 32], None));
        let recovery_key = recovery_wallet.get_public_key();
        let builder = match kind {
            Kind::Listing => build_change(version, Some(self.entries.len() as u64)),
            Kind::Cancellation => build_change(version, None),
            Kind::Swap => TransactionBuilder::new(
                OWNER,
                Operation::TransferItem { item: ITEM, recipient: AccountId(2) },
            )
            .add_operation(OWNER, TRANSFER)
            .with_item_version(ITEM, version),
            Kind::Recovery => TransactionBuilder::new(
                OWNER,
                Operation::SetRecoveryKey { recovery_key: Some(recovery_key) },
            )
            .add_cosigning_key(recovery_key)
            .with_recovery_version(OWNER, version),
        };
        let builder = builder.with_validity(Duration::from_hours(23));
        let (chain_id, signer) = (self.clients[0].get_chain_id(), create_signer(1));
        let client_index = [Some(0), Some(0), Some(1), None][self.rng.random_range(0..4)];
        let mut transaction = match client_index {
            Some(index) => self.clients[index].sign_builder(&signer, builder).await.unwrap(),
            None => {
                let quote = self.clients[0].get_quote().await.unwrap();
                signer.sign_body(&chain_id, builder.build_transaction(&quote).unwrap().body)
            }
        };
        if kind == Kind::Recovery {
            recovery_wallet.cosign_transaction(&chain_id, &mut transaction).unwrap();
        }
        self.entries.push(SignedEntry {
            kind,
            client_index,
            read_index,
            transaction,
            is_delivered: false,
        });
    }

    /// Executes an entry, mostly a recent one. Returns its kind and outcome, unless it is a resend.
    fn deliver_entry(&mut self) -> Option<(Kind, Outcome)> {
        let max_age = if self.rng.random_bool(0.8) { 4 } else { 40 };
        let index = self.entries.len().checked_sub(self.rng.random_range(1..=max_age))?;
        let is_resend = std::mem::replace(&mut self.entries[index].is_delivered, true);
        let SignedEntry { kind, ref transaction, .. } = self.entries[index];
        let (record_index, outcome) =
            (usize::from(kind == Kind::Recovery), execute_transaction(&self.chain, transaction));
        if is_resend || outcome != APPLIED {
            assert!(
                is_resend || (outcome == CONFLICT && !self.follows_only_own_listings(index)),
                "{outcome:?}"
            );
            assert_eq!(
                self.read_version(record_index),
                self.versions[record_index].last().unwrap().0
            );
            return (!is_resend).then_some((kind, outcome));
        }
        assert!(index >= self.min_indices[record_index], "{kind:?} {index} undoes a later change");
        self.record_change(record_index, (kind == Kind::Listing).then_some(index));
        if kind == Kind::Swap {
            self.transfer_item(2, OWNER);
        }
        Some((kind, outcome))
    }

    /// Returns whether the record has the version that the entry at `index` read, or that of one of
    /// the last three listings which its client signed before it.
    fn follows_only_own_listings(&self, index: usize) -> bool {
        let SignedEntry { kind, client_index, read_index, .. } = self.entries[index];
        let versions = &self.versions[usize::from(kind == Kind::Recovery)];
        let is_own_listing = |&other: &usize| {
            let entry = &self.entries[other];
            entry.kind == Kind::Listing
                && client_index.is_some()
                && entry.client_index == client_index
        };
        let mut own_indices = (0..index).rev().filter(is_own_listing).take(3);
        read_index + 1 == versions.len()
            || own_indices.any(|own| Some(own) == versions.last().unwrap().1)
    }

    fn transfer_item(&mut self, sender: u8, recipient: AccountId) {
        execute_offline(&self.chain, sender, Operation::TransferItem { item: ITEM, recipient });
        self.record_change(0, None);
    }

    /// A listing revokes what was signed before it, and any other change all that is signed by now.
    fn record_change(&mut self, record_index: usize, listing_index: Option<usize>) {
        self.min_indices[record_index] = listing_index.unwrap_or(self.entries.len());
        let version = self.read_version(record_index);
        self.versions[record_index].push((version, listing_index));
    }

    fn read_version(&self, record_index: usize) -> RecordVersion {
        let history = self.chain.lock().ledger.get_key_history(OWNER).unwrap();
        [read_item(&self.chain).version, history.recovery_version][record_index]
    }
}

#[tokio::test]
async fn no_delayed_resent_or_offline_signed_transaction_undoes_a_later_one() {
    let mut results = Vec::new();
    for seed in 0..8 {
        let chain = create_market();
        let clients = [
            connect_client(&chain, &[Fault::Honest]).await,
            connect_client(&chain, &[Fault::Honest]).await,
        ];
        let mut schedule = Schedule {
            chain,
            clients,
            rng: StdRng::seed_from_u64(seed),
            entries: Vec::new(),
            versions: [(); 2].map(|()| vec![(INITIAL_VERSION, None)]),
            min_indices: [0; 2],
        };
        for _ in 0..500 {
            match schedule.rng.random_range(0..40) {
                0 => {
                    schedule.transfer_item(1, AccountId(2));
                    schedule.sign_entry().await;
                    schedule.transfer_item(2, OWNER);
                }
                1..18 => schedule.sign_entry().await,
                _ => results.extend(schedule.deliver_entry()),
            }
        }
    }
    for kind in [Kind::Listing, Kind::Cancellation, Kind::Swap, Kind::Recovery] {
        for outcome in [APPLIED, CONFLICT] {
            let count = results.iter().filter(|&&result| result == (kind, outcome)).count();
            assert!(count >= 30, "{count} cases of {kind:?} with {outcome:?}");
        }
    }
}

#[tokio::test]
async fn cancellation_of_a_restarted_process_removes_the_listing_of_its_predecessor() {
    let (chain, directory) = (create_market(), tempfile::tempdir().unwrap());
    let path = directory.path().join("wallet.json");
    Wallet::from_seed([1; 32], Some(OWNER)).save(&path).unwrap();
    let mut transactions = Vec::new();
    for price in [Some(5), None] {
        let client = connect_client(&chain, &[Fault::Honest]).await;
        let signer = Wallet::load(&path).unwrap().create_signer().unwrap();
        let builder = build_change(INITIAL_VERSION, price);
        transactions.push(client.sign_builder(&signer, builder).await.unwrap());
    }
    for transaction in &transactions {
        assert_eq!(execute_transaction(&chain, transaction), APPLIED);
    }
    assert_eq!(read_item(&chain).price, None);
}

#[tokio::test]
async fn signs_no_listing_that_an_earlier_signature_could_replace() {
    let chain = create_market();
    let (client, signer) = (connect_client(&chain, &[Fault::Honest]).await, create_signer(1));
    let chain_id = client.get_chain_id();
    let mut later =
        client.prepare_transaction(build_change(INITIAL_VERSION, Some(5000))).await.unwrap();
    let version = later.body.compute_id(&chain_id).get_listing_version();
    let mut earlier = client.prepare_transaction(build_change(version, Some(10))).await.unwrap();
    signer.sign_transaction(&chain_id, &mut earlier).unwrap();
    let expected = Err(SigningError::ReplaceableListing(ITEM, version));
    assert_eq!(signer.sign_transaction(&chain_id, &mut later), expected);
    assert_eq!(list_missing_signers(&later), [Cosigner::Account(OWNER)]);
}
