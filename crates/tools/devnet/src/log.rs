//! The events of a node that runs with `--log-format json`.

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::files::read_log;

/// One line of a log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct LogEvent {
    /// The stable name in the field `event`, or empty.
    #[serde(rename = "event")]
    pub name: String,
    /// `ERROR`, `WARN`, `INFO`, `DEBUG` or `TRACE`.
    pub level: String,
    /// The text for a reader, which may change between releases.
    pub message: String,
    /// The other fields.
    #[serde(flatten)]
    pub fields: Map<String, Value>,
}

impl LogEvent {
    /// The name that the first line of a panic gets. Rust prints it as plain text.
    pub const PANIC: &str = "panic";

    /// Returns the value of the field `key`.
    pub fn get_field<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        T::deserialize(self.fields.get(key).unwrap_or(&Value::Null))
            .with_context(|| format!("the log event {} has no valid field {key}", self.name))
    }
}

impl fmt::Display for LogEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.level, self.message)?;
        let mut fields = self.fields.iter().filter(|(key, _)| *key != "target");
        fields.try_for_each(|(key, value)| write!(formatter, " {key}={value}"))
    }
}

/// Returns the events and panics in `log`, and omits other plain text.
pub fn parse_events(log: &str) -> Vec<LogEvent> {
    let parse_panic = |line: &str| {
        let message = line[line.find("panicked at ")?..].to_owned();
        Some(LogEvent {
            name: LogEvent::PANIC.into(),
            level: "ERROR".into(),
            message,
            fields: Map::new(),
        })
    };
    log.lines()
        .filter_map(|line| serde_json::from_str(line).ok().or_else(|| parse_panic(line)))
        .collect()
}

/// Returns the events of the log at `path` from byte `offset`.
pub fn read_events(path: &Path, offset: u64) -> Result<Vec<LogEvent>> {
    Ok(parse_events(&read_log(path, offset)?))
}

/// Returns the events with `name` in the log at `path`.
pub fn find_events(path: &Path, name: &str) -> Result<Vec<LogEvent>> {
    let mut events = read_events(path, 0)?;
    events.retain(|event| event.name == name);
    Ok(events)
}
