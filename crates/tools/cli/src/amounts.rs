//! Amounts of any asset: decimal numbers in arguments, and their display in results.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use anyhow::Result;
use dervanta_client::{AmountError, AssetUnit, Client, ClientError, Verified};
use dervanta_types::{Amount, AssetId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};

use crate::options::GlobalOptions;
use crate::output::merge_objects;

const CONCURRENT_READ_COUNT: usize = 16;
/// Where an object names the asset of its amounts.
const ASSET_POINTERS: [&str; 4] = ["/asset", "/key/asset", "/kind/spending", "/kind/minting"];
const AMOUNT_FIELDS: [&str; 8] = [
    "amount",
    "balance",
    "closing_balance",
    "price",
    "proceeds",
    "supply",
    "ticket_price",
    "total",
];

/// A number of whole units, such as `12.5`. Its value depends on the decimals of its asset.
#[derive(Clone)]
pub struct DecimalAmount(String);

impl FromStr for DecimalAmount {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        match AssetUnit::for_coin().parse_amount(text) {
            Ok(_) | Err(AmountError::TooPrecise { .. }) => Ok(Self(text.into())),
            Err(error) => Err(error),
        }
    }
}

impl DecimalAmount {
    /// Returns the number of the smallest units of `asset`.
    pub async fn resolve_amount(&self, client: &Client, asset: AssetId) -> Result<Amount> {
        self.convert_amount(&client.get_asset_unit(asset).await?)
    }

    pub fn convert_amount(&self, unit: &AssetUnit) -> Result<Amount> {
        Ok(unit.parse_amount(&self.0)?)
    }
}

/// Returns `amount` with its unit.
pub fn describe_amount(unit: &AssetUnit, amount: Amount) -> String {
    match (unit.id, amount) {
        (AssetId::COIN, Amount(1)) => "1 coin".into(),
        _ => format!("{} {unit}", unit.format_amount(amount)),
    }
}

impl GlobalOptions {
    /// Performs [`Self::print_record`] with [`add_display_amounts`].
    pub async fn print_market_record<R: Serialize>(
        &self,
        client: &Client,
        (kind, index): (&str, u64),
        record: &Verified<R>,
    ) -> Result<()> {
        let fields =
            merge_objects(json!({ kind: index, "height": record.height }), json!(record.value));
        self.print_result(&add_display_amounts(client, fields).await?)
    }
}

/// Adds the field `display_NAME` beside each amount `NAME` of an existing asset other than the coin.
pub async fn add_display_amounts(client: &Client, mut result: Value) -> Result<Value> {
    let mut ids = BTreeSet::new();
    visit_asset_objects(&mut result, &mut |id, _| _ = ids.insert(id));
    let reads = stream::iter(ids).map(async |id| match client.get_asset(id).await {
        // A failed transaction can name any ID.
        Err(ClientError::NotFound { .. }) => Ok((id, None)),
        record => record.map(|record| (id, Some(AssetUnit::new(id, record.value)))),
    });
    let units: BTreeMap<_, _> = reads.buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?;
    visit_asset_objects(&mut result, &mut |id, object| {
        for name in AMOUNT_FIELDS {
            let value = object[name].as_str().and_then(|text| text.parse::<i128>().ok());
            if let (Some(unit), Some(value)) = (&units[&id], value)
                && let Ok(amount) = value.unsigned_abs().try_into()
            {
                let sign = if value < 0 { "-" } else { "" };
                object[format!("display_{name}")] =
                    format!("{sign}{}", describe_amount(unit, Amount(amount))).into();
            }
        }
    });
    Ok(result)
}

fn visit_asset_objects(value: &mut Value, visit: &mut impl FnMut(AssetId, &mut Value)) {
    // The IDs of such a step can be indices of other steps.
    if value["reference_mask"].as_u64() > Some(0) {
        return;
    }
    let id =
        ASSET_POINTERS.iter().find_map(|pointer| value.pointer(pointer)?.as_u64()?.try_into().ok());
    if let Some(id @ 1..) = id {
        visit(AssetId(id), value);
    }
    match value {
        Value::Object(fields) => {
            fields.values_mut().for_each(|field| visit_asset_objects(field, visit))
        }
        Value::Array(elements) => {
            elements.iter_mut().for_each(|element| visit_asset_objects(element, visit))
        }
        _ => {}
    }
}
