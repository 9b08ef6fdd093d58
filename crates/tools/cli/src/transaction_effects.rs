//! The readable form of a transaction's effects on its signers.

use dervanta_client::{AccountEffect, EffectRecord};
use serde_json::{Value, json};

pub fn describe_effect(effect: &AccountEffect) -> Value {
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
    if !change.tickets.is_empty() {
        fields["tickets"] = (change.tickets.iter())
            .map(|(draw, count)| json!({ "draw": describe_record(draw), "ticket_count": count }))
            .collect();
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
