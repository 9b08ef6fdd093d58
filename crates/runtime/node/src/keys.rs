//! The key directory: a validator's identity seed and its safety log.
//!
//! The two are created together and live outside the data directory, so that restoring or deleting
//! the data never makes a validator forget what it has signed.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use dervanta_crypto::{Ed25519PublicKey, serde_array};
use dervanta_membership::Identity;
use dervanta_storage::{
    DirectoryLock, LogOrigin, OpenedSafetyLog, SafetyLog, StorageError, create_directory_with_mode,
    read_file_within, write_file_atomically,
};
use dervanta_types::ChainId;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

const IDENTITY_FILE_NAME: &str = "identity.key";
const SAFETY_LOG_FILE_NAME: &str = "safety.log";
/// The public identity key to which the safety log belongs, as a JSON string.
const LOG_OWNER_FILE_NAME: &str = "safety-log-owner.json";
const CHAIN_FILE_NAME: &str = "chain.json";
/// An empty file in a directory whose identity has been copied for a relaunch.
const SUCCESSOR_FILE_NAME: &str = "has-successor";
const IDENTITY_FILE_VERSION: u32 = 1;
const CHAIN_FILE_VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 4096;
/// `init` writes the safety log within this time after the key.
const MAX_CREATION_SECONDS: i64 = 30;

/// Reason that a key directory cannot be created or opened.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum KeyError {
    #[error("cannot access {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path} already exists; keys and safety logs are never overwritten")]
    AlreadyExists { path: PathBuf },
    /// It omits the parser's message, which could quote the seed.
    #[error("{path} is not an identity file of version {IDENTITY_FILE_VERSION}")]
    Malformed { path: PathBuf },
    #[error(
        "{path} names chain {actual}, not {expected}, so the safety log beside it is of another \
         chain. Correct the genesis directory, or use a new key directory for this chain"
    )]
    OtherChain { path: PathBuf, actual: ChainId, expected: ChainId },
    #[error(
        "cannot parse {path}: {cause}. If this key directory has been used on no other chain, delete \
         that file; the node writes it again"
    )]
    MalformedChainFile { path: PathBuf, cause: String },
    #[error(
        "{log_path} belongs to identity key {actual}, but identity.key has {expected}, so the log \
         lacks this validator's votes. Restore the other identity.key, or delete that log"
    )]
    OtherIdentity { log_path: PathBuf, actual: Ed25519PublicKey, expected: Ed25519PublicKey },
    #[error(
        "cannot parse {path}: {cause}. If this key directory has had no other identity.key, delete \
         that file; the node writes it again"
    )]
    MalformedOwnerFile { path: PathBuf, cause: serde_json::Error },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

#[derive(Serialize, Deserialize, ZeroizeOnDrop)]
struct IdentityFile {
    version: u32,
    #[serde(with = "serde_array")]
    seed: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct ChainFile {
    version: u32,
    chain_id: ChainId,
}

/// Whether an identity may have signed before its key directory is created.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SigningHistory {
    /// It has signed nothing, so an empty safety log is complete.
    Unused,
    /// It gets no safety log, so its node waits for a restart fence before it votes.
    Unknown,
}

/// A key directory whose identity is loaded.
#[derive(Debug)]
pub struct KeyDirectory {
    directory: PathBuf,
    identity: Identity,
}

impl KeyDirectory {
    /// Creates a random identity and its empty safety log. Fails if either file exists.
    pub fn create(directory: &Path) -> Result<Self, KeyError> {
        Self::create_from_seed(directory, &Zeroizing::new(rand::random()), SigningHistory::Unused)
    }

    /// Creates the identity of `seed`. Fails if it or a safety log exists.
    pub fn create_from_seed(
        directory: &Path,
        seed: &[u8; 32],
        history: SigningHistory,
    ) -> Result<Self, KeyError> {
        create_directory_with_mode(directory, 0o700)?;
        let _lock = DirectoryLock::acquire(directory)?;
        let paths = [IDENTITY_FILE_NAME, SAFETY_LOG_FILE_NAME].map(|name| directory.join(name));
        if let Some(path) = paths.iter().find(|path| path.symlink_metadata().is_ok()) {
            return Err(KeyError::AlreadyExists { path: path.clone() });
        }
        let [identity_path, safety_log_path] = paths;
        let file = IdentityFile { version: IDENTITY_FILE_VERSION, seed: *seed };
        let bytes = Zeroizing::new(serde_json::to_vec(&file).expect("the file has a JSON form"));
        // A crash between the two writes leaves a key with no log, which a node treats as
        // incomplete.
        write_file_atomically(identity_path, &bytes, 0o600)?;
        let keys = Self { directory: directory.to_owned(), identity: Identity::from_seed(seed) };
        keys.bind_safety_log_owner()?;
        if history == SigningHistory::Unused {
            SafetyLog::create(safety_log_path, &[])?;
        }
        Ok(keys)
    }

    /// Creates the identity of `source_directory` in `directory`, for a relaunched chain. An earlier
    /// copy that no node has used is kept.
    ///
    /// Only the first copy from an original directory gets a safety log. Any other may replace one
    /// that has voted on the new chain.
    pub fn copy_identity(source_directory: &Path, directory: &Path) -> Result<Self, KeyError> {
        let source = read_identity_file(source_directory)?;
        if read_identity_file(directory).is_ok_and(|file| file.seed == source.seed) {
            let _lock = DirectoryLock::acquire(directory)?;
            let log = SafetyLog::open(directory.join(SAFETY_LOG_FILE_NAME))?;
            if matches!(log, OpenedSafetyLog::Missing)
                || matches!(log, OpenedSafetyLog::Intact { records, .. } if records.is_empty())
            {
                let keys = Self::open(directory)?;
                return keys.check_safety_log_owner().map(|_| keys);
            }
        }
        let keys = Self::create_from_seed(directory, &source.seed, SigningHistory::Unknown)?;
        let marker_path = source_directory.join(SUCCESSOR_FILE_NAME);
        let origin = SafetyLog::read_origin(source_directory.join(SAFETY_LOG_FILE_NAME))?;
        // A read-only source cannot record its successor.
        if origin == Some(LogOrigin::Original)
            && Self::open(source_directory)?.check_safety_log_owner().is_ok()
            && !marker_path.exists()
            && write_file_atomically(marker_path, &[], 0o600).is_ok()
        {
            SafetyLog::create(keys.get_safety_log_path(), &[])?;
        }
        Ok(keys)
    }

    /// Returns whether `directory` holds an identity file.
    pub fn has_identity(directory: &Path) -> bool {
        directory.join(IDENTITY_FILE_NAME).exists()
    }

    /// Loads the identity in `directory`. The safety log is not read, and may be missing.
    pub fn open(directory: &Path) -> Result<Self, KeyError> {
        let file = read_identity_file(directory)?;
        Ok(Self { directory: directory.to_owned(), identity: Identity::from_seed(&file.seed) })
    }

    /// Loads the identity in `directory`, or creates one with its safety log if there is none.
    pub fn open_or_create(directory: &Path) -> Result<Self, KeyError> {
        match Self::open(directory) {
            Err(KeyError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                Self::create(directory)
            }
            result => result,
        }
    }

    /// Returns whether the directory is bound to `chain_id`, and fails if it is bound to another.
    pub fn check_chain(&self, chain_id: ChainId) -> Result<bool, KeyError> {
        let path = self.directory.join(CHAIN_FILE_NAME);
        let bytes = match read_file_within(&path, MAX_FILE_BYTES) {
            Ok(bytes) => bytes,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(false),
            Err(cause) => return Err(KeyError::Io { path, cause }),
        };
        let cause = match serde_json::from_slice(&bytes) {
            Ok(ChainFile { version: CHAIN_FILE_VERSION, chain_id: actual }) => {
                let error = KeyError::OtherChain { path, actual, expected: chain_id };
                return if actual == chain_id { Ok(true) } else { Err(error) };
            }
            Ok(ChainFile { version, .. }) => {
                format!("version is {version}; expected {CHAIN_FILE_VERSION}")
            }
            Err(_) if bytes.is_empty() => "the file is empty".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(KeyError::MalformedChainFile { path, cause })
    }

    /// Binds the directory to `chain_id`, unless it is bound to another chain.
    ///
    /// A replica does not verify the certificates in its safety log again, so it would take those
    /// of another chain for its own.
    pub fn bind_chain(&self, chain_id: ChainId) -> Result<(), KeyError> {
        if !self.check_chain(chain_id)? {
            let file = ChainFile { version: CHAIN_FILE_VERSION, chain_id };
            let bytes = serde_json::to_vec(&file).expect("the file has a JSON form");
            write_file_atomically(self.directory.join(CHAIN_FILE_NAME), &bytes, 0o600)?;
        }
        Ok(())
    }

    /// Returns whether the safety log is bound to this identity, and fails if it is another's. The
    /// releases up to protocol version 4 stored no owner.
    pub fn check_safety_log_owner(&self) -> Result<bool, KeyError> {
        let (path, log_path) =
            (self.directory.join(LOG_OWNER_FILE_NAME), self.get_safety_log_path());
        let bytes = match log_path.metadata().and_then(|_| read_file_within(&path, MAX_FILE_BYTES))
        {
            Ok(bytes) => bytes,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(false),
            Err(cause) => return Err(KeyError::Io { path, cause }),
        };
        let expected = self.identity.signing_key.get_public_key();
        match serde_json::from_slice(&bytes) {
            Ok(actual) if actual == expected => Ok(true),
            Ok(actual) => Err(KeyError::OtherIdentity { log_path, actual, expected }),
            Err(cause) => Err(KeyError::MalformedOwnerFile { path, cause }),
        }
    }

    /// Returns whether `identity.key` may have been replaced since the last write of the safety log.
    pub(crate) fn is_identity_newer_than_log(&self) -> Result<bool, KeyError> {
        let [key, log] = self.read_key_and_log_metadata()?;
        // A restore can preserve the modification time, and then shows only in the inode's times. A
        // recursive chown changes the inodes of both files, whereas a log's own rename follows its write.
        let has_only_key_changed = log.ctime() <= log.mtime() + 1
            && (key.ctime(), key.ctime_nsec()) > (log.ctime(), log.ctime_nsec());
        let content_time = key.modified().ok().max(key.created().ok());
        Ok(has_only_key_changed || content_time > log.modified().ok())
    }

    /// Returns whether `identity.key` has a modification time from before the creation of its file, or
    /// from long before that of the safety log. `init` leaves neither.
    pub(crate) fn is_identity_restored(&self) -> Result<bool, KeyError> {
        let [key, log] = self.read_key_and_log_metadata()?;
        Ok(key.mtime() + MAX_CREATION_SECONDS < log.mtime()
            || key
                .modified()
                .ok()
                .zip(key.created().ok())
                .is_some_and(|(write, birth)| write < birth))
    }

    fn read_key_and_log_metadata(&self) -> Result<[Metadata; 2], KeyError> {
        let read_metadata =
            |path: PathBuf| path.metadata().map_err(|cause| KeyError::Io { path, cause });
        let key = read_metadata(self.directory.join(IDENTITY_FILE_NAME))?;
        Ok([key, read_metadata(self.get_safety_log_path())?])
    }

    /// Binds the safety log to this identity, unless it is another's. The caller has locked the
    /// directory.
    pub(crate) fn bind_safety_log_owner(&self) -> Result<(), KeyError> {
        if !self.check_safety_log_owner()? {
            let key = self.identity.signing_key.get_public_key();
            let bytes = serde_json::to_vec(&key).expect("a key has a JSON form");
            write_file_atomically(self.directory.join(LOG_OWNER_FILE_NAME), &bytes, 0o644)?;
        }
        Ok(())
    }

    /// Returns the validator's secret keys.
    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns the path of the safety log.
    pub fn get_safety_log_path(&self) -> PathBuf {
        self.directory.join(SAFETY_LOG_FILE_NAME)
    }
}

fn read_identity_file(directory: &Path) -> Result<IdentityFile, KeyError> {
    let path = directory.join(IDENTITY_FILE_NAME);
    let bytes = match read_file_within(&path, MAX_FILE_BYTES) {
        Ok(bytes) => Zeroizing::new(bytes),
        Err(cause) => return Err(KeyError::Io { path, cause }),
    };
    (serde_json::from_slice::<IdentityFile>(&bytes).ok())
        .filter(|file| file.version == IDENTITY_FILE_VERSION)
        .ok_or(KeyError::Malformed { path })
}
