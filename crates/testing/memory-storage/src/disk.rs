//! The state that a file system and its open files share.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::content::Content;
use crate::namespace::{Entry, Inode, Namespace, SharedInode};

/// The error number of a failed device.
const EIO: i32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteFault {
    /// This write and all later ones fail without an effect.
    Stop,
    /// Only this write fails, and it may have a partial effect.
    Error,
}

impl From<WriteFault> for io::Error {
    fn from(fault: WriteFault) -> Self {
        match fault {
            WriteFault::Stop => Self::other("the file system has stopped at an injected fault"),
            WriteFault::Error => create_device_error(),
        }
    }
}

pub(crate) fn create_device_error() -> io::Error {
    io::Error::from_raw_os_error(EIO)
}

pub(crate) struct Disk {
    pub namespace: Namespace,
    pub rng: ChaCha8Rng,
    pub write_count: u64,
    pub sync_count: u64,
    /// A fault, with the value of `write_count` at which it occurs.
    pub write_fault: Option<(u64, WriteFault)>,
    /// The ID of the directory whose sync was the write at which [`WriteFault::Stop`] began.
    pub interrupted_directory_id: Option<u64>,
    /// By directory ID.
    pub locks: BTreeMap<u64, Weak<()>>,
    pub damaged_inode_paths: Vec<PathBuf>,
    last_id: u64,
}

impl std::fmt::Debug for Disk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Disk")
            .field("write_count", &self.write_count)
            .finish_non_exhaustive()
    }
}

impl Disk {
    pub fn check_inode(&self, path: &Path) -> io::Result<()> {
        let is_damaged = self.damaged_inode_paths.iter().any(|other| other == path);
        if is_damaged { Err(rustix::io::Errno::BADMSG.into()) } else { Ok(()) }
    }

    pub fn new(seed: u64) -> Self {
        Self {
            namespace: Namespace::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            write_count: 0,
            sync_count: 0,
            write_fault: None,
            interrupted_directory_id: None,
            damaged_inode_paths: Vec::new(),
            locks: BTreeMap::new(),
            last_id: 0,
        }
    }

    /// Counts an operation that changes or syncs something, unless a fault prevents it.
    pub fn begin_write(&mut self) -> Result<(), WriteFault> {
        let write_index = self.write_count;
        self.write_count += 1;
        match self.write_fault {
            Some((index, WriteFault::Stop)) if index <= write_index => Err(WriteFault::Stop),
            Some((index, WriteFault::Error)) if index == write_index => Err(WriteFault::Error),
            _ => Ok(()),
        }
    }

    pub fn create_file(&mut self, path: &Path) -> io::Result<SharedInode> {
        self.last_id += 1;
        let inode = Inode { id: self.last_id, content: Content::default(), is_unreadable: false };
        let inode = Arc::new(Mutex::new(inode));
        self.namespace.insert_entry(path, Entry::File(inode.clone())).map(|()| inode)
    }

    pub fn create_directories(&mut self, directory: &Path) -> io::Result<()> {
        match self.namespace.find_directory(directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.create_directories(directory.parent().ok_or(error)?)?;
                self.last_id += 1;
                self.namespace.insert_entry(directory, Entry::Directory(self.last_id))
            }
            result => result.map(drop),
        }
    }
}
