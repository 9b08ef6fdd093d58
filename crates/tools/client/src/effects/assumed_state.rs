//! A state in which a transaction applies, if it can apply in any.
//!
//! It has the permanent fields of the known records, such as royalties and ticket prices. Balances,
//! owners, listings and versions are whatever the transaction requires of them.

use std::collections::BTreeSet;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_ledger::{Records, Totals};
use dervanta_types::*;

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
                RecordId::Asset(_) | RecordId::Table(_) | RecordId::Offer(_) => {}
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
        for id in step.list_literal_ids() {
            match id {
                RecordId::Account(_)
                | RecordId::Asset(_)
                | RecordId::Table(_)
                | RecordId::Offer(_) => {}
                RecordId::Item(id) => {
                    let item =
                        known.items.get(&id).filter(|item| item.owner != Owner::Burned).cloned();
                    let item = item.unwrap_or_else(|| Item::new(unknown_account, String::new()));
                    let (owner, price) = if let Operation::BuyItem { price, .. } = step.operation {
                        (item.owner.get_account().unwrap_or(unknown_account), Some(price))
                    } else {
                        (signer, item.price)
                    };
                    records.items.entry(id).or_insert(Item {
                        owner: Owner::Account(owner),
                        price,
                        version: RecordVersion(0),
                        ..item
                    });
                }
                RecordId::Draw(id) => {
                    let creator = step.operation.get_purchase().map_or(signer, |_| unknown_account);
                    let draw = known.draws.get(&id).map_or_else(
                        || create_open_draw(creator, infer_terms(body, id), Vec::new()),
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
                let create_item = || Item::new(self.unknown_account, String::new());
                items.entry(item).or_insert_with(create_item).version = versions[0];
            }
            Precondition::Recovery { account, version } => {
                key_histories.entry(account).or_default().recovery_version = version;
            }
        }
    }
}

/// Returns the ticket price that a purchase of `body` implies for the draw `id`.
pub(super) fn infer_ticket_price(body: &TransactionBody, id: DrawId) -> Option<Amount> {
    iter_steps(body).filter(|step| step.reference_mask == 0).find_map(|step| {
        let Operation::BuyTicketsWithTotal { draw, ticket_count, total } = step.operation else {
            return None;
        };
        (draw == id).then(|| Amount(total.0 / u64::from(ticket_count)))
    })
}

fn infer_terms(body: &TransactionBody, id: DrawId) -> DrawTerms {
    let ticket_price = infer_ticket_price(body, id).unwrap_or_default();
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
