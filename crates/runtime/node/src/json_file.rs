//! Bounded reads of the JSON files that a user supplies.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use dervanta_storage::read_file_within;
use serde::de::DeserializeOwned;

/// Maximum size of a beacon, a checkpoint, a bond request or evidence in a file.
const MAX_JSON_FILE_BYTES: u64 = 4 * 1024 * 1024;

/// Applies [`read_json_file_within`] with a limit of 4 MiB.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_json_file_within(path, MAX_JSON_FILE_BYTES)
}

/// Parses the result of [`read_text_file`].
pub fn read_json_file_within<T: DeserializeOwned>(path: &Path, max_bytes: u64) -> Result<T> {
    serde_json::from_str(&read_text_file(path, max_bytes)?)
        .with_context(|| format!("cannot read {path:?}"))
}

/// Reads a file of at most `max_bytes`. It is UTF-8 unless a byte order mark says otherwise.
pub fn read_text_file(path: &Path, max_bytes: u64) -> Result<String> {
    let bytes =
        read_file_within(path, max_bytes).with_context(|| format!("cannot read {path:?}"))?;
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed, "{path:?} is not valid {}; save it as UTF-8", encoding.name());
    Ok(text.into_owned())
}
