//! The net effect of a transaction on each of its signers, as the ledger's own operations compute it.
//!
//! The steps apply together or not at all, so they run in a state in which each succeeds. Unlike a
//! simulation of the current state, the result holds whenever the transaction applies.

mod assumed_market;
mod assumed_state;
mod dependencies;

use std::collections::{BTreeMap, BTreeSet};

use dervanta_crypto::Ed25519PublicKey;
use dervanta_ledger::{BalanceChange, BlockTimes, PartialLedger, Records, TraceEvent};
use dervanta_types::*;

use self::assumed_state::AssumedState;
use self::dependencies::Dependencies;
use crate::iter_steps;

/// A record in an [`AccountChange`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum EffectRecord {
    /// The ID of a record that exists before the transaction.
    Existing(u64),
    /// The records that one step creates. Their IDs depend on the block.
    Created {
        /// Index of the step.
        step_index: usize,
        /// Number of the records.
        count: u32,
    },
}

/// A listing with an asset, an expiry or a commission.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ListingEffect {
    /// The item.
    pub item: EffectRecord,
    /// Asset of the price.
    pub asset: EffectRecord,
    /// What a buyer pays.
    pub price: Amount,
    /// Millionths of the price that the seller pays as a commission.
    pub commission_ppm: u32,
    /// Time from which nobody can buy.
    pub expiry_time_ms: Option<u64>,
}

/// What all steps together change for one account, without the fee.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AccountChange {
    /// Change of the balance, after royalties.
    pub coins: i128,
    /// Each other asset whose balance changes, with that change, ascending.
    pub assets: Vec<(EffectRecord, i128)>,
    /// The items that it owns only before, and those that it mints and does not keep.
    pub given_items: Vec<EffectRecord>,
    /// The items that it owns only afterwards.
    pub received_items: Vec<EffectRecord>,
    /// The final price of each named item that it keeps, and of each listed item that it receives.
    pub listings: Vec<(EffectRecord, Option<Amount>)>,
    /// The final terms of such items, if they have more than a price. Those are not in `listings`.
    pub market_listings: Vec<ListingEffect>,
    /// The table and the count of each purchase of plays whose prizes it receives.
    pub plays: Vec<(EffectRecord, u32)>,
    /// The terms of each grant that it creates. Its key can spend all of those budgets.
    pub grants: Vec<GrantTerms>,
    /// The draw and the ticket count of each of its purchases.
    pub tickets: Vec<(EffectRecord, u32)>,
    /// Its final key, if a step sets one.
    pub public_key: Option<Ed25519PublicKey>,
    /// Its final recovery key, if a step sets or removes one.
    pub recovery_key: Option<Option<Ed25519PublicKey>>,
}

/// The effect of a transaction on an account that signs it, or for which a key requests a step.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AccountEffect {
    /// The account.
    pub account: EffectRecord,
    /// The signers that act as this account.
    pub signers: Vec<Cosigner>,
    /// The change, or the reason that it is unknown.
    pub change: Result<AccountChange, String>,
    /// What `change` may omit. Only those of validators can cost the account coins.
    pub omissions: Vec<String>,
    /// Whether `change` is known, and the state at execution cannot add to it.
    pub is_exact: bool,
}

/// A step that the ledger has applied.
struct AppliedStep {
    signer: Cosigner,
    account: AccountId,
    /// Its references are resolved.
    operation: Operation,
    created: Created,
    /// The previous owner of the item that it buys.
    seller: Option<AccountId>,
}

/// The states before and after a transaction, and its steps.
struct Execution {
    before: AssumedState,
    after: PartialLedger,
    steps: Vec<AppliedStep>,
    balances: BTreeMap<AccountId, BTreeMap<AssetId, i128>>,
}

/// Returns the effect of the well-formed `body` on each of its parties, ascending by account.
///
/// `records` are those of [`Client::get_named_records`](crate::Client::get_named_records). Offline,
/// pass none: an effect that depends on one is then unknown, or has an omission.
pub fn compute_effects(body: &TransactionBody, records: &Records) -> Vec<AccountEffect> {
    let (execution, failure) = Execution::run_body(body, records);
    let dependencies = Dependencies::new(body, records, &execution);
    let mut signers_by_account = BTreeMap::<_, Vec<_>>::new();
    let signers = body.iter_signers().filter_map(|signer| Some((signer, signer.get_account()?)));
    for (signer, account) in
        signers.chain(execution.steps.iter().map(|step| (step.signer, step.account)))
    {
        let signers = signers_by_account.entry(account).or_default();
        signers.extend((!signers.contains(&signer)).then_some(signer));
    }
    Vec::from_iter(signers_by_account.into_iter().map(|(account, signers)| {
        let cause = (failure.map(|failure| describe_failure(failure, body, records)))
            .or_else(|| Some(format!("depends on {}", dependencies.unknown_causes.get(&account)?)));
        AccountEffect {
            account: execution.describe_record(RecordId::Account(account)),
            signers,
            is_exact: cause.is_none() && !dependencies.inexact_accounts.contains(&account),
            change: cause.map_or_else(|| Ok(execution.compute_change(account)), Err),
            omissions: dependencies.omissions.get(&account).cloned().unwrap_or_default(),
        }
    }))
}

/// A market operation signs values that only its records explain, such as the proceeds of a sale.
fn describe_failure(failure: Failure, body: &TransactionBody, records: &Records) -> String {
    if body.uses_market() && *records == Records::default() {
        return format!("depends on the market's records, without which it would fail: {failure}");
    }
    format!("would fail: {failure}")
}

impl Execution {
    fn run_body(body: &TransactionBody, records: &Records) -> (Self, Option<Failure>) {
        let before = AssumedState::new(body, records);
        let mut after = PartialLedger::new(&before.totals, &before.records);
        let parameters = Parameters {
            bond: Amount(0),
            state_byte_price: Amount(0),
            max_block_bytes: u32::MAX,
            ..Parameters::default()
        };
        // A grant decides only whether the transaction applies.
        let mut unscoped_body = body.clone();
        unscoped_body
            .extensions
            .retain(|extension| !matches!(extension, TransactionExtension::ScopedKey(_)));
        let simulation = after.simulate_body(
            ProtocolVersion::LATEST,
            &parameters,
            BlockTimes::default(),
            &unscoped_body,
        );
        let (mut steps, mut balances, mut seller) =
            (Vec::new(), BTreeMap::<_, BTreeMap<_, _>>::new(), None);
        let mut add_change = |asset, BalanceChange { account, amount, .. }| {
            *balances.entry(account).or_default().entry(asset).or_default() += amount;
        };
        let mut signers = iter_steps(body).filter_map(|step| body.get_signer(step.signer_index));
        for event in simulation.events {
            match event {
                TraceEvent::Balance(change) => add_change(AssetId::COIN, change),
                TraceEvent::Holding(asset, change) => add_change(asset, change),
                TraceEvent::Sale(sale) => seller = Some(sale.seller),
                TraceEvent::Operation { signer: account, operation, created } => {
                    let signer = signers.next().expect("each operation has a signer");
                    steps.push(AppliedStep {
                        signer,
                        account,
                        operation,
                        created,
                        seller: seller.take(),
                    });
                }
                TraceEvent::Play { .. }
                | TraceEvent::Ownership(_)
                | TraceEvent::Receipt
                | TraceEvent::TransactionsStart => {}
            }
        }
        (Self { before, after, steps, balances }, simulation.failure)
    }

    fn compute_change(&self, account: AccountId) -> AccountChange {
        let mut balances = self.balances.get(&account).cloned().unwrap_or_default();
        let coins = balances.remove(&AssetId::COIN).unwrap_or(0);
        let assets = (balances.into_iter().filter(|&(_, amount)| amount != 0))
            .map(|(asset, amount)| (self.describe_record(RecordId::Asset(asset)), amount))
            .collect();
        let mut change = AccountChange { coins, assets, ..AccountChange::default() };
        for id in self.list_items() {
            let (record, owner) =
                (self.describe_record(RecordId::Item(id)), Owner::Account(account));
            let was_owned =
                self.before.records.items.get(&id).is_some_and(|item| item.owner == owner);
            let is_issued = self
                .find_creation(RecordId::Item(id))
                .is_some_and(|(_, step)| step.account == account);
            match self.after.get_item(id).filter(|item| item.owner == owner) {
                Some(Item { price, listing, .. }) => {
                    change.received_items.extend((!was_owned).then_some(record));
                    match listing {
                        Some(listing) => change.market_listings.push(ListingEffect {
                            item: record,
                            asset: self.describe_record(RecordId::Asset(listing.asset)),
                            price: listing.price,
                            commission_ppm: listing
                                .commission
                                .map_or(0, |commission| commission.share_ppm),
                            expiry_time_ms: listing.expiry_time_ms,
                        }),
                        None => change
                            .listings
                            .extend((was_owned || price.is_some()).then_some((record, price))),
                    }
                }
                None => change.given_items.extend((was_owned || is_issued).then_some(record)),
            }
        }
        let after = self.after.get_account(account).expect("a signer exists");
        for step in self.steps.iter().filter(|step| step.account == account) {
            if let Some((draw, ticket_count)) = step.operation.get_purchase() {
                change.tickets.push((self.describe_record(RecordId::Draw(draw)), ticket_count));
            } else if let Operation::SetRecoveryKey { .. } = step.operation {
                change.recovery_key = after.key_change.map(|keys| keys.recovery_key);
            }
        }
        for step in &self.steps {
            match step.operation.get_market_operation() {
                Some(MarketOperation::Play(play)) if play.recipient == account => {
                    change
                        .plays
                        .push((self.describe_record(RecordId::Table(play.table)), play.count));
                }
                Some(MarketOperation::CreateGrant { terms, .. }) if step.account == account => {
                    change.grants.push(terms.clone())
                }
                _ => {}
            }
        }
        let before = self.before.records.accounts.get(&account);
        change.public_key = before
            .and_then(|before| (before.public_key != after.public_key).then_some(after.public_key));
        change
    }

    /// Returns the items that the transaction can change. One ID represents all that a step mints.
    fn list_items(&self) -> BTreeSet<ItemId> {
        let Records { items, draws, .. } = &self.before.records;
        let mut ids = BTreeSet::from_iter(items.keys().copied());
        for prize in draws.values().flat_map(|draw| &draw.terms.prizes) {
            if let Prize::Item(id) = *prize {
                ids.insert(id);
            }
        }
        for step in &self.steps {
            if let Some(RecordId::Item(id)) = step.created.get_record_id() {
                ids.insert(id);
            }
        }
        ids
    }

    /// Returns the step that creates the record `id`, with its index.
    fn find_creation(&self, id: RecordId) -> Option<(usize, &AppliedStep)> {
        self.steps.iter().enumerate().find(|(_, step)| step.created.get_record_id() == Some(id))
    }

    fn describe_record(&self, id: RecordId) -> EffectRecord {
        let Some((step_index, step)) = self.find_creation(id) else {
            return EffectRecord::Existing(id.get_index());
        };
        let count =
            if let Operation::MintEditions { count, .. } = step.operation { count } else { 1 };
        EffectRecord::Created { step_index, count }
    }
}
