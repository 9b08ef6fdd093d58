//! Directories, in the cache and on the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::content::Content;

const ROOT_ID: u64 = 0;

#[derive(Debug, Clone)]
pub(crate) struct Inode {
    pub id: u64,
    pub content: Content,
    pub is_unreadable: bool,
}

pub(crate) type SharedInode = Arc<Mutex<Inode>>;

#[derive(Debug, Clone)]
pub(crate) enum Entry {
    File(SharedInode),
    Directory(u64),
}

/// The ID of a directory, and a name in it.
pub(crate) type EntryKey = (u64, OsString);
/// Insertions and removals that reach the disk together, such as both halves of a rename.
type Change = Vec<(EntryKey, Option<Entry>)>;
type Entries = BTreeMap<EntryKey, Entry>;

#[derive(Debug, Default)]
pub(crate) struct Namespace {
    entries: Entries,
    durable_entries: Entries,
    /// What leads from `durable_entries` to `entries`, oldest first.
    unsynced_changes: Vec<Change>,
}

impl Namespace {
    pub fn find_entry(&self, path: &Path) -> io::Result<Entry> {
        path.components().try_fold(Entry::Directory(ROOT_ID), |parent, component| {
            match (parent, component) {
                (Entry::Directory(id), Component::Normal(name)) => {
                    self.get_entry(&(id, name.into())).cloned().ok_or(ErrorKind::NotFound.into())
                }
                (Entry::File(_), _) => Err(ErrorKind::NotADirectory.into()),
                (parent, Component::RootDir | Component::CurDir) => Ok(parent),
                _ => Err(ErrorKind::InvalidFilename.into()),
            }
        })
    }

    pub fn find_file(&self, path: &Path) -> io::Result<SharedInode> {
        match self.find_entry(path)? {
            Entry::File(inode) => Ok(inode),
            Entry::Directory(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub fn find_directory(&self, path: &Path) -> io::Result<u64> {
        match self.find_entry(path)? {
            Entry::Directory(id) => Ok(id),
            Entry::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    /// Returns the key of `path`, whose parent must exist.
    pub fn find_key(&self, path: &Path) -> io::Result<EntryKey> {
        let (parent, name) =
            path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidFilename)?;
        Ok((self.find_directory(parent)?, name.into()))
    }

    pub fn get_entry(&self, key: &EntryKey) -> Option<&Entry> {
        self.entries.get(key)
    }

    pub fn iter_entries(&self, directory_id: u64) -> impl Iterator<Item = (&OsString, &Entry)> {
        let range = (directory_id, OsString::new())..(directory_id + 1, OsString::new());
        self.entries.range(range).map(|((_, name), entry)| (name, entry))
    }

    /// Returns the files at or below `path`.
    pub fn list_files(&self, path: &Path) -> Vec<(PathBuf, SharedInode)> {
        match self.find_entry(path) {
            Ok(Entry::File(inode)) => vec![(path.into(), inode)],
            Ok(Entry::Directory(id)) => self
                .iter_entries(id)
                .flat_map(|(name, _)| self.list_files(&path.join(name)))
                .collect(),
            Err(_) => Vec::new(),
        }
    }

    /// Adds `entry` at `path`, which must not exist.
    pub fn insert_entry(&mut self, path: &Path, entry: Entry) -> io::Result<()> {
        let key = self.find_key(path)?;
        if self.entries.contains_key(&key) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.change_entries(vec![(key, Some(entry))]);
        Ok(())
    }

    pub fn remove_entry(&mut self, path: &Path) -> io::Result<()> {
        self.change_entries(vec![(self.find_key(path)?, None)]);
        Ok(())
    }

    pub fn change_entries(&mut self, change: Change) {
        apply_change(&mut self.entries, change.clone());
        self.unsynced_changes.push(change);
    }

    pub fn sync_directory(&mut self, directory_id: u64) {
        self.persist_changes(|change| change.iter().any(|((id, _), _)| *id == directory_id));
    }

    /// Returns the namespace before its last change, if that is unsynced and in `directory_id`.
    /// Both share their files.
    pub fn copy_before_last_change(&self, directory_id: u64) -> Option<Self> {
        let (last_change, changes) = self.unsynced_changes.split_last()?;
        last_change.iter().find(|((id, _), _)| *id == directory_id)?;
        let mut entries = self.durable_entries.clone();
        changes.iter().for_each(|change| apply_change(&mut entries, change.clone()));
        Some(Self { entries, ..Self::default() })
    }

    /// Keeps each unsynced change and sector with `survival_probability`.
    pub fn lose_power(&mut self, survival_probability: f64, rng: &mut ChaCha8Rng) {
        self.persist_changes(|_| rng.random_bool(survival_probability));
        self.unsynced_changes.clear();
        self.entries = self.durable_entries.clone();
        for (_, inode) in self.list_files(Path::new("/")) {
            inode.lock().content.lose_power(survival_probability, rng);
        }
    }

    /// Makes the selected changes durable, with every earlier change of the same names.
    fn persist_changes(&mut self, mut is_selected: impl FnMut(&Change) -> bool) {
        let mut keys = BTreeSet::new();
        let changes = std::mem::take(&mut self.unsynced_changes).into_iter().rev();
        let (persisted, unsynced): (Vec<_>, Vec<_>) = changes.partition(|change| {
            let is_persisted =
                is_selected(change) || change.iter().any(|(key, _)| keys.contains(key));
            if is_persisted {
                keys.extend(change.iter().map(|(key, _)| key.clone()));
            }
            is_persisted
        });
        for change in persisted.into_iter().rev() {
            apply_change(&mut self.durable_entries, change);
        }
        self.unsynced_changes = unsynced.into_iter().rev().collect();
    }
}

fn apply_change(entries: &mut Entries, change: Change) {
    for (key, entry) in change {
        match entry {
            Some(entry) => entries.insert(key, entry),
            None => entries.remove(&key),
        };
    }
}
