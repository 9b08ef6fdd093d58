//! The random transactions that use the market, and the further records that they depend on.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_ledger_fixture::random_bodies::BodyGenerator;
use dervanta_types::*;
use serde_json::{Value, json};

use crate::effects::{Case, execute_bodies, get_failure};

/// Omits the failures that a reservation can have caused, since no proof covers one.
pub fn generate_market_cases(version: ProtocolVersion) -> impl Iterator<Item = Case> {
    let chains = (0..16)
        .map(move |seed| execute_bodies(version, BodyGenerator::with_market(seed)).take(1500));
    chains.flatten().flatten().filter(|case| {
        let is_reserved = |id| match id {
            RecordId::Collection(id) => {
                case.before.get_reserved_supply(PrizeSource::Collection(id)) > 0
            }
            _ => false,
        };
        case.receipt.outcome != Outcome::Failed(Failure::SupplyCapExceeded)
            || !list_ids(case).into_iter().any(is_reserved)
    })
}

/// Returns the failure with its operation, or else each operation with what its transaction changes.
pub fn list_features(case: &Case) -> Vec<String> {
    let body = &case.transaction.body;
    let get_name = |operation: &Operation| {
        let text = operation
            .get_market_operation()
            .map_or(format!("Plain{operation:?}"), |market| format!("{market:?}"));
        text.chars().take_while(char::is_ascii_alphabetic).collect::<String>()
    };
    let is_scoped = body.get_scoped_key().is_some();
    let is_relevant = |operation: &&Operation| is_scoped || operation.uses_market();
    if let Some((failure, index)) = get_failure(&case.receipt) {
        let operation = body.iter_operations().nth(index.unwrap_or(0).into());
        let name = operation.filter(is_relevant).map(get_name);
        return vec![format!("{failure:?} {name:?}")];
    }
    let has_reference = body.get_group_operations().iter().any(|entry| entry.reference_mask != 0);
    let has_units = !observe_holdings(case, body.sender).is_empty();
    (body.iter_operations().filter(is_relevant))
        .map(|operation| format!("{} {is_scoped} {has_reference} {has_units}", get_name(operation)))
        .collect()
}

/// Returns the records that the transaction names, and the assets and collections that those name.
fn list_ids(case: &Case) -> Vec<RecordId> {
    let (ledger, mut ids) = (&case.before, case.transaction.body.list_named_ids());
    for id in ids.clone() {
        let creation: Option<Operation> = match id {
            RecordId::Table(id) => ledger
                .get_table(id)
                .map(|table| MarketOperation::CreateTable((*table.terms).clone()).into()),
            RecordId::Offer(id) => {
                ledger.get_offer(id).map(|offer| MarketOperation::CreateOffer(offer.terms).into())
            }
            RecordId::Draw(id) => ledger.get_draw(id).map(|draw| Operation::CreateDrawWithRules {
                terms: draw.terms.into(),
                rules: draw.rules,
            }),
            _ => None,
        };
        ids.extend(creation.iter().flat_map(Operation::list_record_ids));
    }
    ids
}

/// Returns the records of the market before the transaction, by the path of their route.
pub fn list_records(case: &Case) -> impl Iterator<Item = (String, Value)> {
    let (ledger, body) = (&case.before, &case.transaction.body);
    let accounts = || (0..ledger.get_summary().account_count).map(AccountId);
    let mut records = Vec::new();
    for id in list_ids(case) {
        match id {
            RecordId::Asset(asset) => {
                records.push((format!("assets/{asset}"), json!(ledger.get_asset(asset))));
                records.extend(accounts().map(|account| {
                    let key = HoldingKey { account, asset };
                    let holding = ledger.get_holding(key).map(|balance| Holding {
                        key,
                        balance,
                        next_key: key,
                    });
                    (format!("accounts/{account}/holdings/{asset}"), json!(holding))
                }));
            }
            RecordId::Table(id) => {
                records.push((format!("prize-tables/{id}"), json!(ledger.get_table(id))))
            }
            RecordId::Offer(id) => {
                records.push((format!("offers/{id}"), json!(ledger.get_offer(id))))
            }
            RecordId::Collection(id) => {
                records.push((format!("collections/{id}"), json!(ledger.get_collection(id))))
            }
            RecordId::Account(_) | RecordId::Item(_) | RecordId::Draw(_) => {}
        }
    }
    let mut grants = BTreeSet::from_iter(body.get_scoped_key().map(|key| key.grant));
    let mut needs_status = false;
    for operation in body.iter_operations().filter_map(Operation::get_market_operation) {
        if let MarketOperation::RevokeGrant { grant } = *operation {
            grants.insert(grant);
        }
        needs_status |= matches!(
            operation,
            MarketOperation::CreateGrant { .. } | MarketOperation::RevokeAllGrants
        );
    }
    for id in accounts().filter(|_| needs_status || !grants.is_empty()) {
        let status = Some(ledger.get_account_grants(id))
            .filter(|status| *status != AccountGrants::default());
        records.push((format!("accounts/{id}/grant-status"), json!(status)));
        // It can be a counterparty.
        records.push((format!("accounts/{id}"), json!(ledger.get_account(id))));
    }
    records.extend(grants.iter().map(|&id| (format!("grants/{id}"), json!(ledger.get_grant(id)))));
    records.into_iter().filter(|(_, record)| !record.is_null())
}

/// Returns the change of each holding of `account` whose balance differs.
pub fn observe_holdings(case: &Case, account: AccountId) -> BTreeMap<String, String> {
    let [old_count, new_count] = [&case.before, &case.after]
        .map(|ledger| RootKind::ASSETS.find_root(&ledger.list_roots()).leaf_count as u32);
    let operations = case.transaction.body.iter_operations().map(Operation::get_market_operation);
    let new_names = (operations.enumerate())
        .filter(|(_, operation)| matches!(operation, Some(MarketOperation::CreateAsset(_))))
        .map(|(step_index, _)| format!("1 of step {step_index}"));
    let names = (1..=old_count).map(|id| id.to_string()).chain(new_names);
    let changes = names.zip(1..=new_count).filter_map(|(name, id)| {
        let key = HoldingKey { account, asset: AssetId(id) };
        let [old, new] = [&case.before, &case.after]
            .map(|ledger| i128::from(ledger.get_holding(key).unwrap_or_default().0));
        (old != new).then(|| (name, (new - old).to_string()))
    });
    changes.collect()
}
