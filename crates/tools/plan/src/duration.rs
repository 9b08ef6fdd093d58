//! Reads a plan's durations by the rules of the command line.

use std::time::Duration;

use dervanta_devnet::parse_duration;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub(crate) fn deserialize_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Duration, D::Error> {
    parse_duration(&String::deserialize(deserializer)?).map_err(Error::custom)
}

pub(crate) fn deserialize_optional_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Duration>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    text.as_deref().map(parse_duration).transpose().map_err(Error::custom)
}
