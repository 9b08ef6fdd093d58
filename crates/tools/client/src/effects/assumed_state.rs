//! A state in which a transaction applies, if it can apply in any.
//!
//! It has the permanent fields of the known records, such as royalties and ticket prices. Balances,
//! owners, listings and versions are whatever the transaction requires of them.

use std::collections::BTreeSet;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_ledger::{Records, Totals};
use dervanta_types::*;

use super::assumed_market::{AssumedMarket, assume_holdings, iter_market_ids};
use crate::builder::iter_counterparties;
use crate::iter_steps;

pub(super) struct AssumedState {
    pub totals: Totals,
    pub records: Records,
    /// The owner, issuer or creator of a record that is not known. It is none of the signers.
    pub unknown_account: AccountId,
}

impl AssumedState {
    pub fn new(body: &TransactionBody, known: &Records) -> Self {
        let prizes = known.draws.values().flat_map(|draw| &draw.terms.prizes);
        let parties = (known.items.values().filter_map(|item| item.owner.get_account()))
            .chain(known.collections.values().map(|collection| collection.issuer))
            .chain(known.draws.values().map(|draw| draw.creator));
        let ids = (body.list_named_ids().into_iter())
            .chain(parties.map(RecordId::Account))
            .chain(iter_counterparties(body))
            .chain(iter_market_ids(known))
            .chain(known.collections.keys().copied().map(RecordId::Collection))
            .chain(prizes.filter_map(|prize| match *prize {
                Prize::Item(item) => Some(RecordId::Item(item)),
                Prize::Coins(_) | Prize::Asset { .. } => None,
            }));
        let (mut totals, mut records) = (Totals::default(), Records::default());
        for id in ids {
            match id {
                RecordId::Account(id) => {
                    totals.account_count = totals.account_count.max(id.0.saturating_add(2));
                    records.accounts.insert(id, create_account(body));
                }
                RecordId::Asset(id) => {
                    totals.market.asset_count = totals.market.asset_count.max(id.0.into())
                }
                RecordId::Table(id) => {
                    totals.market.table_count = totals.market.table_count.max(id.0 + 1)
                }
                RecordId::Offer(id) => {
                    totals.market.offer_count = totals.market.offer_count.max(id.0 + 1)
                }
                RecordId::Item(id) => totals.item_count = totals.item_count.max(id.0 + 1),
                RecordId::Draw(id) => totals.draw_count = totals.draw_count.max(id.0 + 1),
                RecordId::Collection(id) => {
                    totals.collection_count = totals.collection_count.max(id.0 + 1)
                }
            }
        }
        // The ledger requires that the supply fits an amount.
        let requesters = BTreeSet::from_iter(body.list_requesters().into_iter().flatten());
        for id in &requesters {
            records
                .accounts
                .entry(*id)
                .and_modify(|account| account.balance = Amount(u64::MAX / requesters.len() as u64));
        }
        for (&id, collection) in &known.collections {
            records.collections.insert(id, Collection { minted_count: 0, ..collection.clone() });
        }
        let mut state =
            Self { totals, records, unknown_account: AccountId(totals.account_count - 1) };
        for (step, signer) in iter_steps(body).zip(body.list_requesters()) {
            state.assume_records(body, known, &step, signer.unwrap_or(state.unknown_account));
        }
        assume_holdings(body, &mut state.records);
        // An offer requires only that its item exists.
        for id in body.list_named_ids() {
            if let RecordId::Item(id) = id {
                let item = Item::new(state.unknown_account, String::new());
                state.records.items.entry(id).or_insert(item);
            }
        }
        for precondition in body.get_preconditions() {
            state.assume_precondition(precondition);
        }
        state
    }

    /// Adds the records of `step` that no earlier step names.
    fn assume_records(
        &mut self,
        body: &TransactionBody,
        known: &Records,
        step: &GroupOperation,
        signer: AccountId,
    ) {
        let (records, unknown_account) = (&mut self.records, self.unknown_account);
        let (totals, market) = (&mut self.totals.market, &mut records.market);
        AssumedMarket { body, known: &known.market, unknown_account, totals, records: market }
            .assume_records(step, signer);
        for id in step.list_literal_ids() {
            match id {
                RecordId::Account(_)
                | RecordId::Asset(_)
                | RecordId::Table(_)
                | RecordId::Offer(_) => {}
                RecordId::Item(_) if is_offer_creation(&step.operation) => {}
                RecordId::Item(id) => {
                    let item =
                        known.items.get(&id).filter(|item| item.owner != Owner::Burned).cloned();
                    let item = item.unwrap_or_else(|| Item::new(unknown_account, String::new()));
                    let seller = item.owner.get_account().unwrap_or(unknown_account);
                    let (owner, price, listing) = if let Operation::BuyItem { price, .. } =
                        step.operation
                    {
                        (seller, Some(price), None)
                    } else if let Some(&MarketOperation::BuyItem { asset, price, .. }) =
                        step.operation.get_market_operation()
                    {
                        (seller, None, Some(Listing { asset, ..Listing::from_coins(price) }.into()))
                    } else {
                        (signer, item.price, None)
                    };
                    records.items.entry(id).or_insert(Item {
                        owner: Owner::Account(owner),
                        price,
                        listing,
                        version: RecordVersion(0),
                        ..item
                    });
                }
                RecordId::Draw(id) => {
                    let creator = step.operation.get_purchase().map_or(signer, |_| unknown_account);
                    let draw = known.draws.get(&id).map_or_else(
                        || create_open_draw(creator, infer_terms(body, id), infer_rules(body, id)),
                        |draw| {
                            create_open_draw(draw.creator, draw.terms.clone(), draw.rules.clone())
                        },
                    );
                    records.draws.entry(id).or_insert(draw);
                }
                RecordId::Collection(id) => {
                    records.collections.entry(id).or_insert_with(|| create_collection(signer));
                }
            }
        }
    }

    fn assume_precondition(&mut self, precondition: &Precondition) {
        let Records { items, channels, key_histories, .. } = &mut self.records;
        match *precondition {
            Precondition::Channel { account, channel, number } => {
                channels
                    .entry(account)
                    .or_default()
                    .channels
                    .push(Channel { channel, next_number: number });
            }
            Precondition::Item { item, ref versions } => {
                items.entry(item).and_modify(|item| item.version = versions[0]);
            }
            Precondition::Recovery { account, version } => {
                key_histories.entry(account).or_default().recovery_version = version;
            }
        }
    }
}

/// Returns the ticket price that a purchase of `body` implies for the draw `id`.
pub(super) fn infer_ticket_price(body: &TransactionBody, id: DrawId) -> Option<AssetAmount> {
    iter_steps(body).filter(|step| step.reference_mask == 0).find_map(|step| {
        let ((draw, ticket_count), total) =
            step.operation.get_purchase().zip(step.operation.get_ticket_total())?;
        (draw == id).then(|| AssetAmount {
            amount: Amount(total.amount.0 / u64::from(ticket_count)),
            ..total
        })
    })
}

/// Such an operation names an item, but says nothing about its owner or its listing.
pub(super) fn is_offer_creation(operation: &Operation) -> bool {
    matches!(operation.get_market_operation(), Some(MarketOperation::CreateOffer(_)))
}

fn infer_rules(body: &TransactionBody, id: DrawId) -> Vec<DrawRule> {
    let asset = infer_ticket_price(body, id).map(|price| price.asset);
    Vec::from_iter(asset.filter(|&asset| asset != AssetId::COIN).map(DrawRule::Asset))
}

fn infer_terms(body: &TransactionBody, id: DrawId) -> DrawTerms {
    let ticket_price = infer_ticket_price(body, id).map_or(Amount(0), |price| price.amount);
    DrawTerms {
        name: String::new(),
        ticket_price,
        ticket_cap: u32::MAX,
        close_time_ms: 0,
        prizes: Vec::new(),
    }
}

/// Returns an account whose recovery key cosigns `body`.
fn create_account(body: &TransactionBody) -> Account {
    let recovery_key = body.iter_signers().find_map(|signer| match signer {
        Cosigner::Key(key) => Some(key),
        Cosigner::Account(_) => None,
    });
    let key_change = Some(AccountKeyChange { height: Height(0), recovery_key });
    Account { public_key: Ed25519PublicKey([0; 32]), balance: Amount(0), key_change }
}

fn create_open_draw(creator: AccountId, terms: DrawTerms, rules: Vec<DrawRule>) -> Draw {
    Draw::new(creator, DrawTerms { close_time_ms: u64::MAX, ..terms }, rules)
}

fn create_collection(issuer: AccountId) -> Collection {
    let (name, metadata) = (String::new(), Document { uri: String::new(), hash: Hash::ZERO });
    let terms = CollectionTerms { name, supply_cap: u64::MAX, metadata, royalty_ppm: 0 };
    Collection { issuer, terms, minted_count: 0 }
}
