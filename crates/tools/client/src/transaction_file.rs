//! The file of a stored or partly signed transaction, which the TypeScript SDK shares.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use dervanta_types::api::EncodedTransaction;
use dervanta_types::encoding::DecodeError;
use dervanta_types::{ChainId, Cosigner, FormError, Transaction};
use serde::{Deserialize, Serialize};

use crate::files::{decode_text, lock_file, read_prefix, write_json};
use crate::signer::{MISSING_SIGNATURE, iter_signatures};

const FILE_VERSION: u32 = 1;
const MAX_FILE_BYTES: usize = 64 * 1024;

/// Reason that a transaction cannot be stored or loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum TransactionFileError {
    #[error("cannot access transaction file {path:?}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("{0:?} exists and does not hold this transaction; it is left unchanged")]
    WouldOverwrite(PathBuf),
    #[error("{path:?} has another signature of {signer}; it is left unchanged")]
    ConflictingSignature { path: PathBuf, signer: Cosigner },
    #[error("the transaction file exceeds {MAX_FILE_BYTES} bytes")]
    TooLarge,
    #[error("the content is not a transaction file: {0}")]
    Malformed(serde_json::Error),
    #[error("the transaction file has version {0}; expected {FILE_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the transaction belongs to chain {actual}; expected {expected}")]
    ChainIdMismatch { expected: ChainId, actual: ChainId },
    #[error("the file's transaction does not decode: {0}")]
    InvalidEncoding(DecodeError),
    #[error("the file's transaction is invalid: {0}")]
    InvalidForm(FormError),
}

#[derive(Serialize, Deserialize)]
struct TransactionFile {
    version: u32,
    chain_id: ChainId,
    transaction: EncodedTransaction,
}

impl TransactionFile {
    fn new(&chain_id: &ChainId, transaction: &Transaction) -> Self {
        Self { version: FILE_VERSION, chain_id, transaction: transaction.into() }
    }
}

/// Returns one line of text that stores `transaction`, which may still lack signatures.
pub fn format_transaction(chain_id: &ChainId, transaction: &Transaction) -> String {
    serde_json::to_string(&TransactionFile::new(chain_id, transaction))
        .expect("the file has a JSON form")
}

/// The inverse of [`format_transaction`]. It checks the chain and the form, but no signature.
pub fn parse_transaction(
    chain_id: &ChainId,
    text: impl AsRef<[u8]>,
) -> Result<Transaction, TransactionFileError> {
    use TransactionFileError::*;

    if text.as_ref().len() > MAX_FILE_BYTES {
        return Err(TooLarge);
    }
    let file: TransactionFile =
        serde_json::from_str(&decode_text(text.as_ref())).map_err(Malformed)?;
    if file.version != FILE_VERSION {
        return Err(UnsupportedVersion(file.version));
    }
    if file.chain_id != *chain_id {
        return Err(ChainIdMismatch { expected: *chain_id, actual: file.chain_id });
    }
    let transaction = Transaction::from_bytes(&file.transaction.0).map_err(InvalidEncoding)?;
    transaction.body.check_form().map_err(InvalidForm)?;
    Ok(transaction)
}

/// Applies [`parse_transaction`] to the file at `path`.
pub fn load_transaction(
    path: &Path,
    chain_id: &ChainId,
) -> Result<Transaction, TransactionFileError> {
    let bytes = read_prefix(path, MAX_FILE_BYTES + 1)
        .map_err(|error| TransactionFileError::Io { path: path.into(), error })?;
    parse_transaction(chain_id, &bytes[..])
}

/// Writes `transaction` atomically and durably. It replaces only a file with the same body, since
/// any other transaction may still be pending, and keeps every signature of that file.
pub fn save_transaction(
    path: &Path,
    chain_id: &ChainId,
    transaction: &Transaction,
) -> Result<(), TransactionFileError> {
    replace_signatures(path, chain_id, transaction, &[])
}

/// Performs [`save_transaction`], but replaces the stored signatures of `signers`. The caller has
/// checked that it signed with their current keys.
pub fn replace_signatures(
    path: &Path,
    chain_id: &ChainId,
    transaction: &Transaction,
    signers: &[Cosigner],
) -> Result<(), TransactionFileError> {
    use TransactionFileError::*;

    let convert_error = |error| Io { path: path.into(), error };
    match write_json(path, &TransactionFile::new(chain_id, transaction), false) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        result => return result.map_err(convert_error),
    }
    if !path.is_file() {
        return Err(WouldOverwrite(path.into()));
    }
    let _lock = lock_file(path, File::options().write(true)).map_err(convert_error)?;
    let mut stored = (load_transaction(path, chain_id).ok())
        .filter(|stored| stored.body == transaction.body)
        .ok_or_else(|| WouldOverwrite(path.into()))?;
    let stored_signatures = std::iter::once(&mut stored.signature).chain(&mut stored.cosignatures);
    for (stored_signature, (signer, signature)) in
        stored_signatures.zip(iter_signatures(transaction))
    {
        if signature == MISSING_SIGNATURE || signature == *stored_signature {
            continue;
        }
        if *stored_signature != MISSING_SIGNATURE && !signers.contains(&signer) {
            return Err(ConflictingSignature { path: path.into(), signer });
        }
        *stored_signature = signature;
    }
    write_json(path, &TransactionFile::new(chain_id, &stored), true).map_err(convert_error)
}
