//! The system calls on which the stores are built.

use std::fmt::Debug;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// How [`FileSystem::open_file`] opens a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OpenMode {
    /// Opens an existing file for reads.
    ReadOnly,
    /// Opens an existing file for reads and writes.
    Writable,
    /// Opens a file for reads and writes, and creates it if it is missing.
    CreateIfMissing,
    /// Creates a file with exactly these permissions, and fails if it exists.
    CreateNew(u32),
}

/// The type of a directory entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EntryKind {
    /// A file with its size in bytes.
    File(u64),
    /// A directory.
    Directory,
}

/// A file system with the durability rules of POSIX: content is durable after a sync of its file,
/// and a creation, rename, link or removal after a sync of its directory.
pub trait FileSystem: Debug + Send + Sync {
    /// Opens the file at `path`.
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>>;

    /// Returns what `path` refers to.
    fn read_entry_kind(&self, path: &Path) -> io::Result<EntryKind>;

    /// Returns the inode number, the creation time in nanoseconds and a checksum of the disk's
    /// serial number. A field is 0 if the system does not report it.
    fn read_file_identity(&self, path: &Path) -> io::Result<[u64; 3]>;

    /// Gives the file at `path` to the owner of its directory.
    fn inherit_owner(&self, path: &Path) -> io::Result<()>;

    /// Sets the permission bits `mode` of `path`, and clears none.
    fn add_permissions(&self, path: &Path, mode: u32) -> io::Result<()>;

    /// Atomically moves `old_path` to `new_path`, and replaces a file there.
    fn rename_entry(&self, old_path: &Path, new_path: &Path) -> io::Result<()>;

    /// Adds the hard link `link_path` to the file at `path`.
    fn link_file(&self, path: &Path, link_path: &Path) -> io::Result<()>;

    /// Removes the file at `path`. Open handles stay usable.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Creates `directory` and its missing ancestors with the permissions `mode`, less the umask.
    fn create_directories(&self, directory: &Path, mode: u32) -> io::Result<()>;

    /// Removes `directory` with its content.
    fn remove_directory(&self, directory: &Path) -> io::Result<()>;

    /// Returns the paths of the entries of `directory`, in any order.
    fn list_directory(&self, directory: &Path) -> io::Result<Vec<PathBuf>>;

    /// Makes the entries of `directory` durable.
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;

    /// Locks `directory` until the result is dropped, or fails with [`io::ErrorKind::WouldBlock`].
    fn lock_directory(&self, directory: &Path) -> io::Result<Box<dyn Debug + Send + Sync>>;
}

/// A handle of a file. All I/O is positional.
pub trait OpenFile: Debug + Send + Sync {
    /// Returns the size of the file.
    fn read_size_bytes(&self) -> io::Result<u64>;

    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Truncates the file, or extends it with zeros.
    fn set_size(&self, size_bytes: u64) -> io::Result<()>;

    /// Makes the content and the size durable.
    fn sync_data(&self) -> io::Result<()>;

    /// Makes the content and all metadata durable.
    fn sync_all(&self) -> io::Result<()>;
}
