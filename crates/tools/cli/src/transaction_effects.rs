//! The readable form of a transaction's effects on its signers.

use dervanta_client::{AccountEffect, EffectRecord};
use dervanta_types::{Precondition, TransactionBody};
use serde_json::{Value, json};

use crate::timestamps::format_time;

pub fn describe_effect(effect: &AccountEffect, body: &TransactionBody) -> Value {
    let account = describe_record(&effect.account);
    let change = match &effect.change {
        Ok(change) => change,
        Err(cause) => return json!({ "account": account, "unknown": cause }),
    };
    let listings = change
        .listings
        .iter()
        .map(|(item, price)| json!({ "item": describe_items(item), "price": price }));
    let mut fields = json!({
        "account": account,
        "coins": change.coins.to_string(),
        "items_received": Value::from_iter(change.received_items.iter().map(describe_items)),
        "items_given": Value::from_iter(change.given_items.iter().map(describe_items)),
        "listings": Value::from_iter(listings),
        "not_included": effect.omissions,
    });
    let tickets = (change.tickets.iter())
        .map(|(draw, count)| json!({ "draw": describe_record(draw), "ticket_count": count }));
    let assets = (change.assets.iter()).map(|(asset, amount)| {
        let asset = describe_record(asset);
        json!({ "asset": asset, "amount": amount.to_string() })
    });
    let plays = (change.plays.iter())
        .map(|(table, count)| json!({ "table": describe_record(table), "count": count }));
    let market_listings = change.market_listings.iter().map(|listing| {
        json!({
            "item": describe_items(&listing.item),
            "asset": describe_record(&listing.asset),
            "price": listing.price,
            "commission_ppm": listing.commission_ppm,
            "expiry_time": listing.expiry_time_ms.map(format_time),
        })
    });
    let numbers = body.get_preconditions().iter().filter_map(|precondition| match *precondition {
        Precondition::Channel { account, channel, number }
            if effect.account == EffectRecord::Existing(account.0.into()) =>
        {
            Some(json!({ "channel": channel, "number": number }))
        }
        _ => None,
    });
    for (name, entries) in [
        ("used_channel_numbers", numbers.collect()),
        ("tickets", Vec::from_iter(tickets)),
        ("assets", assets.collect()),
        ("plays", plays.collect()),
        ("market_listings", market_listings.collect()),
        ("new_grants", change.grants.iter().map(|terms| json!(terms)).collect()),
    ] {
        if !entries.is_empty() {
            fields[name] = entries.into();
        }
    }
    if let Some(key) = change.public_key {
        fields["new_public_key"] = json!(key);
    }
    if let Some(key) = change.recovery_key {
        fields["new_recovery_key"] = json!(key);
    }
    fields
}

fn describe_record(record: &EffectRecord) -> Value {
    match record {
        EffectRecord::Existing(index) => json!(index),
        EffectRecord::Created { step_index, .. } => json!(format!("created in step {step_index}")),
    }
}

fn describe_items(record: &EffectRecord) -> Value {
    let EffectRecord::Created { step_index, count } = record else {
        return describe_record(record);
    };
    json!(format!("{count} minted in step {step_index}"))
}
