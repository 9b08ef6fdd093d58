//! The append-only log of what a validator has signed.
//!
//! The header holds the synced size of the file. It is updated after each fdatasync, so it never
//! exceeds what is durable. A second fdatasync makes it durable before any record counts as synced.
//! An invalid record below that size is corruption; an invalid record at or above it starts a torn
//! tail.
//!
//! A log also holds the identity of its own file, by which a restored copy is recognized.

mod file_identity;

use self::file_identity::FileIdentity;
use crate::error::{Result, StorageError};
use crate::file_system::{DataFile, StagedFile, StoragePath};
use crate::header::{DATA_OFFSET, HeaderFormat};
use crate::record::{Record, read_record, validate_payload_size, write_record};
use crate::write_guard::WriteGuard;

/// Maximum size of one record in a [`SafetyLog`].
pub const MAX_SAFETY_RECORD_BYTES: usize = 24 << 20;

const FILE_MODE: u32 = 0o600;

/// The only field is the synced size in bytes.
const HEADER_FORMAT: HeaderFormat<1> = HeaderFormat { magic: *b"DRVNSAFE", version: 1 };

/// Outcome of [`SafetyLog::open`].
#[derive(Debug)]
pub enum OpenedSafetyLog {
    /// Every synced record is present.
    Intact {
        /// The log, ready for appends.
        log: SafetyLog,
        /// The synced records, then the longest valid prefix of the unsynced ones. All are durable.
        records: Vec<Vec<u8>>,
    },
    /// The file does not exist.
    Missing,
    /// Synced data is damaged. The file is left unchanged.
    Corrupt {
        /// The path and the check that failed.
        cause: String,
    },
}

/// The result of comparing a log's stored file identity with that of its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogOrigin {
    /// The records were written to this file.
    Original,
    /// They were written to another file, which may have had later records.
    Copy,
    /// The log stores no identity, like those of the releases before protocol version 3.
    Unknown,
}

/// An append-only sequence of records in one file.
#[derive(Debug)]
pub struct SafetyLog {
    log_file: LogFile,
    write_guard: WriteGuard,
}

impl SafetyLog {
    /// Atomically and durably replaces the file at `path` with a log of `records`, with mode 0600.
    pub fn create(path: impl Into<StoragePath>, records: &[Vec<u8>]) -> Result<Self> {
        LogFile::create(&path.into(), records, Binding::OwnFile).map(Self::new)
    }

    /// Returns the origin of the log at `path`, or `None` if it does not exist. It writes nothing.
    pub fn read_origin(path: impl Into<StoragePath>) -> Result<Option<LogOrigin>> {
        match DataFile::open_read_only(&path.into()) {
            Err(error) if error.is_file_missing() => Ok(None),
            file => Ok(Some(Binding::read_stored(&file?)?.get_origin())),
        }
    }

    /// Loads the log at `path` and discards a torn tail.
    ///
    /// An I/O failure or an unknown format version is an error, not [`OpenedSafetyLog::Corrupt`],
    /// so that the caller does not replace a log that may be intact.
    pub fn open(path: impl Into<StoragePath>) -> Result<OpenedSafetyLog> {
        let file = match DataFile::open_writable(&path.into()) {
            Err(error) if error.is_file_missing() => return Ok(OpenedSafetyLog::Missing),
            result => result?,
        };
        match LogFile::recover(file) {
            Ok((log_file, records)) => {
                Ok(OpenedSafetyLog::Intact { log: Self::new(log_file), records })
            }
            Err(error) if error.is_corruption() => {
                Ok(OpenedSafetyLog::Corrupt { cause: error.to_string() })
            }
            Err(error) => Err(error),
        }
    }

    fn new(log_file: LogFile) -> Self {
        Self { write_guard: WriteGuard::new(log_file.file.get_path()), log_file }
    }

    /// Appends `record`, which is durable after the next [`sync`](Self::sync).
    pub fn append(&mut self, record: &[u8]) -> Result<()> {
        self.write_guard.run_write(|| self.log_file.append(record))
    }

    /// Makes every record durable with two fdatasyncs, or with none if they already are.
    pub fn sync(&mut self) -> Result<()> {
        self.write_guard.run_write(|| self.log_file.sync())
    }

    /// Atomically and durably replaces all records, including unsynced ones, with `records`,
    /// and binds the log to its new file.
    pub fn rewrite(&mut self, records: &[Vec<u8>]) -> Result<()> {
        let path = self.log_file.file.get_storage_path();
        self.log_file =
            self.write_guard.run_write(|| LogFile::create(path, records, Binding::OwnFile))?;
        Ok(())
    }

    /// Returns what the stored identity says about the log's file.
    pub fn get_origin(&self) -> LogOrigin {
        self.log_file.origin
    }

    /// Returns the size of the file, including the 4 KiB header and unsynced records.
    pub fn get_size_bytes(&self) -> u64 {
        self.log_file.size_bytes
    }
}

/// The identity that a file stores.
#[derive(Clone, Copy)]
enum Binding {
    None,
    OwnFile,
    OtherFile(FileIdentity),
}

impl Binding {
    fn read_stored(file: &DataFile) -> Result<Self> {
        let identity = FileIdentity::inspect_file(file)?;
        Ok(match FileIdentity::read_stored(file)? {
            None => Self::None,
            Some(stored) if stored.contradicts(&identity) => Self::OtherFile(stored),
            Some(_) => Self::OwnFile,
        })
    }

    fn get_origin(self) -> LogOrigin {
        match self {
            Self::None => LogOrigin::Unknown,
            Self::OwnFile => LogOrigin::Original,
            Self::OtherFile(_) => LogOrigin::Copy,
        }
    }
}

#[derive(Debug)]
struct LogFile {
    file: DataFile,
    record_count: u64,
    size_bytes: u64,
    is_synced: bool,
    origin: LogOrigin,
}

impl LogFile {
    fn new_empty(file: DataFile, binding: Binding) -> Self {
        let origin = binding.get_origin();
        Self { file, record_count: 0, size_bytes: DATA_OFFSET, is_synced: true, origin }
    }

    fn create(path: &StoragePath, records: &[Vec<u8>], binding: Binding) -> Result<Self> {
        let staged = StagedFile::create(path, FILE_MODE)?;
        // If root repairs a service's log, the service must still be able to open it. No other
        // user can give a file away, or needs to.
        _ = path.get_file_system().inherit_owner(staged.file.get_path());
        let mut log_file = Self::new_empty(staged.file.clone(), binding);
        records.iter().try_for_each(|record| log_file.append(record))?;
        HEADER_FORMAT.initialize_header(&staged.file, [log_file.size_bytes])?;
        match binding {
            Binding::None => {}
            Binding::OwnFile => {
                FileIdentity::inspect_file(&staged.file)?.write_stored(&staged.file)?
            }
            Binding::OtherFile(identity) => identity.write_stored(&staged.file)?,
        }
        Ok(Self { file: staged.publish(path)?, is_synced: true, ..log_file })
    }

    fn recover(file: DataFile) -> Result<(Self, Vec<Vec<u8>>)> {
        let (synced_bytes, header_error) = match HEADER_FORMAT.read_header(&file) {
            Ok([synced_bytes]) => (synced_bytes, None),
            // A failed update follows the fdatasync of the whole file.
            Err(error) if error.is_corruption() && file.read_size_bytes()? > DATA_OFFSET => {
                (file.read_size_bytes()?, Some(error))
            }
            Err(error) => return Err(error),
        };
        let binding = Binding::read_stored(&file)?;
        let mut log_file = Self::new_empty(file, binding);
        let (mut records, mut boundaries) = (Vec::new(), Vec::new());
        loop {
            boundaries.push([log_file.size_bytes]);
            match log_file.read_next_record() {
                Ok(payload) => records.push(payload),
                Err(error) if error.is_corruption() && log_file.size_bytes >= synced_bytes => break,
                Err(error) => return Err(error),
            }
        }
        let path = log_file.file.get_storage_path();
        let needs_header = match header_error {
            Some(error)
                if !HEADER_FORMAT.is_partial_update(
                    &log_file.file,
                    boundaries.into_iter(),
                    [synced_bytes],
                )? =>
            {
                return Err(error);
            }
            error => error.is_some(),
        };
        if needs_header || log_file.file.read_size_bytes()? != synced_bytes {
            // An fsync is not sufficient for the tail: if the previous process stopped on a failed
            // fsync, the page cache can hold records that are marked clean but are not on disk.
            return Ok((Self::create(path, &records, binding)?, records));
        }
        log_file.file.sync_data()?;
        path.get_parent().sync_directory()?;
        Ok((log_file, records))
    }

    fn read_next_record(&mut self) -> Result<Vec<u8>> {
        let Record { sequence, payload, end_offset } =
            read_record(&self.file, self.size_bytes, MAX_SAFETY_RECORD_BYTES)?;
        if sequence != self.record_count {
            let cause = format!("record {} has sequence number {sequence}", self.record_count);
            return Err(StorageError::new_corrupt(self.file.get_path(), cause));
        }
        self.record_count += 1;
        self.size_bytes = end_offset;
        Ok(payload)
    }

    fn append(&mut self, payload: &[u8]) -> Result<()> {
        validate_payload_size(self.file.get_path(), payload, MAX_SAFETY_RECORD_BYTES)?;
        self.size_bytes = write_record(&self.file, self.size_bytes, self.record_count, payload)?;
        self.record_count += 1;
        self.is_synced = false;
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        if !self.is_synced {
            self.file.sync_data()?;
            HEADER_FORMAT.update_header(&self.file, [self.size_bytes])?;
            // After a power loss, an older header would make damage to these records look like a
            // torn tail, and the validator would forget a vote that it has sent.
            self.file.sync_data()?;
            self.is_synced = true;
        }
        Ok(())
    }
}
