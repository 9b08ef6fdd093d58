//! Verified reads of the market's records. Each absence is proven too.

use dervanta_types::market_api::*;
use dervanta_types::*;
use serde::de::DeserializeOwned;

use crate::VerificationError::MissingField;
use crate::node::{MAX_RECORD_BYTES, format_query};
use crate::{Client, ClientError, VerificationError, Verified};

impl Client {
    /// Returns the current value of `asset`. The coin has no record.
    pub async fn get_asset(&self, asset: AssetId) -> Result<Verified<Asset>, ClientError> {
        let index = asset.get_record_index().unwrap_or(u64::MAX);
        require_record(
            "asset",
            asset.0.into(),
            self.find_record(format!("assets/{asset}"), index).await?,
        )
    }

    /// Returns the balance of `account` in any `asset`. Without a holding it is 0.
    pub async fn get_balance(
        &self,
        account: AccountId,
        asset: AssetId,
    ) -> Result<Verified<Amount>, ClientError> {
        Ok(match asset {
            AssetId::COIN => self.get_account(account).await?.map_value(|record| record.balance),
            _ => self
                .get_holding(HoldingKey { account, asset })
                .await?
                .map_value(Option::unwrap_or_default),
        })
    }

    /// Returns the balance of the holding with `key`, if that exists.
    pub async fn get_holding(
        &self,
        key: HoldingKey,
    ) -> Result<Verified<Option<Amount>>, ClientError> {
        let path = format!("accounts/{}/holdings/{}", key.account, key.asset);
        self.read_market_leaf(path, |roots, proof| verify_holding(roots, key, proof)).await
    }

    /// Returns the current value of `table`.
    pub async fn get_prize_table(
        &self,
        table: TableId,
    ) -> Result<Verified<PrizeTable>, ClientError> {
        let record = self.find_record(format!("prize-tables/{table}"), table.0).await?;
        let record: Verified<PrizeTable> = require_record("prize table", table.0, record)?;
        self.known_tables.lock().insert_terms(table, &record.value.terms);
        Ok(record)
    }

    /// Returns the current value of `offer`, unless it is filled or refunded.
    pub async fn get_offer(&self, offer: OfferId) -> Result<Verified<Offer>, ClientError> {
        require_record(
            "offer",
            offer.0,
            self.find_record(format!("offers/{offer}"), offer.0).await?,
        )
    }

    /// Returns `grant` with its remaining budgets, unless it has ended.
    pub async fn get_grant(&self, grant: GrantId) -> Result<Verified<Grant>, ClientError> {
        let index = grant.0.into();
        let record = require_record("grant", index, self.find_grant_record(grant).await?)?;
        let Verified { height, value: status } =
            self.get_grant_status(record.value.account).await?;
        (grant >= status.min_grant).then_some(record).ok_or(ClientError::NotFound {
            kind: "grant",
            index,
            height,
        })
    }

    /// Returns what applies to all grants of `account`, such as the version that a new one states.
    pub async fn get_grant_status(
        &self,
        account: AccountId,
    ) -> Result<Verified<AccountGrants>, ClientError> {
        let record = self.find_record(format!("accounts/{account}/grant-status"), account.0.into());
        Ok(record.await?.map_value(Option::unwrap_or_default))
    }

    /// Returns the unverified IDs of the tables that reserve supply of `source`.
    pub(crate) async fn list_reserving_tables(
        &self,
        source: PrizeSource,
    ) -> Result<Vec<TableId>, ClientError> {
        let read = self.endpoints.read_with_failover(|node| async move {
            let query = format_query(self.get_read_options());
            let path = match source {
                PrizeSource::Asset(id) => format!("/v1/assets/{id}/reservations?{query}"),
                PrizeSource::Collection(id) => format!("/v1/collections/{id}/reservations?{query}"),
            };
            let response: ReservingTables = node.get_bounded_json(&path, MAX_RECORD_BYTES).await?;
            Ok(response.tables.into_iter().take(MAX_RESERVING_TABLE_COUNT).collect())
        });
        read.await
    }

    /// The record of a grant that has ended can stay in the state.
    pub(crate) async fn find_grant_record(
        &self,
        grant: GrantId,
    ) -> Result<Verified<Option<Grant>>, ClientError> {
        self.find_record(format!("grants/{grant}"), grant.0.into()).await
    }

    async fn find_record<R: MarketRecord + DeserializeOwned + Clone>(
        &self,
        path: String,
        index: u64,
    ) -> Result<Verified<Option<R>>, ClientError> {
        self.read_market_leaf(path, |roots, proof| {
            Ok(R::verify_record(roots, index, proof)?.cloned())
        })
        .await
    }

    async fn read_market_leaf<R: DeserializeOwned, T>(
        &self,
        path: String,
        verify: impl Fn(&[ExtensionRoot], Option<&RecordProof<R>>) -> Result<T, InvalidRecordProof>,
    ) -> Result<Verified<T>, ClientError> {
        let (path, verify) = (&path, &verify);
        let read = self.endpoints.read_with_failover(|node| async move {
            let options = self.get_read_options();
            let path = format!("/v1/{path}?{}&proof=true", format_query(options));
            let response: MarketRecordResponse<R> =
                node.get_bounded_json(&path, MAX_RECORD_BYTES).await?;
            let MarketRecordProof { state, record } =
                response.proof.ok_or(MissingField("proof"))?;
            let state = self.accept_current_state(node, &state, options).await?;
            let value = verify(state.get_summary().get_roots(), record.as_ref());
            Ok(Verified {
                height: state.get_height(),
                value: value.map_err(VerificationError::from)?,
            })
        });
        read.await
    }
}

fn require_record<R>(
    kind: &'static str,
    index: u64,
    Verified { height, value }: Verified<Option<R>>,
) -> Result<Verified<R>, ClientError> {
    value.map(|value| Verified { height, value }).ok_or(ClientError::NotFound {
        kind,
        index,
        height,
    })
}
