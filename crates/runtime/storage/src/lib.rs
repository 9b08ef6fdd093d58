//! Durable stores of opaque bytes, on synchronous file I/O.
//!
//! - [`SafetyLog`] holds what a validator has signed.
//! - [`HeightLog`] holds one record for each height, such as the final block.
//! - [`SnapshotStore`] holds state snapshots, verifiable chunk by chunk.
//!
//! Every store repairs a torn, unsynced tail when it is opened, reports damage to synced data as
//! corruption, and refuses all writes after a failed write or fsync. A store assumes that it is
//! the only user of its files; [`DirectoryLock`] enforces that between processes. The file formats
//! are specified in `docs/spec/storage.md`.
//!
//! All I/O goes through the [`FileSystem`] of a [`StoragePath`], which tests replace.

mod error;
mod file_system;
mod header;
mod height_log;
mod lock;
mod record;
mod safety_log;
mod snapshot;
mod write_guard;

pub use error::{Result, StorageError};
pub use file_system::{
    DataFile, EntryKind, FileCursor, FileSystem, OpenFile, OpenMode, OsFileSystem, StagedFile,
    StoragePath, create_directory, create_directory_with_mode, get_fsync_time, read_file_within,
    set_fsync_delay, write_file_atomically,
};
pub use height_log::{HeightLog, HeightSet, MAX_HEIGHT_RECORD_BYTES};
pub use lock::DirectoryLock;
pub use record::{Payload, RecordReader};
pub use safety_log::{LogOrigin, MAX_SAFETY_RECORD_BYTES, OpenedSafetyLog, SafetyLog};
pub use snapshot::{
    MAX_SNAPSHOT_BYTES, SNAPSHOT_CHUNK_BYTES, SnapshotDownload, SnapshotManifest, SnapshotReader,
    SnapshotStore, SnapshotWriter,
};
