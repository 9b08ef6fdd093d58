//! The part of a directory tree that POSIX guarantees after a power loss.
//!
//! A file has the content of its last fsync, and a directory the entries of its last fsync. Both are
//! empty before their first.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

const CHUNK_BYTES: u64 = 1 << 16;

#[derive(Serialize, Deserialize)]
struct Entry {
    inode_id: String,
    is_directory: bool,
}

type Listing = BTreeMap<String, Entry>;

/// A directory tree, and the record of its durable state in a sibling directory.
///
/// For each inode, the record has a `content` or a `listing`. A `link` keeps a file's inode, by which
/// a node recognizes its safety log.
pub(crate) struct DurableTree {
    root: PathBuf,
    record_directory: PathBuf,
    listing_lock: Mutex<()>,
}

impl DurableTree {
    /// Creates `root` if it is absent.
    pub fn open(root: &Path) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        let root = root.canonicalize()?;
        let record_directory = root.with_added_extension("durable");
        fs::create_dir_all(&record_directory)?;
        Ok(Self { root, record_directory, listing_lock: Mutex::default() })
    }

    pub fn contains_path(&self, path: &Path) -> bool {
        path.starts_with(&self.root)
    }

    /// Returns the number of earlier calls, by any process.
    pub fn count_start(&self) -> io::Result<u64> {
        let path = self.record_directory.join("starts");
        let mut file = File::options().create(true).append(true).open(path)?;
        let start_count = file.metadata()?.len();
        file.write_all(b".").map(|()| start_count)
    }

    /// Returns `false` for a new root, and for one that has been replaced.
    pub fn has_record(&self) -> io::Result<bool> {
        self.get_record_path(&read_inode_id(&self.root)?, "listing").try_exists()
    }

    /// Makes the whole tree durable.
    pub fn record_tree(&self) -> io::Result<()> {
        // The root comes last, so an interrupted call leaves the earlier record in effect.
        list_tree(&self.root)?.iter().try_for_each(|path| self.record_fsync(path))
    }

    /// Makes the file or directory at `path` durable.
    pub fn record_fsync(&self, path: &Path) -> io::Result<()> {
        let inode_id = read_inode_id(path)?;
        if !path.is_dir() {
            return copy_changes(path, &self.get_record_path(&inode_id, "content")).map(drop);
        }
        let _guard = self.listing_lock.lock();
        let listing = loop {
            match self.link_entries(path) {
                // Another thread has renamed or removed an entry.
                Err(error) if error.kind() == ErrorKind::NotFound && path.exists() => {}
                result => break result?,
            }
        };
        let temporary_path = self.record_directory.join("new.listing");
        fs::write(&temporary_path, serde_json::to_vec(&listing)?)?;
        fs::rename(temporary_path, self.get_record_path(&inode_id, "listing"))
    }

    /// Resets the tree to its record. Returns each path that has lost its entry or some content.
    pub fn drop_unsynced_writes(&self) -> io::Result<Vec<PathBuf>> {
        let mut old_paths = list_tree(&self.root)?;
        for path in old_paths.iter().filter(|&path| *path != self.root) {
            if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }?;
        }
        let changed_paths = self.restore_directory(&self.root, &read_inode_id(&self.root)?)?;
        self.record_tree()?;
        old_paths.retain(|path| !path.exists() || changed_paths.contains(path));
        Ok(old_paths)
    }

    fn get_record_path(&self, inode_id: &str, extension: &str) -> PathBuf {
        self.record_directory.join(inode_id).with_extension(extension)
    }

    fn link_entries(&self, directory: &Path) -> io::Result<Listing> {
        let mut listing = Listing::new();
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let (path, is_directory) = (entry.path(), entry.file_type()?.is_dir());
            let mut inode_id = read_inode_id(&path)?;
            if !is_directory && !self.get_record_path(&inode_id, "link").exists() {
                // Another thread may have replaced the file since `inode_id` was read.
                let temporary_path = self.record_directory.join("new.link");
                _ = fs::remove_file(&temporary_path);
                fs::hard_link(&path, &temporary_path)?;
                inode_id = read_inode_id(&temporary_path)?;
                fs::rename(temporary_path, self.get_record_path(&inode_id, "link"))?;
            }
            let name = entry.file_name().to_string_lossy().into_owned();
            listing.insert(name, Entry { inode_id, is_directory });
        }
        Ok(listing)
    }

    /// Fills the empty `directory`, and returns the files whose content has changed.
    fn restore_directory(&self, directory: &Path, inode_id: &str) -> io::Result<Vec<PathBuf>> {
        let listing: Listing = match fs::read(self.get_record_path(inode_id, "listing")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Listing::new(),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        let mut changed_paths = Vec::new();
        for (name, Entry { inode_id, is_directory }) in listing {
            let path = directory.join(name);
            if is_directory {
                fs::create_dir(&path)?;
                changed_paths.extend(self.restore_directory(&path, &inode_id)?);
                continue;
            }
            fs::hard_link(self.get_record_path(&inode_id, "link"), &path)?;
            let content_path = self.get_record_path(&inode_id, "content");
            open_or_create_file(&content_path)?;
            changed_paths.extend(copy_changes(&content_path, &path)?.then_some(path));
        }
        Ok(changed_paths)
    }
}

/// The creation time distinguishes the uses of one inode number.
fn read_inode_id(path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    let age = metadata.created()?.duration_since(UNIX_EPOCH).map_err(io::Error::other)?;
    Ok(format!("{}-{}", metadata.ino(), age.as_nanos()))
}

/// Returns `root` and every path below it, each directory after its entries.
fn list_tree(root: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = walkdir::WalkDir::new(root).contents_first(true).into_iter();
    entries.map(|entry| Ok(entry?.into_path())).collect()
}

fn open_or_create_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Makes `target_path` equal to `source_path`, and returns whether they differed. An interruption
/// leaves some of the changes, as one of an fsync does.
fn copy_changes(source_path: &Path, target_path: &Path) -> io::Result<bool> {
    let (source, target) = (File::open(source_path)?, open_or_create_file(target_path)?);
    target.lock()?;
    let (mut offset, old_size_bytes, mut has_changed) = (0, target.metadata()?.len(), false);
    let (mut chunk, mut old_chunk) = (Vec::new(), Vec::new());
    while (&source).take(CHUNK_BYTES).read_to_end(&mut chunk)? > 0 {
        // The cursor is at `offset`, or else `offset` has passed `old_size_bytes`.
        let compared_bytes = old_size_bytes.saturating_sub(offset).min(chunk.len() as u64);
        (&target).take(compared_bytes).read_to_end(&mut old_chunk)?;
        if chunk != old_chunk {
            target.write_all_at(&chunk, offset)?;
            has_changed = true;
        }
        offset += chunk.len() as u64;
        chunk.clear();
        old_chunk.clear();
    }
    target.set_len(offset)?;
    Ok(has_changed || offset != old_size_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tree() -> (DurableTree, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let tree = DurableTree::open(&directory.path().join("data")).unwrap();
        assert!(!tree.has_record().unwrap());
        tree.record_tree().unwrap();
        (tree, directory)
    }

    #[test]
    fn keeps_the_inode_and_only_the_synced_content() {
        let (tree, _directory) = create_tree();
        let (path, synced_bytes) = (tree.root.join("log"), vec![1; 100_000]);
        fs::write(&path, &synced_bytes).unwrap();
        [&path, &tree.root].into_iter().for_each(|path| tree.record_fsync(path).unwrap());
        let inode_id = read_inode_id(&path).unwrap();
        for size_bytes in [10, 100_000, 200_000] {
            fs::write(&path, vec![2; size_bytes]).unwrap();
            assert_eq!(tree.drop_unsynced_writes().unwrap(), std::slice::from_ref(&path));
            assert!(fs::read(&path).unwrap() == synced_bytes, "size_bytes {size_bytes}");
        }
        assert_eq!(read_inode_id(&path).unwrap(), inode_id);
        assert!(tree.drop_unsynced_writes().unwrap().is_empty());
    }

    #[test]
    fn keeps_only_the_entries_of_synced_directories() {
        let (tree, _directory) = create_tree();
        let directory = tree.root.join("blocks");
        let [old_path, new_path, empty_path] = ["a", "b", "c"].map(|name| directory.join(name));
        fs::create_dir(&directory).unwrap();
        [&old_path, &empty_path].into_iter().for_each(|path| fs::write(path, "old").unwrap());
        for path in [&old_path, &directory, &tree.root] {
            tree.record_fsync(path).unwrap();
        }
        fs::write(&new_path, "new").unwrap();
        tree.record_fsync(&new_path).unwrap();
        fs::rename(&new_path, &old_path).unwrap();
        fs::write(&new_path, "new").unwrap();
        tree.drop_unsynced_writes().unwrap();
        let contents = [old_path, new_path, empty_path].map(|path| fs::read_to_string(path).ok());
        assert_eq!(contents, [Some("old".into()), None, Some(String::new())]);
    }
}
