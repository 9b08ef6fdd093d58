//! Bounded reads and atomic writes of wallets and stored transactions.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use serde::Serialize;
use zeroize::Zeroizing;

pub(crate) const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Returns at most the first `max_bytes` of the file at `path`.
pub(crate) fn read_prefix(path: &Path, max_bytes: usize) -> io::Result<Zeroizing<Vec<u8>>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(max_bytes));
    File::open(path)?.take(max_bytes as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub(crate) fn strip_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(bytes)
}

/// Writes `value` durably with mode 0600. Unless `is_update`, it fails if `path` exists.
pub(crate) fn write_json(path: &Path, value: &impl Serialize, is_update: bool) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    // A temporary file is created with mode 0600.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    serde_json::to_writer_pretty(&mut file, value)?;
    file.write_all(b"\n")?;
    file.as_file().sync_all()?;
    if is_update { file.persist(&path) } else { file.persist_noclobber(&path) }?;
    File::open(directory)?.sync_all()
}
