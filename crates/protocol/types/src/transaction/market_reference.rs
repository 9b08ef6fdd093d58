//! The IDs in a market operation, which a group can replace by references.

use super::reference::IdField;
use super::{MarketOperation, PlayRequest};
use crate::{
    AssetId, Commission, Created, Listing, OfferId, OfferTarget, OfferTerms, TableId, TablePrize,
    TableTerms,
};

impl MarketOperation {
    /// Returns the IDs in order of encoding. Those in a grant cannot be references.
    pub(crate) fn list_id_fields(&mut self) -> Vec<IdField<'_>> {
        use IdField::{Account, Asset, Collection, Draw, Item, Offer, Table};

        match self {
            Self::CreateAsset(_)
            | Self::CreateGrant { .. }
            | Self::RevokeGrant { .. }
            | Self::RevokeAllGrants => Vec::new(),
            Self::MintAsset { asset, recipient, .. }
            | Self::TransferAsset { asset, recipient, .. } => {
                vec![Asset(asset), Account(recipient)]
            }
            Self::BurnAsset { asset, .. } => vec![Asset(asset)],
            Self::BuyTickets { draw, asset, .. } => vec![Draw(draw), Asset(asset)],
            Self::ListItem { item, listing: Listing { asset, commission, .. } } => {
                list_sale_fields(Item(item), asset, commission)
            }
            Self::BuyItem { item, asset, .. } => vec![Item(item), Asset(asset)],
            Self::CreateTable(TableTerms { asset, outcomes, .. }) => {
                let fields = outcomes.iter_mut().filter_map(|outcome| match &mut outcome.prize {
                    TablePrize::Nothing => None,
                    TablePrize::Amount { asset, .. } => Some(Asset(asset)),
                    TablePrize::Item(item) => Some(Item(item)),
                    TablePrize::Edition(collection) => Some(Collection(collection)),
                });
                std::iter::once(Asset(asset)).chain(fields).collect()
            }
            Self::Play(PlayRequest { table, asset, recipient, .. }) => {
                vec![Table(table), Asset(asset), Account(recipient)]
            }
            Self::CloseTable { table } => vec![Table(table)],
            Self::CreateOffer(OfferTerms { target, asset, commission, .. }) => {
                let target = match target {
                    OfferTarget::Item(item) => Item(item),
                    OfferTarget::Collection(collection) => Collection(collection),
                };
                list_sale_fields(target, asset, commission)
            }
            Self::AcceptOffer { offer, item, asset, .. } => {
                vec![Offer(offer), Item(item), Asset(asset)]
            }
            Self::CancelOffer { offer } => vec![Offer(offer)],
        }
    }

    /// Returns the kind of record that the operation creates, with the ID 0.
    pub(crate) fn get_created_kind(&self) -> Option<Created> {
        match self {
            Self::CreateAsset(_) => Some(Created::Asset(AssetId(0))),
            Self::CreateTable(_) => Some(Created::Table(TableId(0))),
            Self::CreateOffer(_) => Some(Created::Offer(OfferId(0))),
            Self::MintAsset { .. }
            | Self::TransferAsset { .. }
            | Self::BurnAsset { .. }
            | Self::BuyTickets { .. }
            | Self::ListItem { .. }
            | Self::BuyItem { .. }
            | Self::Play(_)
            | Self::CloseTable { .. }
            | Self::AcceptOffer { .. }
            | Self::CreateGrant { .. }
            | Self::RevokeGrant { .. }
            | Self::RevokeAllGrants
            | Self::CancelOffer { .. } => None,
        }
    }
}

fn list_sale_fields<'a>(
    subject: IdField<'a>,
    asset: &'a mut AssetId,
    commission: &'a mut Option<Commission>,
) -> Vec<IdField<'a>> {
    let recipient = commission.as_mut().map(|entry| IdField::Account(&mut entry.recipient));
    [subject, IdField::Asset(asset)].into_iter().chain(recipient).collect()
}
