//! Reading, replacing and removing files, with errors that name the path.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{self, Path};

use anyhow::{Context, Result, ensure};
use dervanta_node::json_file::read_json_file_within;
pub use dervanta_node::json_file::read_text_file;
use dervanta_storage::write_file_atomically;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A devnet's manifest takes under 4 KiB for each node, and a testnet's under 1 KiB.
const MAX_JSON_FILE_BYTES: u64 = 64 << 20;
const MAX_LOG_TAIL_BYTES: u64 = 2000;

/// Fails unless `version`, which the file at `path` states, is `expected_version`.
pub fn check_version(path: &Path, version: u32, expected_version: u32) -> Result<()> {
    let path = path.display();
    ensure!(
        version == expected_version,
        "{path} has version {version}; expected {expected_version}"
    );
    Ok(())
}

/// Reads the JSON file at `path`, within a size limit.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_json_file_within(path, MAX_JSON_FILE_BYTES)
}

/// Replaces the file atomically. It is private, because some of these files hold the account seed.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(write_file_atomically(path, &serde_json::to_vec_pretty(value)?, 0o600)?)
}

/// Replaces the file at `path` atomically with compact JSON.
pub fn write_compact_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, &serde_json::to_vec(value)?)
}

/// Replaces the file at `path` atomically. There is no fsync, which would delay a plan's next
/// action for as long as the nodes keep the disk busy.
pub fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    (fs::write(&temporary_path, bytes).and_then(|()| fs::rename(&temporary_path, path)))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns `result`, that of removing `path`, except that a missing `path` is a success.
pub fn ignore_missing(path: &Path, result: io::Result<()>) -> Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Returns the absolute form of `path`, which must be UTF-8 because the manifest is JSON.
pub fn format_path(path: &Path) -> Result<String> {
    let absolute_path = path::absolute(path)?;
    let text = absolute_path.to_str().with_context(|| format!("path {path:?} is not UTF-8"))?;
    Ok(text.to_owned())
}

/// Returns the log at `path` from byte `offset`, without a last line that is still being written.
pub fn read_log(path: &Path, offset: u64) -> Result<String> {
    let mut bytes = Vec::new();
    (File::open(path))
        .and_then(|mut file| file.seek(SeekFrom::Start(offset)).and(file.read_to_end(&mut bytes)))
        .with_context(|| format!("cannot read {}", path.display()))?;
    bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1));
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Returns the end of the log at `path`, or an empty string if it cannot be read.
pub fn read_log_tail(path: &Path) -> String {
    let mut bytes = Vec::new();
    let _ = File::open(path).and_then(|mut file| {
        let offset = file.metadata()?.len().saturating_sub(MAX_LOG_TAIL_BYTES);
        file.seek(SeekFrom::Start(offset))?;
        file.take(MAX_LOG_TAIL_BYTES).read_to_end(&mut bytes)
    });
    String::from_utf8_lossy(&bytes).trim().to_owned()
}
