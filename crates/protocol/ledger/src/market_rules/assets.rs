//! The supply of assets, and the part of a supply cap that prize tables reserve.

use std::sync::Arc;

use dervanta_types::*;

use crate::Ledger;
use crate::balances::Counterparty;

impl Ledger {
    pub(super) fn create_asset(
        &mut self,
        issuer: AccountId,
        terms: &AssetTerms,
    ) -> Result<AssetId, Failure> {
        let asset = Asset { issuer, terms: terms.clone(), supply: Amount(0) };
        Ok(AssetId(self.market.assets.push_record(asset)? as u32 + 1))
    }

    pub(super) fn mint_asset(
        &mut self,
        issuer: AccountId,
        asset: AssetId,
        amount: Amount,
        recipient: AccountId,
    ) -> Result<(), Failure> {
        self.check_issuance(issuer, PrizeSource::Asset(asset), amount.0.into())?;
        self.accounts.check_existence(recipient)?;
        self.change_supply(asset, amount, u64::strict_add);
        let source = Counterparty::Account(issuer);
        self.credit_asset(recipient, asset, amount, BalanceCause::Issuance, source);
        Ok(())
    }

    pub(super) fn burn_asset(
        &mut self,
        holder: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Failure> {
        self.load_asset(asset)?;
        self.debit_asset(holder, asset, amount, BalanceCause::Issuance, Counterparty::Protocol)?;
        self.change_supply(asset, amount, u64::strict_sub);
        Ok(())
    }

    /// Returns the record of `asset`. The coin has none.
    pub(crate) fn load_asset(&self, asset: AssetId) -> Result<Arc<Asset>, Failure> {
        let record =
            asset.get_record_index().and_then(|index| self.market.assets.get_record(index));
        record.ok_or(Failure::UnknownAsset)
    }

    /// Fails unless `asset` is the coin or has a record.
    pub(super) fn check_asset(&self, asset: AssetId) -> Result<(), Failure> {
        let is_assigned = u64::from(asset.0) <= self.market.assets.get_record_count();
        is_assigned.then_some(()).ok_or(Failure::UnknownAsset)
    }

    pub(super) fn change_supply(
        &mut self,
        asset: AssetId,
        amount: Amount,
        combine: fn(u64, u64) -> u64,
    ) {
        let index = asset.get_record_index().expect("the supply of the coin is fixed");
        (self.market.assets)
            .edit_record(index, |record| record.supply.0 = combine(record.supply.0, amount.0));
    }

    /// Fails unless `issuer` can mint `unit_count` from `source`, beyond what tables have reserved.
    pub(crate) fn check_issuance(
        &self,
        issuer: AccountId,
        source: PrizeSource,
        unit_count: u128,
    ) -> Result<(), Failure> {
        let (supply, cap) = match source {
            PrizeSource::Asset(id) => {
                let asset = self.load_asset(id)?;
                if asset.issuer != issuer {
                    return Err(Failure::NotAssetIssuer);
                }
                (asset.supply.0, asset.terms.supply_cap.map_or(u64::MAX, |cap| cap.0))
            }
            PrizeSource::Collection(id) => {
                let collection =
                    self.collections.get_collection(id).ok_or(Failure::UnknownCollection)?;
                if collection.issuer != issuer {
                    return Err(Failure::NotCollectionIssuer);
                }
                (collection.minted_count, collection.terms.supply_cap)
            }
        };
        let total = u128::from(supply) + u128::from(self.get_reserved_supply(source)) + unit_count;
        (total <= cap.into()).then_some(()).ok_or(Failure::SupplyCapExceeded)
    }

    /// Performs [`Self::check_issuance`], and keeps `unit_count` for a table of `issuer`.
    pub(super) fn reserve_supply(
        &mut self,
        issuer: AccountId,
        source: PrizeSource,
        unit_count: u128,
    ) -> Result<(), Failure> {
        self.check_issuance(issuer, source, unit_count)?;
        *self.market.indices.reservations.entry(source).or_default() += unit_count as u64;
        Ok(())
    }

    pub(super) fn release_supply(&mut self, source: PrizeSource, unit_count: u64) {
        match self.get_reserved_supply(source).strict_sub(unit_count) {
            0 => self.market.indices.reservations.remove(&source),
            count => self.market.indices.reservations.insert(source, count),
        };
    }
}
