//! The files of the closed store.
//!
//! The directory itself is never renamed or removed, since it can be a mount point or a link.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use tracing::warn;

use super::error::{HistoryError, HistoryResult};
use super::journal::{MAGIC_BYTES, repair_journals};
use super::keyspace_files::{verify_manifest, verify_tables};

const KEYSPACES_NAME: &str = "keyspaces";
/// fjall's own keyspace, which lists the others.
const META_KEYSPACE_NAME: &str = "0";
const VERSION_NAME: &str = "version";
const LOCK_NAME: &str = "lock";
/// Holds what the store cannot use, until the operator deletes it.
const QUARANTINE_NAME: &str = "quarantine";

/// Makes `directory` safe for fjall to open, and returns whether it holds a store. With
/// `is_suspect`, it reads every table.
pub(super) fn prepare_directory(directory: &Path, is_suspect: bool) -> HistoryResult<bool> {
    if !directory.join(KEYSPACES_NAME).try_exists()? {
        return Ok(false);
    }
    let meta_directory = directory.join(KEYSPACES_NAME).join(META_KEYSPACE_NAME);
    let keyspace_directories =
        list_numbered_entries(directory, &directory.join(KEYSPACES_NAME), true)?;
    if keyspace_directories.iter().all(|path| *path == meta_directory) {
        return Ok(false);
    }
    let verify_keyspace = |path: &Path| {
        verify_manifest(path)?;
        list_numbered_entries(directory, &path.join("tables"), false)?;
        if is_suspect { verify_tables(path) } else { Ok(()) }
    };
    verify_keyspace(&meta_directory).map_err(|error| match error {
        HistoryError::Damaged { .. } => HistoryError::create_damage(directory, error.to_string()),
        error => error,
    })?;
    for path in keyspace_directories.iter().filter(|&path| *path != meta_directory) {
        // A crash during the creation of a keyspace leaves no table, and fjall removes the rest.
        if path.join("current").try_exists()? || !list_entries(&path.join("tables"))?.is_empty() {
            verify_keyspace(path)?;
        }
    }
    repair_journals(&list_journals(directory)?, &directory.join(KEYSPACES_NAME))?;
    restore_constant_file(&directory.join(VERSION_NAME), MAGIC_BYTES)?;
    restore_constant_file(&directory.join(LOCK_NAME), &[])?;
    Ok(true)
}

/// Moves `damaged_directory`, which is `directory` or one of its keyspaces, out of the store. It is
/// kept in the quarantine unless it `is_recomputable`.
pub(super) fn remove_from_store(
    directory: &Path,
    damaged_directory: &Path,
    is_recomputable: bool,
) -> io::Result<()> {
    let mut paths = vec![damaged_directory.to_owned()];
    if damaged_directory == directory {
        // The keyspaces are first, so a crash leaves the whole store or none.
        paths =
            Vec::from([KEYSPACES_NAME, VERSION_NAME, LOCK_NAME].map(|name| directory.join(name)));
        paths.extend(
            list_entries(directory)?.into_iter().filter(|path| has_journal_extension(path)),
        );
        paths.retain(|path| path.symlink_metadata().is_ok());
    }
    if paths.is_empty() {
        return Ok(());
    }
    let target_directory = quarantine_paths(directory, &paths)?;
    if is_recomputable {
        fs::remove_dir_all(target_directory)?;
        // This fails while the quarantine holds other files.
        _ = fs::remove_dir(directory.join(QUARANTINE_NAME));
    } else {
        warn!(
            event = "history_quarantined",
            ?paths,
            ?target_directory,
            "quarantined a part of the history"
        );
    }
    Ok(())
}

/// Returns a name that no earlier call has returned.
pub(super) fn create_unique_name() -> String {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_string()
}

/// Moves `paths` to a new directory in the quarantine, and returns that.
fn quarantine_paths(directory: &Path, paths: &[PathBuf]) -> io::Result<PathBuf> {
    let target_directory = directory.join(QUARANTINE_NAME).join(create_unique_name());
    fs::create_dir_all(&target_directory)?;
    for path in paths {
        fs::rename(path, target_directory.join(path.file_name().unwrap_or_default()))?;
    }
    Ok(target_directory)
}

/// Lists the entries of `parent` in `directory` that fjall created. It quarantines the others, at
/// which fjall would panic or fail.
fn list_numbered_entries(
    directory: &Path,
    parent: &Path,
    is_directory: bool,
) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for path in list_entries(parent)? {
        let is_numbered = parse_number(&path, "").is_some();
        if is_numbered && path.metadata()?.is_dir() == is_directory {
            paths.push(path);
        } else {
            remove_from_store(directory, &path, false)?;
        }
    }
    Ok(paths)
}

/// Lists the journals in the order of their creation, and quarantines the files that resemble one.
fn list_journals(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut journals = Vec::new();
    for path in list_entries(directory)? {
        match parse_number(&path, ".jnl") {
            Some(number) if path.symlink_metadata()?.is_file() => journals.push((number, path)),
            _ if has_journal_extension(&path)
                || path.file_name().is_some_and(|name| name.to_str().is_none()) =>
            {
                remove_from_store(directory, &path, false)?;
            }
            _ => {}
        }
    }
    if journals.is_empty() {
        // Without a journal, fjall would not continue the sequence numbers of the tables.
        File::create_new(directory.join("0.jnl"))?;
    }
    journals.sort();
    Ok(journals.into_iter().map(|(_, path)| path).collect())
}

fn parse_number(path: &Path, suffix: &str) -> Option<u64> {
    path.file_name()?.to_str()?.strip_suffix(suffix)?.parse().ok()
}

fn has_journal_extension(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("jnl"))
}

/// A missing directory has no entries.
fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

fn restore_constant_file(path: &Path, content: &[u8]) -> io::Result<()> {
    if fs::read(path).is_ok_and(|bytes| bytes == content) {
        Ok(())
    } else {
        fs::write(path, content)
    }
}
