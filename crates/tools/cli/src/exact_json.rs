//! JSON input that is signed, and so must have exactly the fields of its type.

use std::path::Path;

use anyhow::{Context, Result};
use dervanta_node::json_file::read_json_file;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

/// A value whose text has no unknown field, and omits none. The types themselves ignore the former,
/// and read an omitted optional field as `None`, which can request a removal.
pub struct Exact<T>(pub T);

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Exact<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = Box::<RawValue>::deserialize(deserializer)?;
        parse_exact(text.get()).map(Self).map_err(|error| {
            // This position counts from the start of `text`. Without it, the caller adds its own.
            let position = format!(" at line {} column {}", error.line(), error.column());
            Error::custom(error.to_string().trim_end_matches(&position))
        })
    }
}

/// Reads the file at `path` as an [`Exact`] value.
pub fn read_exact_file<T: Serialize + DeserializeOwned>(path: &Path) -> Result<T> {
    let text: Box<RawValue> = read_json_file(path)?;
    parse_exact(text.get()).with_context(|| format!("cannot read {path:?}"))
}

fn parse_exact<T: Serialize + DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    let value: T = serde_json::from_str(text)?;
    compare_fields("", &serde_json::from_str(text)?, &serde_json::to_value(&value)?)?;
    Ok(value)
}

/// Fails unless each object in `actual` has the fields of that in `expected`.
fn compare_fields(prefix: &str, actual: &Value, expected: &Value) -> serde_json::Result<()> {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => {
            if let Some(name) = actual.keys().find(|name| !expected.contains_key(*name)) {
                let names = Vec::from_iter(expected.keys().map(String::as_str)).join(", ");
                return Err(Error::custom(format!(
                    "unknown field {prefix}{name}; expected {names}"
                )));
            }
            expected.iter().try_for_each(|(name, expected)| {
                let actual = (actual.get(name))
                    .ok_or_else(|| Error::custom(format!("missing field {prefix}{name}")))?;
                compare_fields(&format!("{prefix}{name}."), actual, expected)
            })
        }
        (Value::Array(actual), Value::Array(expected)) => {
            (0..).zip(actual.iter().zip(expected)).try_for_each(|(index, (actual, expected))| {
                compare_fields(&format!("{prefix}{index}."), actual, expected)
            })
        }
        _ => Ok(()),
    }
}
