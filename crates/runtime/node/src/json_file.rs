//! Bounded reads of the JSON files that a user supplies.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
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
    let read_file = || {
        let (file, mut bytes) = (File::open(path)?, Vec::new());
        let check_size = |size_bytes| {
            ensure!(size_bytes <= max_bytes, "the file exceeds {max_bytes} bytes");
            Ok(())
        };
        check_size(file.metadata()?.len())?;
        // A pipe has no size in its metadata.
        check_size(file.take(max_bytes + 1).read_to_end(&mut bytes)? as u64)?;
        anyhow::Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
    };
    read_file().with_context(|| format!("cannot read {path:?}"))
}
