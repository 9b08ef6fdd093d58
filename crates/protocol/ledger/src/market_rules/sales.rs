//! Listings with an asset, an expiry or a commission.

use std::sync::Arc;

use dervanta_types::*;

use crate::execution::BlockScope;
use crate::item_operations::SaleTerms;
use crate::{BlockContext, Ledger};

impl Ledger {
    pub(super) fn list_with_terms(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        owner: AccountId,
        item: ItemId,
        listing: Listing,
    ) -> Result<(), Failure> {
        let row = self.items.edit_owned_item(item, owner, |row| row.clone())?;
        self.check_asset(listing.asset)?;
        check_expiry(listing.expiry_time_ms, scope.context)?;
        let royalty = self.collections.find_royalty(row.get_edition(), owner);
        self.check_commission(listing.commission, royalty.map_or(0, |(_, ppm)| ppm))?;
        self.set_listing(scope, body, owner, item, Some(listing.price))?;
        self.items
            .edit_row(item.0, |row| (row.price, row.listing) = (None, Some(Arc::new(listing))));
        scope.meter.state_bytes += row.listing.map_or(LISTING_STATE_BYTES, |_| 0);
        Ok(())
    }

    pub(super) fn buy_with_asset(
        &mut self,
        buyer: AccountId,
        item: ItemId,
        (asset, price): (AssetId, Amount),
        context: &BlockContext,
    ) -> Result<(), Failure> {
        let result = self.sell_item(item, buyer, None, |row| {
            let listing = (row.listing.as_deref().copied())
                .or(row.price.map(Listing::from_coins))
                .ok_or(Failure::ItemNotListed)?;
            check_expiry(listing.expiry_time_ms, context)?;
            check_payment((asset, price), (listing.asset, listing.price.0.into()))?;
            Ok(SaleTerms { asset, price, commission: listing.commission })
        });
        result.map(drop)
    }

    /// Fails unless the recipient exists, and the share leaves room for `royalty_ppm`.
    pub(super) fn check_commission(
        &self,
        commission: Option<Commission>,
        royalty_ppm: u32,
    ) -> Result<(), Failure> {
        let Some(Commission { recipient, share_ppm }) = commission else { return Ok(()) };
        self.accounts.check_existence(recipient)?;
        let is_covered = share_ppm.saturating_add(royalty_ppm) <= MAX_SHARE_PPM;
        is_covered.then_some(()).ok_or(Failure::CommissionTooHigh)
    }
}

/// Fails unless the block of `context` accepts a record with `expiry_time_ms`.
pub(super) fn check_expiry(
    expiry_time_ms: Option<u64>,
    context: &BlockContext,
) -> Result<(), Failure> {
    let Some(expiry_time_ms) = expiry_time_ms else { return Ok(()) };
    let time_ms = context.get_latest_time_ms();
    match ExpiryStatus::from_times(expiry_time_ms, time_ms, context.confirmed_time_ms) {
        ExpiryStatus::Unexpired => Ok(()),
        ExpiryStatus::Suspended if context.version.has_final_expiries() => {
            Err(Failure::SalesSuspended)
        }
        ExpiryStatus::Suspended | ExpiryStatus::Expired => Err(Failure::ExpiryTimePassed),
    }
}

/// Fails unless an operation has `signed` the asset and the amount that the state has `expected`.
pub(super) fn check_payment(
    signed: (AssetId, Amount),
    expected: (AssetId, u128),
) -> Result<(), Failure> {
    if signed.0 != expected.0 {
        return Err(Failure::AssetMismatch);
    }
    (u128::from(signed.1.0) == expected.1).then_some(()).ok_or(Failure::PriceMismatch)
}
