//! Balances and supplies of assets, and the reservations of prizes.

use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::replay::model::{Model, find_draw_asset, iter_prize_amounts};
use crate::replay::operations::require;

const HOLDING_BYTES: u64 = 64;

impl Model {
    /// Fails for the coin too, which has no record.
    pub(in crate::replay) fn get_asset(&self, id: AssetId) -> Result<&Asset, Failure> {
        let index = id.to_index().checked_sub(1).ok_or(UnknownAsset)?;
        self.market.assets.get_record(index).ok_or(UnknownAsset)
    }

    /// Fails unless `id` is the coin or an asset.
    pub(super) fn check_asset(&self, id: AssetId) -> Result<(), Failure> {
        require(id.to_index() <= self.market.assets.get_records().len(), UnknownAsset)
    }

    /// Creates the holding of `account` in `asset`, unless it exists or `asset` is the coin.
    pub(in crate::replay) fn add_holding(&mut self, account: AccountId, asset: AssetId) {
        let (key, holdings) = (HoldingKey { account, asset }, &mut self.market.holdings);
        if asset == AssetId::COIN || holdings.get_record(key).is_some() {
            return;
        }
        let next_key = holdings.find_previous_key(key).map_or(key, |previous_key| {
            std::mem::replace(&mut holdings.edit_record(previous_key).next_key, key)
        });
        *holdings.edit_record(key) = Holding { key, balance: Amount(0), next_key };
        self.add_metered_bytes(HOLDING_BYTES);
    }

    pub(in crate::replay) fn credit_asset(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: u64,
    ) {
        if asset == AssetId::COIN {
            self.credit_account(account, amount);
        } else if amount > 0 {
            self.add_holding(account, asset);
            self.market.holdings.edit_record(HoldingKey { account, asset }).balance.0 += amount;
        }
    }

    pub(in crate::replay) fn debit_asset(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: u128,
    ) -> Result<(), Failure> {
        if asset == AssetId::COIN {
            return self.debit_account(account, amount);
        }
        let key = HoldingKey { account, asset };
        require(amount <= self.market.get_holding_balance(key).0.into(), InsufficientBalance)?;
        if amount > 0 {
            self.market.holdings.edit_record(key).balance.0 -= amount as u64;
        }
        Ok(())
    }

    /// Fails unless `issuer` can mint `count` units or editions of `source` beside the reserved ones.
    pub(in crate::replay) fn check_mint(
        &self,
        issuer: AccountId,
        source: PrizeSource,
        count: u128,
    ) -> Result<(), Failure> {
        let unminted_count = match source {
            PrizeSource::Asset(id) => {
                let asset = self.get_asset(id)?;
                require(asset.issuer == issuer, NotAssetIssuer)?;
                asset.terms.supply_cap.map_or(u64::MAX, |cap| cap.0) - asset.supply.0
            }
            PrizeSource::Collection(id) => {
                let collection =
                    self.collections.get_record(id.to_index()).ok_or(UnknownCollection)?;
                require(collection.issuer == issuer, NotCollectionIssuer)?;
                collection.terms.supply_cap - collection.minted_count
            }
        };
        let reserved_count = self.market.reserved_counts.get_record(source).unwrap_or(&0);
        require(count <= (unminted_count - reserved_count).into(), SupplyCapExceeded)
    }

    pub(super) fn reserve_supply(
        &mut self,
        issuer: AccountId,
        source: PrizeSource,
        count: u128,
    ) -> Result<(), Failure> {
        self.check_mint(issuer, source, count)?;
        *self.market.reserved_counts.edit_record(source) += count as u64;
        Ok(())
    }

    pub(super) fn release_supply(&mut self, source: PrizeSource, count: u64) {
        *self.market.reserved_counts.edit_record(source) -= count;
    }

    pub(super) fn mint_units(&mut self, recipient: AccountId, asset: AssetId, amount: u64) {
        self.market.assets.edit_record(asset.to_index() - 1).supply.0 += amount;
        self.credit_asset(recipient, asset, amount);
    }

    pub(super) fn burn_units(
        &mut self,
        holder: AccountId,
        asset: AssetId,
        amount: u64,
    ) -> Result<(), Failure> {
        self.get_asset(asset)?;
        self.debit_asset(holder, asset, amount.into())?;
        self.market.assets.edit_record(asset.to_index() - 1).supply.0 -= amount;
        Ok(())
    }

    /// Returns, by asset ID, the sum of the holdings and of the amounts in draws, tables and offers.
    /// The coin's sum thus lacks the accounts' balances.
    pub(in crate::replay) fn sum_held_amounts(&self) -> Vec<u128> {
        let market = &self.market;
        let mut sums = vec![0; market.assets.get_records().len() + 1];
        let mut add_amounts = |asset: AssetId, amount: Amount, count: u32| {
            sums[asset.to_index()] += u128::from(amount.0) * u128::from(count);
        };
        for holding in market.holdings.get_table().get_records().iter() {
            add_amounts(holding.key.asset, holding.balance, 1);
        }
        for index in 0..market.offers.get_records().len() {
            let Some(offer) = market.offers.get_live_record(index) else { continue };
            add_amounts(offer.terms.asset, offer.terms.price, offer.remaining_quantity);
        }
        for table in market.tables.get_records().iter() {
            for (outcome, &count) in table.terms.outcomes.iter().zip(&table.remaining_counts) {
                let TablePrize::Amount { asset, amount } = outcome.prize else { continue };
                add_amounts(asset, amount, count);
            }
        }
        for id in self.ticket_lists.keys() {
            let Draw { terms, rules, ticket_count, deposit, .. } =
                &self.draws.get_records()[id.to_index()];
            add_amounts(find_draw_asset(rules), terms.ticket_price, *ticket_count);
            add_amounts(AssetId::COIN, *deposit, 1);
            for (asset, amount, count) in iter_prize_amounts(terms, rules) {
                add_amounts(asset, amount, count);
            }
        }
        sums
    }

    /// Returns the first asset whose supply differs from the sum of its held and escrowed units.
    pub fn find_unconserved_asset(&self) -> Option<AssetId> {
        let sums = (0..).map(AssetId).zip(self.sum_held_amounts()).skip(1);
        let mut entries = sums.zip(self.market.assets.get_records().iter());
        entries.find(|((_, sum), asset)| *sum != asset.supply.0.into()).map(|((id, _), _)| id)
    }
}
