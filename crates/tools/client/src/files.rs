//! Bounded reads, atomic writes and locks of the files that a client stores.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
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

/// Decodes `bytes` as UTF-8, unless a byte order mark says otherwise.
pub(crate) fn decode_text(bytes: &[u8]) -> Zeroizing<String> {
    Zeroizing::new(encoding_rs::UTF_8.decode(bytes).0.into_owned())
}

/// Writes `value` durably with mode 0600. Unless `is_update`, it fails if `path` exists.
pub(crate) fn write_json(path: &Path, value: &impl Serialize, is_update: bool) -> io::Result<()> {
    write_atomically(path, 0o600, is_update, |file| {
        serde_json::to_writer_pretty(&mut *file, value)?;
        file.write_all(b"\n")
    })
}

/// Writes `bytes`, which hold no secret, atomically and durably. Unless `is_update`, it fails with
/// [`io::ErrorKind::AlreadyExists`] if `path` exists.
pub fn write_public_file(path: &Path, bytes: &[u8], is_update: bool) -> io::Result<()> {
    write_atomically(path, 0o666, is_update, |file| file.write_all(bytes))
}

/// Opens the file at `path` with `options`, and waits for its exclusive lock. The holder may replace
/// the file atomically.
pub fn lock_file(path: &Path, options: &OpenOptions) -> io::Result<File> {
    loop {
        let file = options.open(path)?;
        file.lock()?;
        if file.metadata()?.ino() == fs::metadata(path)?.ino() {
            return Ok(file);
        }
    }
}

/// The umask applies to `mode`.
fn write_atomically(
    path: &Path,
    mode: u32,
    is_update: bool,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    // An update through a symbolic link replaces the link's target.
    let target_path = if is_update { fs::canonicalize(path).ok() } else { None };
    let path = target_path.map_or_else(|| std::path::absolute(path), Ok)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    write_content(file.as_file_mut())?;
    file.as_file().sync_all()?;
    if is_update { file.persist(&path) } else { file.persist_noclobber(&path) }?;
    File::open(directory)?.sync_all()
}
