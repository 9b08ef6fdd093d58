//! The limits that several kinds of message share.

/// Greatest distance from a block to the expiry of a validator transaction or one of format 1.
pub const MAX_EXPIRY_DISTANCE: u64 = 60;
/// Upper bound on the encoded size of a well-formed transaction.
pub const MAX_TRANSACTION_BYTES: usize = 4096;

/// Maximum encoded size of one batch.
pub const MAX_BATCH_BYTES: usize = 128 * 1024;

/// Maximum length of a memo, in UTF-8 bytes.
pub const MAX_MEMO_BYTES: usize = 256;
