//! Records of the state.

use dervanta_crypto::Ed25519PublicKey;
use serde::{Deserialize, Serialize};

use crate::types::{AccountId, Amount, DrawId, Height, KeyChange, StateCertificate, StateSummary};

/// A record in one of the state's dense tables.
///
/// Leaf `i` of a table is the encoded list of the records from `i * RECORDS_PER_LEAF`. Only the
/// last leaf may hold fewer.
pub(crate) trait Record: Serialize {
    /// Number of records in a full leaf. Larger leaves make the tree smaller and proofs larger.
    const RECORDS_PER_LEAF: usize;
}

/// An account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Key that signs the account's transactions. It never changes.
    pub public_key: Ed25519PublicKey,
    /// Spendable coins.
    pub balance: Amount,
}

/// The holder of an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    /// An account.
    Account(AccountId),
    /// A draw that holds the item in escrow as a prize.
    Draw(DrawId),
}

/// A game item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// Current holder.
    pub owner: Owner,
    /// Account that minted the item.
    pub issuer: AccountId,
    /// Asking price, if the item is listed.
    pub price: Option<Amount>,
    /// Display name.
    pub name: String,
}

impl Record for Account {
    const RECORDS_PER_LEAF: usize = 8;
}

impl Record for Item {
    const RECORDS_PER_LEAF: usize = 16;
}

impl Record for crate::types::Draw {
    const RECORDS_PER_LEAF: usize = 1;
}

/// The stage of a validator's life cycle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorStage {
    /// Bonded, and not in the validator set yet.
    Pending,
    /// In the validator set.
    Active,
    /// Its owner has requested an exit. It keeps all its duties until `exit_height`.
    Exiting,
    /// Out of the validator set at its owner's request.
    Exited,
    /// Penalized for inactivity. It is in the validator set until `exit_height`.
    Ejected,
    /// Its bond is forfeited. It is in the validator set until `exit_height`.
    Slashed,
    /// Its owner has taken the bond back.
    Withdrawn,
}

/// What the next block accepts for a DKG.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DkgPhase {
    /// Dealings.
    Deal,
    /// Reports. No dealing is added any more.
    Report,
    /// Nothing. The report deadline has passed, and complaints still await their verdict.
    Judge,
}

/// A state root's preimage, with the group's signature on that root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedState {
    /// Signature on the root of `summary`.
    pub certificate: StateCertificate,
    /// Roots of the state's tables.
    pub summary: StateSummary,
}

/// Consecutive changes, with a state that commits to the last of them. The group that certifies the
/// state was active before the first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUpdate {
    /// The state.
    pub state: CertifiedState,
    /// The changes, ascending by height.
    pub changes: Vec<KeyChange>,
}

impl KeyUpdate {
    /// Returns the height of the state.
    pub(crate) fn get_height(&self) -> Height {
        self.state.certificate.statement.height
    }
}
