//! Reads of the proven records that a transaction names.

use std::collections::{BTreeSet, HashSet};

use dervanta_ledger::Records;
use dervanta_types::*;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use crate::builder::iter_counterparties;
use crate::{Client, ClientError};

const CONCURRENT_READ_COUNT: usize = 16;

impl Client {
    /// Returns the existing records on which the outcome and the effects of `body` depend.
    pub async fn get_named_records(&self, body: &TransactionBody) -> Result<Records, ClientError> {
        body.check_form()?;
        let ids = body.list_named_ids().into_iter().chain(iter_counterparties(body)).collect();
        let records = self.load_records(ids, Records::default()).await?;
        let editions = records.items.values().filter_map(|item| item.edition);
        let ids = editions.map(|edition| RecordId::Collection(edition.collection));
        let sources = records.market.tables.values().flat_map(|table| table.terms.list_sources());
        let ids = ids.chain(sources.map(|(source, _)| match source {
            PrizeSource::Asset(id) => RecordId::Asset(id),
            PrizeSource::Collection(id) => RecordId::Collection(id),
        }));
        let ids = ids.chain(list_indirect_assets(&records));
        let mut records = self.load_records(ids.collect(), records).await?;
        self.load_holdings(&mut records).await?;
        self.load_grants(body, &mut records).await?;
        // Only the explanation of a failure needs the assets of the budgets.
        let mut records = self.load_records(list_indirect_assets(&records), records).await?;
        let mut keys = Vec::from_iter(body.get_preconditions().iter().map(Precondition::get_key));
        for (operation, requester) in body.iter_operations().zip(body.list_requesters()) {
            if let Operation::ChangeKey { .. } = operation {
                keys.extend(requester.map(PreconditionKey::Recovery));
            }
        }
        for key in keys {
            match key {
                PreconditionKey::Channel(id, _)
                    if records.accounts.contains_key(&id)
                        && !records.channels.contains_key(&id) =>
                {
                    records.channels.insert(id, self.get_channels(id).await?.value);
                }
                PreconditionKey::Recovery(id) if records.accounts.contains_key(&id) => {
                    records.key_histories.insert(id, self.get_key_history(id).await?.value);
                }
                _ => {}
            }
        }
        Ok(records)
    }

    /// Adds the holdings that a step can debit or create. The fee depends on the latter.
    async fn load_holdings(&self, records: &mut Records) -> Result<(), ClientError> {
        let keys = list_holding_keys(records);
        let reads = stream::iter(keys).map(|key| async move {
            self.get_holding(key).await.map(|holding| Some(key).zip(holding.value))
        });
        let holdings: Vec<_> = reads.buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?;
        records.market.holdings.extend(holdings.into_iter().flatten());
        Ok(())
    }

    async fn load_grants(
        &self,
        body: &TransactionBody,
        records: &mut Records,
    ) -> Result<(), ClientError> {
        let mut grants = BTreeSet::from_iter(body.get_scoped_key().map(|key| key.grant));
        let mut accounts = BTreeSet::from_iter(body.get_scoped_key().map(|_| body.sender));
        for (operation, requester) in body.iter_operations().zip(body.list_requesters()) {
            match operation.get_market_operation() {
                Some(&MarketOperation::RevokeGrant { grant }) => _ = grants.insert(grant),
                Some(MarketOperation::CreateGrant { .. } | MarketOperation::RevokeAllGrants) => {}
                _ => continue,
            }
            accounts.extend(requester);
        }
        for id in grants {
            records.market.grants.extend(Some(id).zip(self.find_grant_record(id).await?.value));
        }
        for id in accounts {
            records.market.account_grants.insert(id, self.get_grant_status(id).await?.value);
        }
        Ok(())
    }

    /// Returns `records` with those of `ids` that exist.
    pub(super) async fn load_records(
        &self,
        ids: Vec<RecordId>,
        mut records: Records,
    ) -> Result<Records, ClientError> {
        let reads = stream::iter(HashSet::<_>::from_iter(ids)).map(|id| {
            let (client, options) = (self.clone(), self.get_read_options());
            let read = async move {
                match client.read_record(id).await {
                    Err(ClientError::NotFound { .. }) => Ok(Records::default()),
                    result => result,
                }
            };
            let key = (id, options.min_height, options.allow_stale);
            self.endpoints.record_reads.join_read(key, read.boxed())
        });
        let mut reads = reads.buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some(Records { accounts, items, draws, collections, market, .. }) =
            reads.try_next().await?
        {
            records.accounts.extend(accounts);
            records.items.extend(items);
            records.draws.extend(draws);
            records.collections.extend(collections);
            records.market.assets.extend(market.assets);
            records.market.tables.extend(market.tables);
            records.market.offers.extend(market.offers);
        }
        Ok(records)
    }

    /// Returns only the record `id`.
    async fn read_record(&self, id: RecordId) -> Result<Records, ClientError> {
        let mut records = Records::default();
        match id {
            RecordId::Account(id) => {
                let account = self.get_account(id).await?.value;
                records.accounts.insert(id, account);
            }
            RecordId::Item(id) => {
                let item = self.get_item(id).await?.value;
                records.items.insert(id, item);
            }
            RecordId::Draw(id) => {
                let draw = self.get_draw(id).await?.value;
                records.draws.insert(id, draw);
            }
            RecordId::Asset(AssetId::COIN) => {}
            RecordId::Asset(id) => {
                let asset = self.get_asset(id).await?.value;
                records.market.assets.insert(id, asset);
            }
            RecordId::Table(id) => {
                let table = self.get_prize_table(id).await?.value;
                records.market.tables.insert(id, table);
            }
            RecordId::Offer(id) => {
                let offer = self.get_offer(id).await?.value;
                records.market.offers.insert(id, offer);
            }
            RecordId::Collection(id) => {
                let collection = self.get_collection(id).await?.value;
                records.collections.insert(id, collection);
            }
        }
        Ok(records)
    }
}

/// Returns the assets that `records` lack, and in which they state prices, escrows or budgets.
fn list_indirect_assets(Records { items, draws, market, .. }: &Records) -> Vec<RecordId> {
    let budgets = market.grants.values().flat_map(|grant| &grant.terms.budgets);
    (items.values().filter_map(|item| Some(item.listing.as_ref()?.asset)))
        .chain(draws.values().map(Draw::get_asset))
        .chain(market.tables.values().map(|table| table.terms.asset))
        .chain(market.offers.values().map(|offer| offer.terms.asset))
        .chain(budgets.filter_map(|budget| match budget.kind {
            BudgetKind::Spending(id) | BudgetKind::Minting(id) => Some(id),
            BudgetKind::Items | BudgetKind::Editions(_) => None,
        }))
        .filter(|id| !market.assets.contains_key(id))
        .map(RecordId::Asset)
        .collect()
}

/// Returns the key of each asset in `records`, with each account that can pay or be paid.
fn list_holding_keys(records: &Records) -> Vec<HoldingKey> {
    let Records { accounts, items, collections, market, .. } = records;
    let listings = items.values().filter_map(|item| item.listing.as_ref()?.commission);
    let commissions =
        listings.chain(market.offers.values().filter_map(|offer| offer.terms.commission));
    let accounts = (accounts.keys().copied())
        .chain(commissions.map(|commission| commission.recipient))
        .chain(items.values().filter_map(|item| item.owner.get_account()))
        .chain(collections.values().map(|collection| collection.issuer))
        .chain(market.tables.values().map(|table| table.creator));
    let list_keys = |account| market.assets.keys().map(move |&asset| HoldingKey { account, asset });
    BTreeSet::from_iter(accounts).into_iter().flat_map(list_keys).collect()
}
