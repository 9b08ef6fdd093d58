//! Seeded random transactions, with the records that they name and what the ledger did with them.

use std::collections::{BTreeMap, HashMap};

use dervanta_client::{AccountChange, EffectRecord};
use dervanta_types::encoding::encode;
use dervanta_types::*;
use serde_json::{Value, json};

use super::market;
use crate::effects::{Case, depends_on_earlier_tickets, generate_cases, get_failure};

/// The file has this many cases of each failure, and of each operation in each role.
const CASES_PER_FEATURE: usize = 2;

/// Returns one line of JSON for each case that adds to the coverage.
pub fn format_cases(version: ProtocolVersion) -> String {
    let (mut counts, mut text) = (HashMap::<_, usize>::new(), String::new());
    let plain_cases = (0..8).flat_map(|seed| generate_cases(version, seed).take(600));
    for case in plain_cases.chain(market::generate_market_cases(version)) {
        if case.receipt.outcome == Outcome::Failed(Failure::AccountLimitExceeded)
            && depends_on_earlier_tickets(&case.before, &case.transaction.body)
        {
            continue;
        }
        let features = list_features(&case);
        if features.iter().any(|feature| counts.get(feature) < Some(&CASES_PER_FEATURE)) {
            features.into_iter().for_each(|feature| *counts.entry(feature).or_default() += 1);
            let mut value = describe_case(&case);
            value.sort_all_objects();
            text += &format!("{value}\n");
        }
    }
    text
}

/// Returns the signing accounts of an applied transaction.
fn iter_accounts(case: &Case) -> impl Iterator<Item = AccountId> {
    let accounts = case.transaction.body.iter_signers().filter_map(Cosigner::get_account);
    accounts.filter(|_| get_failure(&case.receipt).is_none())
}

fn list_features(case: &Case) -> Vec<String> {
    let entries = case.transaction.body.get_group_operations();
    let has_reference = entries.iter().any(|entry| entry.reference_mask != 0);
    let failure =
        get_failure(&case.receipt).map(|(failure, _)| format!("{failure:?} {has_reference}"));
    let mut features = Vec::from_iter(failure);
    if case.transaction.body.uses_market() {
        return market::list_features(case);
    }
    for account in iter_accounts(case) {
        let is_changed = case.observe_change(account) != AccountChange::default();
        let coverage = case.list_coverage(account).into_iter();
        features.extend(coverage.map(|entry| format!("{entry:?} {has_reference} {is_changed}")));
    }
    features
}

fn describe_case(case: &Case) -> Value {
    let (known, mut records) = (case.list_records(), BTreeMap::new());
    records.extend(
        known.accounts.iter().map(|(id, record)| (format!("accounts/{id}"), json!(record))),
    );
    records.extend(known.items.iter().map(|(id, record)| (format!("items/{id}"), json!(record))));
    records.extend(known.draws.iter().map(|(id, record)| (format!("draws/{id}"), json!(record))));
    records.extend(
        known.collections.iter().map(|(id, record)| (format!("collections/{id}"), json!(record))),
    );
    let body = &case.transaction.body;
    let keys = Vec::from_iter(body.get_preconditions().iter().map(Precondition::get_key));
    for (id, record) in &known.channels {
        if keys.iter().any(|key| matches!(key, PreconditionKey::Channel(..))) {
            records.insert(format!("accounts/{id}/channels"), json!(record));
        }
    }
    let has_key_change =
        body.iter_operations().any(|operation| matches!(operation, Operation::ChangeKey { .. }));
    for (&id, record) in &known.key_histories {
        if has_key_change || keys.contains(&PreconditionKey::Recovery(id)) {
            records.insert(format!("accounts/{id}/key-history"), json!(record));
        }
    }
    records.extend(market::list_records(case));
    let changes = iter_accounts(case).map(|id| (id.to_string(), describe_change(case, id)));
    let LedgerSummary { height, prices, .. } = case.before.get_summary();
    json!({
        "transaction": hex::encode(encode(&case.transaction)),
        "operation": body.operation.uses_market().then_some(&body.operation),
        "height": height,
        "grant_count": RootKind::GRANTS.find_root(&case.before.list_roots()).leaf_count,
        "fee": case.receipt.fee,
        "prices": [prices.space_unit, prices.state_byte],
        "records": records,
        "failure": get_failure(&case.receipt),
        "changes": BTreeMap::from_iter(changes),
    })
}

fn describe_change(case: &Case, account: AccountId) -> Value {
    let change = case.observe_change(account);
    let format_record = |record: &EffectRecord| match record {
        EffectRecord::Existing(index) => index.to_string(),
        EffectRecord::Created { step_index, count } => format!("{count} of step {step_index}"),
    };
    let listings = change.listings.iter().map(|(item, price)| (format_record(item), price));
    let market_listings =
        change.market_listings.iter().map(|listing| (format_record(&listing.item), listing.price));
    let mut tickets = Vec::from_iter(
        change.tickets.iter().map(|(draw, count)| format!("{count} in {}", format_record(draw))),
    );
    tickets.sort();
    let mut fields = json!({
        "coins": change.coins.to_string(),
        "assets": market::observe_holdings(case, account),
        "plays": Vec::from_iter(case.after.iter_pending_plays().filter(|play| play.recipient == account).map(|play| play.count)),
        "given": Vec::from_iter(change.given_items.iter().map(format_record)),
        "received": Vec::from_iter(change.received_items.iter().map(format_record)),
        "listings": BTreeMap::from_iter(listings),
        "market_listings": BTreeMap::from_iter(market_listings),
        "tickets": tickets,
    });
    if let Some(key) = change.public_key {
        fields["public_key"] = json!(key);
    }
    if let Some(key) = change.recovery_key {
        fields["recovery_key"] = json!(key);
    }
    fields
}
