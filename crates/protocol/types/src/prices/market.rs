//! The sizes of the market's records, and the weights of its operations.

use crate::*;

/// Size of a [`Holding`] in the state.
pub const HOLDING_STATE_BYTES: u64 = 64;
/// Size that a [`Listing`] adds to its item.
pub const LISTING_STATE_BYTES: u64 = 24;
/// Size of an [`Offer`] in the state.
pub const OFFER_STATE_BYTES: u64 = 192;
/// Size of an [`AccountGrants`] record in the state.
pub const ACCOUNT_GRANTS_STATE_BYTES: u64 = 128;
const GRANT_STATE_BYTES: u64 = 256;
const BUDGET_STATE_BYTES: u64 = 24;
const COUNTERPARTY_STATE_BYTES: u64 = 4;
const ASSET_STATE_BYTES: u64 = 256;
const TABLE_STATE_BYTES: u64 = 512;
const OUTCOME_STATE_BYTES: u64 = 64;

impl AssetTerms {
    /// Returns the size of the asset's record in the state.
    pub fn get_record_bytes(&self) -> u64 {
        ASSET_STATE_BYTES + self.name.len() as u64
    }
}

impl GrantTerms {
    /// Returns the size of the grant's record in the state.
    pub fn get_record_bytes(&self) -> u64 {
        GRANT_STATE_BYTES
            + BUDGET_STATE_BYTES * self.budgets.len() as u64
            + COUNTERPARTY_STATE_BYTES * self.counterparties.len() as u64
    }
}

impl TableTerms {
    /// Returns the size of the table's record in the state.
    pub fn get_record_bytes(&self) -> u64 {
        let outcome_bytes = OUTCOME_STATE_BYTES * self.outcomes.len() as u64;
        TABLE_STATE_BYTES + self.name.len() as u64 + outcome_bytes
    }

    /// Returns the size of the items that `play_count` plays can mint.
    pub fn measure_editions(&self, play_count: u64) -> u64 {
        if self.has_edition_prize() { ITEM_STATE_BYTES * play_count } else { 0 }
    }
}

impl MarketOperation {
    /// Returns the size of the records that the operation creates in every state, and an upper bound
    /// on the size of those that depend on the state.
    pub(crate) fn measure_records(&self) -> (u64, u64) {
        match self {
            Self::CreateAsset(terms) => (terms.get_record_bytes(), 0),
            Self::MintAsset { .. } | Self::TransferAsset { .. } | Self::BuyTickets { .. } => {
                (0, HOLDING_STATE_BYTES)
            }
            Self::ListItem { .. } => (0, LISTING_STATE_BYTES),
            // The seller, the issuer and the recipient of the commission.
            Self::BuyItem { .. } | Self::AcceptOffer { .. } => (0, 3 * HOLDING_STATE_BYTES),
            Self::CreateTable(terms) => (terms.get_record_bytes(), HOLDING_STATE_BYTES),
            Self::Play(request) => {
                let holding_bytes = HOLDING_STATE_BYTES * MAX_PRIZE_SOURCE_COUNT as u64;
                (0, holding_bytes + ITEM_STATE_BYTES * u64::from(request.count))
            }
            Self::CreateGrant { terms, .. } => {
                (terms.get_record_bytes(), ACCOUNT_GRANTS_STATE_BYTES)
            }
            Self::RevokeGrant { .. } | Self::RevokeAllGrants => (0, ACCOUNT_GRANTS_STATE_BYTES),
            Self::CreateOffer(_) => (OFFER_STATE_BYTES, 0),
            Self::BurnAsset { .. } | Self::CloseTable { .. } | Self::CancelOffer { .. } => (0, 0),
        }
    }

    /// Returns the bound of [`Self::measure_records`], or a lower one that follows from the IDs.
    fn measure_metered_bytes<'a>(
        &self,
        find_terms: impl Fn(TableId) -> Option<&'a TableTerms>,
    ) -> u64 {
        match *self {
            Self::BuyItem { asset: AssetId::COIN, .. }
            | Self::AcceptOffer { asset: AssetId::COIN, .. } => 0,
            Self::Play(PlayRequest { table, count, .. }) if let Some(terms) = find_terms(table) => {
                let holdings = terms.list_sources().into_iter().filter(
                    |&(source, _)| matches!(source, PrizeSource::Asset(id) if id != AssetId::COIN),
                );
                HOLDING_STATE_BYTES * holdings.count() as u64 + terms.measure_editions(count.into())
            }
            _ => self.measure_records().1,
        }
    }
}

impl TransactionBody {
    /// Returns the weight that the market's operations add to the size of the transaction.
    #[inline]
    pub(super) fn get_market_surcharge(&self) -> u64 {
        let purchases = (self.iter_operations().filter_map(Operation::get_market_operation))
            .filter(|operation| matches!(operation, MarketOperation::Play(_)));
        PLAY_PURCHASE_WEIGHT * purchases.count() as u64 + self.get_settlement_weight()
    }

    /// Returns the weight of the prizes that the transaction leaves to the next block.
    #[inline]
    pub(crate) fn get_settlement_weight(&self) -> u64 {
        let operations = self.iter_operations().filter_map(Operation::get_market_operation);
        let weights = operations.map(|operation| match operation {
            MarketOperation::Play(request) => PLAY_WEIGHT * u64::from(request.count),
            MarketOperation::CloseTable { .. } => MAX_SETTLEMENT_WEIGHT,
            _ => 0,
        });
        weights.sum()
    }
}

impl TransactionBody {
    /// Returns [`Usage::metered_bytes`]. `find_terms` returns the terms of the tables that the caller
    /// knows, which lower the bound of their plays.
    #[inline]
    pub fn measure_metered_bytes<'a>(
        &self,
        find_terms: impl Fn(TableId) -> Option<&'a TableTerms>,
    ) -> u64 {
        let entries = self.get_group_operations().iter();
        std::iter::once((&self.operation, 0))
            .chain(entries.map(|entry| (&entry.operation, entry.reference_mask)))
            .map(|(operation, reference_mask)| match operation.get_market_operation() {
                // A reference can have the value of the coin or of a known table.
                Some(operation) if reference_mask != 0 => operation.measure_records().1,
                Some(operation) => operation.measure_metered_bytes(&find_terms),
                None => {
                    let asset = operation.get_draw_terms().and_then(|(_, rules)| find_asset(rules));
                    asset.map_or(0, |_| HOLDING_STATE_BYTES)
                }
            })
            .sum()
    }
}
