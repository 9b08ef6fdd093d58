//! Prize tables and their plays.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::deserialize_bounded_list;
use crate::{AccountId, Amount, AssetId, CollectionId, ItemId, PreviousBeacon, Prize, TableId};

/// Maximum length of [`TableTerms::outcomes`].
pub const MAX_OUTCOME_COUNT: usize = 64;
/// Maximum number of distinct assets and collections among the prizes of a table.
pub const MAX_PRIZE_SOURCE_COUNT: usize = 8;
/// Maximum number of plays that one transaction buys.
pub const MAX_PLAY_COUNT: u32 = 32;
/// Weight of the settlement of one play.
pub(crate) const PLAY_WEIGHT: u64 = 128;
/// Weight of the work that a purchase of plays causes once: its table, sampler and reservations.
pub(crate) const PLAY_PURCHASE_WEIGHT: u64 = 256;
/// Maximum weight of the prizes that one transaction leaves to the next block. Closing a table has it.
pub const MAX_SETTLEMENT_WEIGHT: u64 = PLAY_WEIGHT * MAX_PLAY_COUNT as u64;

/// How a table samples its outcomes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TableKind {
    /// Without replacement. The creation escrows or reserves every prize.
    Series,
    /// Independently. The settlement mints each prize.
    FixedOdds,
}

/// What one play can win.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TablePrize {
    /// No prize.
    Nothing,
    /// Units of an asset. With fixed odds, the creator must be its issuer.
    Amount {
        /// The asset.
        asset: AssetId,
        /// Number of its smallest units.
        amount: Amount,
    },
    /// An item that the creator owns. It needs a series, and a weight of 1.
    Item(ItemId),
    /// A new item of a collection that the creator issues.
    Edition(CollectionId),
}

/// One possible result of a play.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableOutcome {
    /// In a series, the initial number of plays with this outcome. Otherwise its relative odds.
    pub weight: u32,
    /// The prize.
    pub prize: TablePrize,
}

/// The properties of a prize table, fixed at its creation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableTerms {
    /// Display name.
    pub name: String,
    /// How the outcomes are sampled.
    pub kind: TableKind,
    /// Asset of the price.
    pub asset: AssetId,
    /// Price of one play.
    pub price: Amount,
    /// The possible results.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_OUTCOME_COUNT, _, _>")]
    pub outcomes: Vec<TableOutcome>,
}

/// An asset or a collection from which prizes come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PrizeSource {
    /// An asset.
    Asset(AssetId),
    /// A collection.
    Collection(CollectionId),
}

impl TableTerms {
    /// Returns each distinct source of the prizes, with the most that one play takes from it.
    pub fn list_sources(&self) -> Vec<(PrizeSource, u64)> {
        let mut sources: Vec<(PrizeSource, u64)> = Vec::with_capacity(MAX_PRIZE_SOURCE_COUNT);
        for outcome in &self.outcomes {
            let (source, unit_count) = match outcome.prize {
                TablePrize::Amount { asset, amount } => (PrizeSource::Asset(asset), amount.0),
                TablePrize::Edition(collection) => (PrizeSource::Collection(collection), 1),
                TablePrize::Nothing | TablePrize::Item(_) => continue,
            };
            match sources.iter_mut().find(|entry| entry.0 == source) {
                Some(entry) => entry.1 = entry.1.max(unit_count),
                None => sources.push((source, unit_count)),
            }
        }
        sources
    }

    /// Returns whether a play can mint an item.
    pub fn has_edition_prize(&self) -> bool {
        self.outcomes.iter().any(|outcome| matches!(outcome.prize, TablePrize::Edition(_)))
    }
}

/// Stage of a prize table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TableStatus {
    /// Plays are on sale.
    Open,
    /// The next block settles the last plays, and then returns the remaining prizes.
    Closing,
    /// The table holds nothing.
    Closed,
}

/// A prize table as the state commits to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrizeTable {
    /// Account that supplies the prizes, and that receives each price.
    pub creator: AccountId,
    /// The fixed properties.
    #[schema(value_type = TableTerms)]
    pub terms: Arc<TableTerms>,
    /// Current stage.
    pub status: TableStatus,
    /// For each outcome of a series that is not closed, the number that no settled play has taken.
    pub remaining_counts: Vec<u32>,
    /// Number of settled plays.
    pub settled_count: u64,
    /// Number of plays that the last block sold, and that the next one settles.
    pub pending_count: u64,
    /// After a relaunch, the beacon that decides the pending plays instead of the next one.
    pub previous_beacon: Option<Box<PreviousBeacon>>,
}

impl PrizeTable {
    /// Returns an open table without plays.
    pub fn new(creator: AccountId, terms: TableTerms) -> Self {
        let remaining_counts = match terms.kind {
            TableKind::Series => terms.outcomes.iter().map(|outcome| outcome.weight).collect(),
            TableKind::FixedOdds => Vec::new(),
        };
        Self {
            creator,
            terms: Arc::new(terms),
            status: TableStatus::Open,
            remaining_counts,
            settled_count: 0,
            pending_count: 0,
            previous_beacon: None,
        }
    }

    /// Returns each prize that a series still holds, with its count.
    pub fn iter_stock(&self) -> impl Iterator<Item = (TablePrize, u32)> {
        let prizes = self.terms.outcomes.iter().map(|outcome| outcome.prize);
        prizes.zip(self.remaining_counts.iter().copied()).filter(|&(_, count)| count > 0)
    }

    /// Returns whether the stock covers the pending plays and `play_count` more.
    pub fn has_stock(&self, play_count: u32) -> bool {
        let stock_count: u64 = self.remaining_counts.iter().copied().map(u64::from).sum();
        self.terms.kind == TableKind::FixedOdds
            || self.pending_count.saturating_add(play_count.into()) <= stock_count
    }
}

/// The plays that one operation bought. The state holds them for one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingPlay {
    /// The table.
    pub table: TableId,
    /// Account that receives the prizes.
    pub recipient: AccountId,
    /// Number of plays that the table had sold earlier in the same block.
    pub first_position: u64,
    /// Number of plays.
    pub count: u32,
}

/// The result of one play.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlayResult {
    /// Index into the table's outcomes.
    pub outcome_index: u8,
    /// What the recipient received. An edition appears as its new item.
    pub prize: Option<Prize>,
}

/// A [`PendingPlay`] that the last block settled.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SettledPlay {
    /// The record with the same index in the previous state.
    pub play: PendingPlay,
    /// The result of each of its plays.
    pub results: Vec<PlayResult>,
}
