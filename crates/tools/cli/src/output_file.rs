//! Results in the file that `--output` names.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail};
use dervanta_client::write_public_file;
use dervanta_node::json_file::read_json_file_within;
use serde::de::DeserializeOwned;

/// Writes the JSON `text` atomically. It replaces only a file with the same `Subject`, which holds
/// the fields that identify the result, and has at most `max_bytes`.
pub fn write_output_file<Subject: DeserializeOwned + PartialEq>(
    path: &Path,
    text: &str,
    max_bytes: u64,
) -> Result<()> {
    let is_update = path.is_file()
        && read_json_file_within::<Subject>(path, max_bytes).is_ok_and(|stored| {
            serde_json::from_str::<Subject>(text).is_ok_and(|new| new == stored)
        });
    match write_public_file(path, text.as_bytes(), is_update) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{path:?} exists and has other content; it is left unchanged")
        }
        result => result.with_context(|| format!("cannot write {path:?}")),
    }
}
