//! The JSON Lines workload format.

use dervanta_types::{AccountId, FormError, Operation};
use serde::Deserialize;

use super::Request;

/// Version of the trace format.
const TRACE_VERSION: u32 = 1;

/// Reason that a trace is invalid. Lines are numbered from 1.
#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    /// A line is not a trace entry.
    #[error("line {0}: {1}")]
    Malformed(usize, serde_json::Error),
    /// A line has another format version.
    #[error("line {0}: version {1} is not supported; expected {TRACE_VERSION}")]
    UnsupportedVersion(usize, u32),
    /// An operation is invalid in every state.
    #[error("line {0}: {1}")]
    InvalidOperation(usize, FormError),
    /// The file has only blank lines.
    #[error("the trace has no entries")]
    Empty,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TraceLine {
    version: Option<u32>,
    at_ms: Option<u32>,
    sender: AccountId,
    operation: Operation,
}

/// One request of a trace.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TraceEntry {
    /// Number of the line, from 1.
    pub line_number: usize,
    /// Scheduled send time after the start of the load.
    pub offset_ms: u64,
    /// The request.
    pub request: Request,
}

/// Returns the entries of `trace` in order of send time. An entry without `at_ms` is scheduled by
/// its index and `rate`, which must be positive.
pub fn parse_trace(trace: &[u8], rate: u32) -> Result<Vec<TraceEntry>, TraceError> {
    let lines =
        trace.strip_prefix("\u{feff}".as_bytes()).unwrap_or(trace).split(|&byte| byte == b'\n');
    let mut entries = Vec::new();
    for (line_number, line) in (1..).zip(lines).filter(|(_, line)| !line.trim_ascii().is_empty()) {
        let TraceLine { version, at_ms, sender, operation } = serde_json::from_slice(line)
            .map_err(|error| TraceError::Malformed(line_number, error))?;
        if let Some(version) = version.filter(|&version| version != TRACE_VERSION) {
            return Err(TraceError::UnsupportedVersion(line_number, version));
        }
        operation.check_form().map_err(|error| TraceError::InvalidOperation(line_number, error))?;
        let offset_ms = at_ms.map_or(entries.len() as u64 * 1000 / u64::from(rate), u64::from);
        entries.push(TraceEntry {
            line_number,
            offset_ms,
            request: Request::new(sender, operation),
        });
    }
    entries.sort_by_key(|entry| entry.offset_ms);
    if entries.is_empty() { Err(TraceError::Empty) } else { Ok(entries) }
}
