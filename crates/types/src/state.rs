//! Records of the state, and the preimage of the state root.

use dervanta_crypto::merkle::{MerkleRoot, hash_leaf};
use dervanta_crypto::{Ed25519PublicKey, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{encode, hash_value};
use crate::{AccountId, Amount, BondTotals, DrawId, Height};

/// Returns the Merkle leaf hash of the encoding of `value`.
pub fn hash_leaf_value<T: Serialize + ?Sized>(value: &T) -> Hash {
    hash_leaf(&encode(value))
}

/// A record in one of the state's dense tables.
///
/// Leaf `i` of a table is the encoded list of the records from `i * RECORDS_PER_LEAF`. Only the
/// last leaf may hold fewer.
pub trait Record: Serialize {
    /// Number of records in a full leaf. Larger leaves make the tree smaller and proofs larger.
    const RECORDS_PER_LEAF: usize;

    /// Returns the root of this record's table.
    fn get_table_root(summary: &LedgerSummary) -> &MerkleRoot;
}

/// An account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// Key that signs the account's transactions. It never changes.
    pub public_key: Ed25519PublicKey,
    /// Spendable coins.
    pub balance: Amount,
}

/// The holder of an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    /// An account.
    Account(AccountId),
    /// A draw that holds the item in escrow as a prize.
    Draw(DrawId),
}

/// A game item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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

    fn get_table_root(summary: &LedgerSummary) -> &MerkleRoot {
        &summary.accounts
    }
}

impl Record for Item {
    const RECORDS_PER_LEAF: usize = 16;

    fn get_table_root(summary: &LedgerSummary) -> &MerkleRoot {
        &summary.items
    }
}

impl Record for crate::Draw {
    const RECORDS_PER_LEAF: usize = 1;

    fn get_table_root(summary: &LedgerSummary) -> &MerkleRoot {
        &summary.draws
    }
}

/// Commitment to the whole ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerSummary {
    /// Height of the last executed block.
    pub height: Height,
    /// Number of accounts.
    pub account_count: u32,
    /// Number of items.
    pub item_count: u32,
    /// Number of draws.
    pub draw_count: u32,
    /// Root of the account table.
    pub accounts: MerkleRoot,
    /// Root of the item table.
    pub items: MerkleRoot,
    /// Root of the draw table.
    pub draws: MerkleRoot,
    /// Commitment to the IDs of included, unexpired transactions.
    pub replay_set_hash: Hash,
    /// The coins that are bonded or forfeited.
    pub bonds: BondTotals,
}

/// The preimage of the state root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateSummary {
    /// Commitment to the ledger.
    pub ledger: LedgerSummary,
    /// Root over one [`HistoryEntry`](crate::HistoryEntry) for each block.
    pub history: MerkleRoot,
    /// Root over the keys of the groups that are active before or after the block, ascending by ID.
    pub group_keys: MerkleRoot,
    /// Commitment to validators and groups.
    pub membership_hash: Hash,
}

impl StateSummary {
    /// Returns the state root.
    pub fn compute_root(&self) -> Hash {
        hash_value("dervanta/state-summary", self)
    }
}
