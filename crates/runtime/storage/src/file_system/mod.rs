//! File and directory operations with explicit durability.

mod cursor;
mod data_file;
mod height_directory;
mod interface;
mod operating_system;
mod path;

pub use self::cursor::FileCursor;
pub use self::data_file::{DataFile, StagedFile};
pub(crate) use self::height_directory::HeightDirectory;
pub use self::interface::{EntryKind, FileSystem, OpenFile, OpenMode};
pub use self::operating_system::{OsFileSystem, get_fsync_time, read_file_within, set_fsync_delay};
pub use self::path::StoragePath;
use crate::error::Result;

/// Mode of the files that hold public data.
pub(crate) const PUBLIC_FILE_MODE: u32 = 0o644;

/// Durably replaces the file at `path` with `bytes` and the permissions `mode`.
///
/// A crash leaves either the old or the new content. The new content is staged in `<path>.tmp`,
/// so calls for the same `path` must not overlap.
pub fn write_file_atomically(path: impl Into<StoragePath>, bytes: &[u8], mode: u32) -> Result<()> {
    let path = path.into();
    let staged = StagedFile::create(&path, mode)?;
    staged.file.write_at(0, bytes)?;
    staged.publish(&path).map(drop)
}

/// Durably creates `directory` and its missing ancestors.
pub fn create_directory(directory: impl Into<StoragePath>) -> Result<()> {
    create_directory_with_mode(directory, 0o777)
}

/// Performs [`create_directory`] with the permissions `mode`, less the umask.
pub fn create_directory_with_mode(directory: impl Into<StoragePath>, mode: u32) -> Result<()> {
    directory.into().create_directories(mode)
}
