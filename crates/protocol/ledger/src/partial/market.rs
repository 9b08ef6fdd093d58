//! The market of a [`PartialLedger`](crate::PartialLedger).

use std::collections::BTreeMap;

use dervanta_types::*;

use super::{Records, create_table};
use crate::market::Market;

/// Some records of a state's market. An omitted holding does not exist.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "each field is a part of the table with its name")]
pub struct MarketRecords {
    pub assets: BTreeMap<AssetId, Asset>,
    pub holdings: BTreeMap<HoldingKey, Amount>,
    pub tables: BTreeMap<TableId, PrizeTable>,
    pub offers: BTreeMap<OfferId, Offer>,
    pub grants: BTreeMap<GrantId, Grant>,
    pub account_grants: BTreeMap<AccountId, AccountGrants>,
}

/// The numbers of IDs that a state's market has assigned.
#[derive(Debug, Clone, Copy, Default)]
#[allow(missing_docs, reason = "each field is the leaf count of the tree with its name")]
pub struct MarketTotals {
    pub asset_count: u64,
    pub table_count: u64,
    pub offer_count: u64,
    pub grant_count: u64,
}

impl MarketTotals {
    /// Reads the totals from the extension `roots` of a summary.
    pub fn from_roots(roots: &[ExtensionRoot]) -> Self {
        let [asset_count, table_count, offer_count, grant_count] =
            [RootKind::ASSETS, RootKind::TABLES, RootKind::OFFERS, RootKind::GRANTS]
                .map(|kind| kind.find_root(roots).leaf_count);
        Self { asset_count, table_count, offer_count, grant_count }
    }
}

impl Market {
    pub fn from_records(totals: &MarketTotals, records: &Records) -> Self {
        let MarketRecords { assets, holdings, tables, offers, grants, account_grants } =
            &records.market;
        let mut market = Self {
            tables: create_table(totals.table_count, tables, |id| id.0),
            offers: create_table(totals.offer_count, offers, |id| id.0),
            grants: create_table(totals.grant_count, grants, |id| id.0.into()),
            ..Self::default()
        };
        for (&account, &grants) in account_grants {
            market.account_grants.edit_record(account, |record| *record = grants);
        }
        // Records of different heights can hold the same units twice, or more than the supply.
        let (mut assets, mut supplies) = (assets.clone(), BTreeMap::new());
        for (&key, balance) in holdings {
            let supply =
                supplies.entry(key.asset).or_insert_with(|| records.sum_escrows(key.asset));
            let balance = Amount(balance.0.min(u64::MAX - *supply));
            *supply += balance.0;
            let index = market.open_holding(key);
            market.holdings.edit_row(index, |holding| holding.balance = balance);
        }
        for (&id, Asset { supply, .. }) in &mut assets {
            supply.0 =
                supply.0.max(supplies.remove(&id).unwrap_or_else(|| records.sum_escrows(id)));
        }
        market.assets = create_table(totals.asset_count, &assets, |id| {
            id.get_record_index().unwrap_or(u64::MAX)
        });
        tables.iter().for_each(|(&id, table)| market.indices.add_table(id, table));
        market
    }
}
