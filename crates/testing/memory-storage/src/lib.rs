//! An in-memory [`FileSystem`](dervanta_storage::FileSystem) whose faults follow from a seed.
//!
//! It gives only the guarantees of POSIX. After a power loss, each unsynced sector, size and
//! directory change independently may or may not have reached the disk.

mod content;
mod disk;
mod extents;
mod file;
mod namespace;
mod system_calls;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dervanta_storage::StoragePath;
use parking_lot::Mutex;
use rand::RngExt;

use self::disk::{Disk, WriteFault};

/// The probabilities with which unsynced data survives. Each power loss selects one.
const SURVIVAL_PROBABILITIES: [f64; 4] = [0.0, 0.5, 0.9, 1.0];

/// One disk. Clones share it.
///
/// A *write* is any call that changes or syncs a file or a directory.
#[derive(Debug, Clone)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

impl MemoryFileSystem {
    /// Creates an empty file system.
    pub fn new(seed: u64) -> Self {
        Self { disk: Arc::new(Mutex::new(Disk::new(seed))) }
    }

    /// Returns `path` on this file system.
    pub fn get_path(&self, path: impl AsRef<Path>) -> StoragePath {
        StoragePath::new(Arc::new(self.clone()), path)
    }

    /// Returns the number of attempted writes.
    pub fn get_write_count(&self) -> u64 {
        self.disk.lock().write_count
    }

    /// Returns the number of syncs of files and directories.
    pub fn get_sync_count(&self) -> u64 {
        self.disk.lock().sync_count
    }

    /// Lets `write_count` more writes succeed. All later ones fail without an effect, as if the
    /// process had ended, until [`Self::clear_write_fault`] or a power loss.
    pub fn stop_at_write(&self, write_count: u64) {
        self.set_write_fault(write_count, WriteFault::Stop);
    }

    /// Lets `write_count` more writes succeed, and fails only the next one with `EIO`. It may store
    /// a prefix of its bytes. If it is a sync, its sectors stay readable but never become durable.
    pub fn fail_at_write(&self, write_count: u64) {
        self.set_write_fault(write_count, WriteFault::Error);
    }

    fn set_write_fault(&self, write_count: u64, fault: WriteFault) {
        let mut disk = self.disk.lock();
        disk.write_fault = Some((disk.write_count + write_count, fault));
    }

    /// Returns whether a write has reached the fault of [`Self::stop_at_write`] or [`Self::fail_at_write`].
    pub fn has_write_failed(&self) -> bool {
        let disk = self.disk.lock();
        disk.write_fault.is_some_and(|(write_index, _)| write_index < disk.write_count)
    }

    /// Lets all writes succeed again, and keeps unsynced data, as the restart of a process does.
    pub fn clear_write_fault(&self) {
        let mut disk = self.disk.lock();
        (disk.write_fault, disk.interrupted_directory_id) = (None, None);
    }

    /// If [`Self::stop_at_write`] has interrupted the sync of a directory, returns a read-only view
    /// without the change of that directory which preceded the sync.
    pub fn view_without_interrupted_change(&self) -> Option<Self> {
        let (disk, mut view) = (self.disk.lock(), Disk::new(0));
        view.namespace = disk.namespace.copy_before_last_change(disk.interrupted_directory_id?)?;
        view.damaged_inode_paths.clone_from(&disk.damaged_inode_paths);
        view.write_fault = Some((0, WriteFault::Stop));
        Some(Self { disk: Arc::new(Mutex::new(view)) })
    }

    /// Loses a random part of what is unsynced, and clears the write fault. Drop all open files first.
    pub fn lose_power(&self) {
        let index = self.disk.lock().rng.random_range(0..SURVIVAL_PROBABILITIES.len());
        self.lose_power_with(SURVIVAL_PROBABILITIES[index]);
    }

    /// Performs [`Self::lose_power`], and keeps each unsynced part with `survival_probability`.
    pub fn lose_power_with(&self, survival_probability: f64) {
        let disk = &mut *self.disk.lock();
        disk.namespace.lose_power(survival_probability, &mut disk.rng);
        (disk.write_fault, disk.interrupted_directory_id) = (None, None);
    }

    /// Flips one bit of the file at `path`, or overwrites one sector with zeros or random bytes.
    pub fn corrupt_file(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let disk = &mut *self.disk.lock();
        disk.namespace.find_file(path.as_ref())?.lock().content.corrupt_sector(&mut disk.rng);
        Ok(())
    }

    /// Sets whether reads of the file at `path` fail with `EIO`. A replacement of the file is readable.
    pub fn set_unreadable(&self, path: impl AsRef<Path>, is_unreadable: bool) -> io::Result<()> {
        self.disk.lock().namespace.find_file(path.as_ref())?.lock().is_unreadable = is_unreadable;
        Ok(())
    }

    /// Sets whether every call that resolves `path` fails with `EBADMSG`, as for a damaged inode.
    pub fn set_inode_damaged(&self, path: impl AsRef<Path>, is_damaged: bool) {
        let paths = &mut self.disk.lock().damaged_inode_paths;
        paths.retain(|other| other != path.as_ref());
        paths.extend(is_damaged.then(|| path.as_ref().into()));
    }

    /// Returns the paths of all files at or below `path`, in ascending order.
    pub fn list_files(&self, path: impl AsRef<Path>) -> Vec<PathBuf> {
        let files = self.disk.lock().namespace.list_files(path.as_ref());
        files.into_iter().map(|(path, _)| path).collect()
    }
}
