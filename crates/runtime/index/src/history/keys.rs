//! The keys of the history store. Integers are big-endian, so that byte order is numeric order.

use dervanta_types::marketplace::Cursor;
use dervanta_types::{AccountId, DrawId, Height, HoldingKey, ItemId, TableId, TransactionId};

use super::error::{HistoryError, HistoryResult};

const POSITION_BYTES: usize = 12;
/// Length of a key of [`List::Wins`].
const MAX_KEY_BYTES: usize = 1 + 12 + POSITION_BYTES;
/// Length of the prefix under which a transaction ID is filed. A lookup compares the whole ID.
const ID_PREFIX_BYTES: usize = 8;
/// A block's prizes take the slots below this one, since settlement precedes its transactions.
pub(super) const FIRST_TRANSACTION_SLOT: u32 = 1 << 31;
/// The prizes of plays take the slots from this one.
pub(super) const FIRST_PLAY_PRIZE_SLOT: u32 = 1 << 30;
/// Returned prizes take the slots from this one, and the won prizes of draws the lower ones.
pub(super) const FIRST_RETURN_SLOT: u32 = 1 << 29;

/// The position of an entry in a [`List`], in execution order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub height: Height,
    pub slot: u32,
}

impl Position {
    /// Returns the least position of `height`.
    pub fn for_block_start(height: Height) -> Self {
        Self { height, slot: 0 }
    }

    pub fn for_transaction(height: Height, transaction_index: u32) -> Self {
        Self { height, slot: FIRST_TRANSACTION_SLOT + transaction_index }
    }

    /// Returns the greatest position of `height`.
    pub fn for_block_end(height: Height) -> Self {
        Self { height, slot: u32::MAX }
    }

    pub fn is_transaction(self) -> bool {
        self.slot >= FIRST_TRANSACTION_SLOT
    }

    pub fn is_return(self) -> bool {
        (FIRST_RETURN_SLOT..FIRST_PLAY_PRIZE_SLOT).contains(&self.slot)
    }

    /// Genesis has no entries, so no cursor has height 0.
    pub fn from_cursor(Cursor(value): Cursor) -> Option<Self> {
        let height = Height((value >> u32::BITS).try_into().ok()?);
        (height > Height(0)).then_some(Self { height, slot: value as u32 })
    }

    pub fn to_cursor(self) -> Cursor {
        Cursor(u128::from(self.height.0) << u32::BITS | u128::from(self.slot))
    }

    /// Reads the position that ends a key of a [`List`].
    pub fn from_key(key: &[u8]) -> HistoryResult<Self> {
        let suffix = key.last_chunk::<POSITION_BYTES>().ok_or_else(|| {
            HistoryError::Inconsistent(format!("key {key:?} does not end with a position"))
        })?;
        let [height @ .., first, second, third, fourth] = *suffix;
        let slot = u32::from_be_bytes([first, second, third, fourth]);
        Ok(Self { height: Height(u64::from_be_bytes(height)), slot })
    }
}

/// The first byte of a key.
#[repr(u8)]
enum Tag {
    Header,
    Seller,
    Blocks,
    Events,
    History,
    Tickets,
    IdPrefix,
    Statement,
    Trades,
    DrawChanges,
    Draws,
    DrawEnd,
    Wins,
    OldBalances,
    OldKeys,
    BalanceTables,
    Headers,
    AssetStatement,
    AssetRows,
    Plays,
    AccountPlays,
    TablePlays,
    CompleteHeight,
    ReturnHeight,
}

/// The key of the format version, the chain ID and the base height.
pub(super) const HEADER_KEY: [u8; 1] = [Tag::Header as u8];

/// The key of the height up to which a partition needs no [completion](super::completion).
pub(super) const COMPLETE_HEIGHT_KEY: [u8; 1] = [Tag::CompleteHeight as u8];

/// The key of the height up to which a partition needs no [replay](super::return_replay) for its
/// returned prizes.
pub(super) const RETURN_HEIGHT_KEY: [u8; 1] = [Tag::ReturnHeight as u8];

/// The start of each key of [`List::Trades`].
pub(super) const TRADE_PREFIX: [u8; 1] = [Tag::Trades as u8];

/// The start of each [`encode_seller_key`].
pub(super) const SELLER_PREFIX: [u8; 1] = [Tag::Seller as u8];

/// Returns the key of the account that last listed `item`.
pub(super) fn encode_seller_key(item: ItemId) -> Vec<u8> {
    // Stores that protocol version 1 wrote have keys of 32 bits.
    let start = if item.0 <= u32::MAX.into() { size_of::<u32>() } else { 0 };
    [&SELLER_PREFIX[..], &item.0.to_be_bytes()[start..]].concat()
}

/// Values that are ordered by position. `docs/spec/storage.md` lists their types.
#[derive(Debug, Clone, Copy)]
pub(super) enum List {
    /// The end of each indexed block.
    Blocks,
    /// Every transaction, prize and returned prize.
    Events,
    /// The [`Self::Events`] that concern an account.
    History(AccountId),
    /// An account's applied ticket purchases.
    Tickets(AccountId),
    /// The transactions whose ID starts like this one.
    IdPrefix(TransactionId),
    /// The changes of an account's balance.
    Statement(AccountId),
    /// The changes of an item's owner.
    Trades(ItemId),
    /// Every change of a draw's status.
    DrawChanges,
    /// The [`Self::DrawChanges`] that concern an account.
    Draws(AccountId),
    /// The final stage of a draw.
    DrawEnd(DrawId),
    /// The prizes that an account won in a draw.
    Wins(DrawId, AccountId),
    /// The balances that each block replaced.
    OldBalances,
    /// An account before each change of its keys.
    OldKeys(AccountId),
    /// All balances after some of the blocks, in chunks.
    BalanceTables,
    /// The description of each block, whose header proves the state before it.
    Headers,
    /// The changes of a holding.
    AssetStatement(HoldingKey),
    /// The asset of each entry of [`Self::AssetStatement`] that concerns an account.
    AssetRows(AccountId),
    /// Every settled purchase of plays, at the height that settled it.
    Plays,
    /// The [`Self::Plays`] of a recipient.
    AccountPlays(AccountId),
    /// The [`Self::Plays`] of a table.
    TablePlays(TableId),
}

/// The key of an entry of a [`List`]. It is inline, since a block has several for each transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ListKey {
    bytes: [u8; MAX_KEY_BYTES],
    length: u8,
}

impl ListKey {
    /// Returns the first bytes as an integer, which compares faster than the whole key.
    pub fn get_prefix(&self) -> u128 {
        u128::from_be_bytes(*self.bytes.first_chunk().expect("MAX_KEY_BYTES exceeds 16"))
    }
}

impl AsRef<[u8]> for ListKey {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

impl List {
    pub fn encode_key(self, position: Position) -> ListKey {
        let (tag, owner): (Tag, &[u8]) = match &self {
            Self::Blocks => (Tag::Blocks, &[]),
            Self::Events => (Tag::Events, &[]),
            Self::History(account) => (Tag::History, &account.0.to_be_bytes()),
            Self::Tickets(account) => (Tag::Tickets, &account.0.to_be_bytes()),
            Self::IdPrefix(id) => (Tag::IdPrefix, &id.0[..ID_PREFIX_BYTES]),
            Self::Statement(account) => (Tag::Statement, &account.0.to_be_bytes()),
            Self::Trades(item) => (Tag::Trades, &item.0.to_be_bytes()),
            Self::DrawChanges => (Tag::DrawChanges, &[]),
            Self::Draws(account) => (Tag::Draws, &account.0.to_be_bytes()),
            Self::DrawEnd(draw) => (Tag::DrawEnd, &draw.0.to_be_bytes()),
            Self::Wins(draw, account) => {
                (Tag::Wins, &[&draw.0.to_be_bytes()[..], &account.0.to_be_bytes()].concat())
            }
            Self::OldBalances => (Tag::OldBalances, &[]),
            Self::OldKeys(account) => (Tag::OldKeys, &account.0.to_be_bytes()),
            Self::BalanceTables => (Tag::BalanceTables, &[]),
            Self::Headers => (Tag::Headers, &[]),
            Self::AssetStatement(HoldingKey { account, asset }) => (
                Tag::AssetStatement,
                &(u64::from(account.0) << u32::BITS | u64::from(asset.0)).to_be_bytes(),
            ),
            Self::AssetRows(account) => (Tag::AssetRows, &account.0.to_be_bytes()),
            Self::Plays => (Tag::Plays, &[]),
            Self::AccountPlays(account) => (Tag::AccountPlays, &account.0.to_be_bytes()),
            Self::TablePlays(table) => (Tag::TablePlays, &table.0.to_be_bytes()),
        };
        let (mut bytes, mut length) = ([0; MAX_KEY_BYTES], 0);
        for part in
            [&[tag as u8], owner, &position.height.0.to_be_bytes(), &position.slot.to_be_bytes()]
        {
            bytes[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        ListKey { bytes, length: length as u8 }
    }
}
