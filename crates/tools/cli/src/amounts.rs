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
use crate::output::{merge_objects, print_note, print_warning};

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

    /// Performs [`Self::resolve_amount`], and shows the user how the argument was read.
    pub async fn print_amount(
        &self,
        options: &GlobalOptions,
        client: &Client,
        (label, asset): (&str, AssetId),
    ) -> Result<Amount> {
        let unit = client.get_asset_unit(asset).await?;
        let amount = self.convert_amount(&unit)?;
        if !options.json {
            print_note(format!("{label}: {}", unit.describe_amount(amount)));
        }
        Ok(amount)
    }

    pub fn convert_amount(&self, unit: &AssetUnit) -> Result<Amount> {
        Ok(unit.parse_amount(&self.0)?)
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

    /// Prints a `result` that needs no node, with [`add_display_amounts`] if one is available.
    pub async fn print_with_units(&self, mut result: Value) -> Result<()> {
        if self.has_endpoints() && !list_assets(&mut result).is_empty() {
            let add_units = async {
                add_display_amounts(&self.connect_current_chain().await?, result.clone()).await
            };
            match add_units.await {
                Ok(fields) => result = fields,
                Err(error) => {
                    print_warning(error.context("cannot read the decimals of the assets"))
                }
            }
        }
        add_display_supplies(&mut result);
        self.print_result(&result)
    }
}

/// Adds the field `display_NAME` beside each amount `NAME` of an existing asset other than the coin.
pub async fn add_display_amounts(client: &Client, mut result: Value) -> Result<Value> {
    let reads =
        stream::iter(list_assets(&mut result)).map(async |id| match client.get_asset(id).await {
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
                    format!("{sign}{}", unit.describe_amount(Amount(amount))).into();
            }
        }
    });
    add_display_supplies(&mut result);
    Ok(result)
}

fn list_assets(result: &mut Value) -> BTreeSet<AssetId> {
    let mut ids = BTreeSet::new();
    visit_asset_objects(result, &mut |id, _| _ = ids.insert(id));
    ids
}

/// Converts the supply and the cap of each asset's record or terms, which state their own decimals.
fn add_display_supplies(value: &mut Value) {
    for (name, pointer) in [("supply", "/terms/decimals"), ("supply_cap", "/decimals")] {
        let decimals = value.pointer(pointer).and_then(|field| field.as_u64()?.try_into().ok());
        let amount = value[name].as_str().and_then(|text| text.parse().ok());
        if let Some((decimals, amount)) = decimals.zip(amount) {
            let field = &mut value[format!("display_{name}")];
            if field.is_null() {
                *field =
                    AssetUnit { decimals, ..AssetUnit::for_coin() }.format_amount(amount).into();
            }
        }
    }
    iter_children(value).for_each(add_display_supplies);
}

fn iter_children(value: &mut Value) -> Box<dyn Iterator<Item = &mut Value> + '_> {
    match value {
        Value::Object(fields) => Box::new(fields.values_mut()),
        Value::Array(elements) => Box::new(elements.iter_mut()),
        _ => Box::new(std::iter::empty()),
    }
}

fn parse_asset(value: &Value) -> Option<AssetId> {
    Some(AssetId(value.as_u64()?.try_into().ok()?)).filter(|&id| id != AssetId::COIN)
}

fn visit_asset_objects(value: &mut Value, visit: &mut impl FnMut(AssetId, &mut Value)) {
    // The IDs of such a step can be indices of other steps.
    if value["reference_mask"].as_u64() > Some(0) {
        return;
    }
    if let Some(id) = ASSET_POINTERS.iter().find_map(|pointer| parse_asset(value.pointer(pointer)?))
    {
        visit(id, value);
    }
    // One rule of a draw names the asset of its ticket price and of its tiers.
    let rules = value["rules"].as_array().into_iter().flatten();
    if let Some(id) = rules.map(|rule| &rule["asset"]).find_map(parse_asset) {
        value.get_mut("terms").into_iter().for_each(|terms| visit(id, terms));
        let tiers =
            iter_children(&mut value["rules"]).filter_map(|rule| rule.get_mut("prize_tier"));
        tiers.for_each(|tier| visit(id, tier));
    }
    iter_children(value).for_each(|child| visit_asset_objects(child, visit));
}
