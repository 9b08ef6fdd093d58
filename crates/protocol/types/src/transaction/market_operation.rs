//! The operations on assets, listings with terms, prize tables and offers.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::*;

/// An operation that names the asset of each amount. It needs protocol version 4.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MarketOperation {
    /// Creates an asset that the sender issues.
    CreateAsset(AssetTerms),
    /// Creates units of an asset.
    MintAsset {
        /// An asset that the sender issues.
        asset: AssetId,
        /// Units to create.
        amount: Amount,
        /// Receiving account.
        recipient: AccountId,
    },
    /// Moves units of an asset to another account.
    TransferAsset {
        /// The asset.
        asset: AssetId,
        /// Units to move.
        amount: Amount,
        /// Receiving account.
        recipient: AccountId,
    },
    /// Destroys units that the sender holds.
    BurnAsset {
        /// An asset other than the coin.
        asset: AssetId,
        /// Units to destroy.
        amount: Amount,
    },
    /// Buys consecutive tickets: all of them or none.
    BuyTickets {
        /// An open draw.
        draw: DrawId,
        /// Number of tickets, at least 1.
        ticket_count: u32,
        /// Must equal the draw's asset.
        asset: AssetId,
        /// Must equal the price of all the tickets.
        total: Amount,
    },
    /// Offers an item for sale, or replaces its listing.
    ListItem {
        /// An item that the sender owns.
        item: ItemId,
        /// The terms of the sale.
        listing: Listing,
    },
    /// Buys an item that has a price or a listing.
    BuyItem {
        /// The item.
        item: ItemId,
        /// Must equal the asset of the asking price.
        asset: AssetId,
        /// Must equal the asking price.
        price: Amount,
    },
    /// Opens a prize table.
    CreateTable(TableTerms),
    /// Buys plays, which the next block settles.
    Play(PlayRequest),
    /// Ends the sales of a table. The next block returns its remaining prizes.
    CloseTable {
        /// An open table that the sender created.
        table: TableId,
    },
    /// Escrows the price of items that the sender offers to buy.
    CreateOffer(OfferTerms),
    /// Sells one item to an offer.
    AcceptOffer {
        /// An unexpired offer.
        offer: OfferId,
        /// An item that the sender owns.
        item: ItemId,
        /// Must equal the offer's asset.
        asset: AssetId,
        /// Must equal the price without the royalty and the commission.
        proceeds: Amount,
    },
    /// Removes an offer, and returns its escrow.
    CancelOffer {
        /// An offer of the sender.
        offer: OfferId,
    },
    /// Lets a scoped key sign for the sender.
    CreateGrant {
        /// What the key may do.
        terms: GrantTerms,
        /// Must equal the version of the sender's grants, which each revocation replaces.
        version: RecordVersion,
    },
    /// Ends one grant, and every new grant that the sender has signed before.
    RevokeGrant {
        /// A grant of the sender.
        grant: GrantId,
    },
    /// Ends every grant of the sender, also those that are only signed.
    RevokeAllGrants,
}

/// A purchase of plays.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlayRequest {
    /// An open table.
    pub table: TableId,
    /// Number of plays, from 1 to 32.
    pub count: u32,
    /// Must equal the table's asset.
    pub asset: AssetId,
    /// Must equal the price of all the plays.
    pub total: Amount,
    /// Account that receives the prizes.
    pub recipient: AccountId,
    /// The stock of a series below which the purchase fails.
    pub min_stock: Option<MinStock>,
}

impl MarketOperation {
    pub(crate) fn get_purchase(&self) -> Option<(DrawId, u32)> {
        let Self::BuyTickets { draw, ticket_count, .. } = *self else { return None };
        Some((draw, ticket_count))
    }

    /// Returns whether the operation lists or gives up the items that it names.
    pub(crate) fn needs_item_versions(&self) -> bool {
        match self {
            Self::ListItem { .. } | Self::CreateTable(_) | Self::AcceptOffer { .. } => true,
            Self::CreateAsset(_)
            | Self::MintAsset { .. }
            | Self::TransferAsset { .. }
            | Self::BurnAsset { .. }
            | Self::BuyTickets { .. }
            | Self::BuyItem { .. }
            | Self::Play(_)
            | Self::CloseTable { .. }
            | Self::CreateOffer(_)
            | Self::CreateGrant { .. }
            | Self::RevokeGrant { .. }
            | Self::RevokeAllGrants
            | Self::CancelOffer { .. } => false,
        }
    }
}
