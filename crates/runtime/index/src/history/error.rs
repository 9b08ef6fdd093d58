//! The failures of the history store.

use std::error::Error;
use std::{io, iter};

use dervanta_types::encoding::DecodeError;
use nix::errno::Errno;

/// Errors of the host's resources and configuration, which say nothing about the stored data.
const HOST_ERRORS: [Errno; 10] = [
    Errno::EACCES,
    Errno::EAGAIN,
    Errno::EDQUOT,
    Errno::EFBIG,
    Errno::EMFILE,
    Errno::ENFILE,
    Errno::ENOMEM,
    Errno::ENOSPC,
    Errno::EPERM,
    Errno::EROFS,
];

#[derive(Debug, thiserror::Error)]
pub(crate) enum HistoryError {
    #[error("the store failed: {0}")]
    Store(#[from] fjall::Error),
    #[error("cannot replace the directory: {0}")]
    Directory(#[from] io::Error),
    #[error("cannot decode a stored value: {0}")]
    Decode(#[from] DecodeError),
    #[error("the store is inconsistent: {0}")]
    Inconsistent(String),
}

pub(crate) type HistoryResult<T> = Result<T, HistoryError>;

impl HistoryError {
    /// Returns whether the store must be rebuilt. After any other error it is kept, because a node
    /// that prunes its blocks cannot recompute all of it.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Store(fjall::Error::Poisoned | fjall::Error::Locked) | Self::Directory(_) => {
                false
            }
            Self::Store(error) => {
                !iter::successors(Some(error as &dyn Error), |&cause| cause.source())
                    .filter_map(|cause| cause.downcast_ref::<io::Error>()?.raw_os_error())
                    .any(|code| HOST_ERRORS.contains(&Errno::from_raw(code)))
            }
            Self::Decode(_) | Self::Inconsistent(_) => true,
        }
    }
}
