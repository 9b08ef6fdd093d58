//! Transactions, receipts and records as version 1 encodes them.

mod bond;
mod draw;
mod evidence;
mod receipt;
mod records;
mod transaction;
mod validator_transaction;

pub use dervanta_types::version1::{BondTotals, LedgerSummary, Parameters, StateSummary};
// Later versions keep the encoding and the behaviour of these items.
pub(crate) use dervanta_types::{
    AccountId, Amount, Bitmap, BlockId, ChainId, DrawId, GroupId, GroupKey, Header, Height, ItemId,
    KeyChange, NetworkKey, StateCertificate, TransactionId, ValidatorId, View, Vote, VoteKind,
    compute_randomness, compute_threshold, encoding, hash_leaf_value, select_group_index,
};

pub use self::bond::*;
pub use self::draw::*;
pub use self::evidence::*;
pub use self::receipt::*;
pub use self::records::*;
pub use self::transaction::*;
pub use self::validator_transaction::*;

/// A transaction executes at height `h` only if `h <= expiry <= h + MAX_EXPIRY_DISTANCE`.
pub(crate) const MAX_EXPIRY_DISTANCE: u64 = 60;
