//! Records of the state, and the commitment to the ledger.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{Ed25519PublicKey, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    AccountChannels, AccountId, Amount, BondTotals, Collection, DrawId, Edition, ExtensionRoot,
    Height, KeyHistory, Listing, Prices, RecordVersion, RootKind, TableId,
};

/// A record in one of the state's tables.
///
/// Leaf `i` of a table is the encoded list of the records from `i * RECORDS_PER_LEAF`. Only the
/// last leaf may hold fewer. A leaf whose records have all left the state is the empty list.
pub trait Record: Serialize + Sized {
    /// Number of records in a full leaf. Larger leaves make the tree smaller and proofs larger.
    const RECORDS_PER_LEAF: usize;
    /// The value of each record in an empty leaf, if there is one.
    const REMOVED: Option<Self> = None;

    /// Returns the root of this record's table, in a state whose extension has `roots`.
    fn get_table_root(summary: &LedgerSummary, roots: &[ExtensionRoot]) -> MerkleRoot;

    /// Returns the number of IDs that this record's table has assigned.
    fn get_record_count(summary: &LedgerSummary) -> u64;
}

/// An account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// Key that signs the account's transactions.
    pub public_key: Ed25519PublicKey,
    /// Spendable coins.
    pub balance: Amount,
    /// `None` unless the account has ever changed its key or set a recovery key.
    pub key_change: Option<AccountKeyChange>,
}

impl Account {
    /// Returns an account whose keys have never changed.
    pub const fn new(public_key: Ed25519PublicKey, balance: Amount) -> Self {
        Self { public_key, balance, key_change: None }
    }
}

/// The last change of an account's key, and the key that may make the next one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountKeyChange {
    /// Height of the last change of `public_key`, or 0. A signature that was checked below it is
    /// stale.
    pub height: Height,
    /// Key that may replace the account's key.
    pub recovery_key: Option<Ed25519PublicKey>,
}

/// The holder of an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    /// An account.
    Account(AccountId),
    /// A draw that holds the item in escrow as a prize.
    Draw(DrawId),
    /// Nobody: the last owner destroyed the item.
    Burned,
    /// A prize table that holds the item in escrow.
    Table(TableId),
}

impl Owner {
    /// Returns the holder, if it is an account.
    pub fn get_account(self) -> Option<AccountId> {
        if let Self::Account(account) = self { Some(account) } else { None }
    }
}

/// A game item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Item {
    /// Current holder.
    pub owner: Owner,
    /// Account that minted the item.
    pub issuer: AccountId,
    /// Asking price in coins, if the item is listed without further terms.
    pub price: Option<Amount>,
    /// Display name.
    pub name: String,
    /// The value that a listing, a cancellation or a swap must state. Each of them replaces it, and
    /// so does a change of the owner.
    pub version: RecordVersion,
    /// The item's collection and serial number. Such an item has an empty name.
    pub edition: Option<Edition>,
    /// Replaces `price` if the item is listed with an asset, an expiry or a commission.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub listing: Option<Box<Listing>>,
}

impl Item {
    /// The record of every burned item.
    pub const BURNED: Self = {
        let mut item = Self::new(AccountId(0), String::new());
        item.owner = Owner::Burned;
        item
    };

    /// Returns the item's collection, if it has one.
    pub fn get_collection(&self) -> Option<crate::CollectionId> {
        self.edition.map(|edition| edition.collection)
    }

    /// Returns the terms on which the item is for sale, which may have expired.
    pub fn get_listing(&self) -> Option<Listing> {
        self.listing.as_deref().copied().or(self.price.map(Listing::from_coins))
    }

    /// Returns an item as `issuer` mints it.
    pub const fn new(issuer: AccountId, name: String) -> Self {
        let owner = Owner::Account(issuer);
        Self {
            owner,
            issuer,
            price: None,
            name,
            version: RecordVersion(0),
            edition: None,
            listing: None,
        }
    }
}

impl Record for Account {
    const RECORDS_PER_LEAF: usize = 8;

    fn get_table_root(summary: &LedgerSummary, _: &[ExtensionRoot]) -> MerkleRoot {
        summary.accounts
    }

    fn get_record_count(summary: &LedgerSummary) -> u64 {
        summary.account_count.into()
    }
}

impl Record for Item {
    const RECORDS_PER_LEAF: usize = 16;
    const REMOVED: Option<Self> = Some(Self::BURNED);

    fn get_table_root(summary: &LedgerSummary, _: &[ExtensionRoot]) -> MerkleRoot {
        summary.items
    }

    fn get_record_count(summary: &LedgerSummary) -> u64 {
        summary.item_count
    }
}

impl Record for crate::Draw {
    const RECORDS_PER_LEAF: usize = 1;

    fn get_table_root(summary: &LedgerSummary, _: &[ExtensionRoot]) -> MerkleRoot {
        summary.draws
    }

    fn get_record_count(summary: &LedgerSummary) -> u64 {
        summary.draw_count
    }
}

/// Commitment to the whole ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerSummary {
    /// Height of the last executed block.
    pub height: Height,
    /// Number of accounts.
    pub account_count: u32,
    /// Number of items ever minted.
    pub item_count: u64,
    /// Number of draws ever created.
    pub draw_count: u64,
    /// Root of the account table.
    pub accounts: MerkleRoot,
    /// Root of the item table.
    pub items: MerkleRoot,
    /// Root of the draw table.
    pub draws: MerkleRoot,
    /// Root of the collection table. Its leaf count is the number of collections.
    pub collections: MerkleRoot,
    /// Commitment to the IDs of included, unexpired transactions.
    pub replay_set_hash: Hash,
    /// The coins that are bonded or forfeited.
    pub bonds: BondTotals,
    /// Sum of the fees that no proposer received. Nobody can spend these coins.
    pub burned: Amount,
    /// Size of the live state, which `max_state_bytes` limits.
    pub state_bytes: u64,
    /// Excess of the price of space over its base, in 1,024ths and before rounding.
    pub congestion: u32,
    /// The prices of the next block.
    pub prices: Prices,
}

impl Record for Collection {
    const RECORDS_PER_LEAF: usize = 1;

    fn get_table_root(summary: &LedgerSummary, _: &[ExtensionRoot]) -> MerkleRoot {
        summary.collections
    }

    fn get_record_count(summary: &LedgerSummary) -> u64 {
        summary.collections.leaf_count
    }
}

impl Record for KeyHistory {
    const RECORDS_PER_LEAF: usize = 1;
    const REMOVED: Option<Self> =
        Some(Self { recovery_version: RecordVersion(0), replaced_keys: Vec::new() });

    fn get_table_root(_: &LedgerSummary, roots: &[ExtensionRoot]) -> MerkleRoot {
        RootKind::KEY_HISTORIES.find_root(roots)
    }

    fn get_record_count(summary: &LedgerSummary) -> u64 {
        summary.account_count.into()
    }
}

impl Record for AccountChannels {
    const RECORDS_PER_LEAF: usize = 1;
    const REMOVED: Option<Self> = Some(Self { channels: Vec::new() });

    fn get_table_root(_: &LedgerSummary, roots: &[ExtensionRoot]) -> MerkleRoot {
        RootKind::CHANNELS.find_root(roots)
    }

    fn get_record_count(summary: &LedgerSummary) -> u64 {
        summary.account_count.into()
    }
}
