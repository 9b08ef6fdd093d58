//! The paths, size limits and timeouts of the API's routes.

use std::time::Duration;

use dervanta_types::api::{ReadOptions, *};
use dervanta_types::market_api::{PlayId, PlayOptions, PlayResponse};
use dervanta_types::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{MAX_JSON_BYTES, MAX_RECORD_BYTES, NodeClient, SUBMISSION_PATH, parse_json};
use crate::NodeError;

/// A full page of groups with 400 members takes 0.6 MB. Views have flattened fields too.
const MAX_VIEW_BYTES: usize = 2 * 1024 * 1024;
/// Maximum size of a block: its batches, and 1 MiB for the header and the certificate.
const MAX_BLOCK_BYTES: usize = MAX_BATCH_COUNT * MAX_BATCH_BYTES + 1024 * 1024;
/// Time for the transfer of a block, in addition to the request timeout.
const BLOCK_TRANSFER_TIME: Duration = Duration::from_secs(30);
/// Time for which a node may rebuild a Merkle tree, in addition to the request timeout.
const LONG_PROOF_TIME: Duration = Duration::from_secs(10);

impl NodeClient {
    /// `GET /v1/status`
    pub async fn get_status(&self) -> Result<StatusResponse, NodeError> {
        self.get_json("/v1/status").await
    }

    /// `GET /v1/diagnosis`. During a pause the node takes up to 3 s.
    pub async fn get_diagnosis(&self) -> Result<DiagnosisResponse, NodeError> {
        self.get_json("/v1/diagnosis").await
    }

    /// `GET /v1/roles`
    pub async fn get_roles(&self) -> Result<RolesResponse, NodeError> {
        self.get_json("/v1/roles").await
    }

    /// `GET /v1/genesis`
    pub async fn get_genesis(&self) -> Result<GenesisHeader, NodeError> {
        self.get_json(&format!("/v1/genesis?client_version={PROTOCOL_VERSION}")).await
    }

    /// `GET /v1/state`
    pub async fn get_state(&self, options: ReadOptions) -> Result<StateResponse, NodeError> {
        self.get_json(&format!("/v1/state?{}", format_query(options))).await
    }

    /// `GET /v1/key-path`
    pub async fn get_key_path(&self, from: Height, group: GroupId) -> Result<KeyPath, NodeError> {
        self.get_json(&format!("/v1/key-path?from={from}&group={group}")).await
    }

    /// `GET /v1/history/blocks/{height}`
    pub async fn get_history_entry(
        &self,
        height: Height,
        root_height: Option<Height>,
    ) -> Result<HistoryResponse<LeafProof<HistoryEntry>>, NodeError> {
        self.get_json(&format!("/v1/history/blocks/{height}{}", format_root_query(root_height)))
            .await
    }

    /// `GET /v1/history/draws/{index}`
    pub async fn get_finished_draw(
        &self,
        draw: DrawId,
        root_height: Option<Height>,
    ) -> Result<HistoryResponse<FinishedDrawProof>, NodeError> {
        self.get_json(&format!("/v1/history/draws/{draw}{}", format_root_query(root_height))).await
    }

    /// `GET /v1/checkpoint`. The answer is only as trustworthy as this node and the path to it.
    pub async fn get_checkpoint(
        &self,
        options: ReadOptions,
    ) -> Result<CheckpointResponse, NodeError> {
        self.get_json(&format!("/v1/checkpoint?{}", format_query(options))).await
    }

    /// `GET /v1/beacons/{height}`
    pub async fn get_beacon(&self, height: Height) -> Result<BeaconResponse, NodeError> {
        self.get_json(&format!("/v1/beacons/{height}")).await
    }

    /// `GET /v1/blocks/{height}`
    pub async fn get_block(&self, height: Height) -> Result<BlockResponse, NodeError> {
        self.get_json(&format!("/v1/blocks/{height}")).await
    }

    /// `GET /v1/blocks/{height}/body`
    pub async fn get_block_body(&self, height: Height) -> Result<FinalBlock, NodeError> {
        let path = format!("/v1/blocks/{height}/body");
        let body = self.send_request(&path, None, BLOCK_TRANSFER_TIME, MAX_BLOCK_BYTES).await?;
        encoding::decode_versioned(&body)
            .map_err(|error| NodeError::InvalidResponse(error.to_string()))
    }

    /// `GET /v1/accounts/{index}`
    pub async fn get_account(
        &self,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<RecordResponse<Account>, NodeError> {
        self.get_record(account.0.into(), options).await
    }

    /// `GET /v1/items/{index}`
    pub async fn get_item(
        &self,
        item: ItemId,
        options: ReadOptions,
    ) -> Result<RecordResponse<Item>, NodeError> {
        self.get_record(item.0, options).await
    }

    /// `GET /v1/draws/{index}`
    pub async fn get_draw(
        &self,
        draw: DrawId,
        options: ReadOptions,
    ) -> Result<RecordResponse<Draw>, NodeError> {
        self.get_record(draw.0, options).await
    }

    /// `GET /v1/draws/{index}/tickets`. `cursor` is 0, an index, or the previous `next_cursor`.
    pub async fn get_tickets(
        &self,
        draw: DrawId,
        cursor: u64,
        limit: usize,
        options: ReadOptions,
    ) -> Result<TicketPage, NodeError> {
        // Only a traversal that starts without a cursor gets cursors with a height.
        self.get_tickets_at(draw, None, (cursor > 0).then_some(cursor), limit, options).await
    }

    /// `GET /v1/draws/{index}/tickets?root_height=H`
    pub(crate) async fn get_tickets_at(
        &self,
        draw: DrawId,
        root_height: Option<Height>,
        cursor: Option<u64>,
        limit: usize,
        options: ReadOptions,
    ) -> Result<TicketPage, NodeError> {
        let root = root_height.map(|height| format!("&root_height={height}")).unwrap_or_default();
        let cursor = cursor.map(|cursor| format!("cursor={cursor}&")).unwrap_or_default();
        let query = format!("{cursor}limit={limit}&{}{root}", format_query(options));
        self.get_json(&format!("/v1/draws/{draw}/tickets?{query}")).await
    }

    /// `GET /v1/draws/{index}/ticket-proof`
    pub async fn get_ticket_proof(
        &self,
        draw: DrawId,
        account: AccountId,
        cursor: u32,
    ) -> Result<HistoryResponse<TicketProof>, NodeError> {
        let path = format!("/v1/draws/{draw}/ticket-proof?account={account}&cursor={cursor}");
        parse_json(&self.send_request(&path, None, LONG_PROOF_TIME, MAX_JSON_BYTES).await?)
    }

    /// `GET /v1/draws/{index}/winners`
    pub async fn get_winners(&self, draw: DrawId) -> Result<WinnersResponse, NodeError> {
        self.get_json(&format!("/v1/draws/{draw}/winners")).await
    }

    /// `GET /v1/plays/{height}/{index}`
    pub async fn get_play(
        &self,
        PlayId { height, index }: PlayId,
        PlayOptions { wait_ms, settled }: PlayOptions,
    ) -> Result<PlayResponse, NodeError> {
        let path = format!("/v1/plays/{height}/{index}?wait_ms={wait_ms}&settled={settled}");
        let wait_time = Duration::from_millis(wait_ms);
        parse_json(&self.send_request(&path, None, wait_time, MAX_RECORD_BYTES).await?)
    }

    /// `GET /v1/validators`, `GET /v1/groups` or `GET /v1/dkgs`
    pub async fn get_view_page<V: MembershipView>(
        &self,
        cursor: u64,
        limit: usize,
        options: ReadOptions,
    ) -> Result<ViewPage<V>, NodeError> {
        let query = format!("cursor={cursor}&limit={limit}&{}", format_query(options));
        let path = format!("/v1/{}s?{query}", V::KIND);
        self.get_bounded_json(&path, MAX_VIEW_BYTES).await
    }

    /// `GET /v1/groups?stage=S`
    pub async fn get_groups(
        &self,
        stage: GroupStage,
        cursor: u64,
        limit: usize,
        options: ReadOptions,
    ) -> Result<ViewPage<GroupView>, NodeError> {
        let filter =
            format_filter(&serde_json::json!({ "stage": stage, "cursor": cursor, "limit": limit }));
        self.get_bounded_json(
            &format!("/v1/groups?{filter}{}", format_query(options)),
            MAX_VIEW_BYTES,
        )
        .await
    }

    /// `GET /v1/validators/{id}`, `GET /v1/groups/{id}` or `GET /v1/dkgs/{id}`
    pub async fn get_view<V: MembershipView>(
        &self,
        id: u32,
        options: ReadOptions,
    ) -> Result<ViewResponse<V>, NodeError> {
        let path = format!("/v1/{}s/{id}?{}", V::KIND, format_query(options));
        self.get_bounded_json(&path, MAX_RECORD_BYTES).await
    }

    /// `POST /v1/transactions`
    pub async fn submit_transactions(
        &self,
        request: &SubmitRequest,
    ) -> Result<SubmitResponse, NodeError> {
        self.post_json(SUBMISSION_PATH, request, Duration::ZERO).await
    }

    /// `POST /v1/transactions?retry=true`
    pub(crate) async fn retry_transactions(
        &self,
        request: &SubmitRequest,
    ) -> Result<SubmitResponse, NodeError> {
        self.post_json(super::RETRY_PATH, request, Duration::ZERO).await
    }

    /// `GET /v1/receipts/{id}`
    pub(crate) async fn get_receipt(
        &self,
        query: ReceiptQuery,
    ) -> Result<ReceiptsResponse, NodeError> {
        let parameters = query.expiry.map(|expiry| format!("?expiry={expiry}")).unwrap_or_default();
        self.get_json(&format!("/v1/receipts/{}{parameters}", query.id)).await
    }

    /// `GET /v1/receipts/{id}?root_height=H`
    pub(crate) async fn get_receipt_at(
        &self,
        query: ReceiptQuery,
        root_height: Height,
    ) -> Result<ReceiptsResponse, NodeError> {
        let expiry = query.expiry.map(|expiry| format!("&expiry={expiry}")).unwrap_or_default();
        self.get_json(&format!("/v1/receipts/{}?root_height={root_height}{expiry}", query.id)).await
    }

    /// `POST /v1/receipts`
    pub async fn get_receipts(
        &self,
        request: &ReceiptsRequest,
    ) -> Result<ReceiptsResponse, NodeError> {
        self.post_json("/v1/receipts", request, Duration::from_millis(request.wait_ms)).await
    }

    /// `POST /v1/balances`
    pub async fn get_balances(
        &self,
        request: &BalancesRequest,
    ) -> Result<BalancesResponse, NodeError> {
        self.post_json(
            &format!("/v1/balances?min_height={}", request.height),
            request,
            LONG_PROOF_TIME,
        )
        .await
    }

    pub(crate) async fn get_record<R: RemoteRecord>(
        &self,
        index: u64,
        options: ReadOptions,
    ) -> Result<RecordResponse<R>, NodeError> {
        let (query, proof) = (format_query(options), options.proof);
        let path = format!("/v1/{}s/{index}{}?{query}&proof={proof}", R::KIND, R::PATH_SUFFIX);
        self.get_bounded_json(&path, R::MAX_RESPONSE_BYTES).await
    }
}

/// A record that the API serves at `/v1/{KIND}s/{index}{PATH_SUFFIX}`.
pub(crate) trait RemoteRecord:
    Record + DeserializeOwned + Clone + Send + Sync + 'static
{
    const KIND: &'static str;
    const PATH_SUFFIX: &'static str = "";
    const MAX_RESPONSE_BYTES: usize = MAX_RECORD_BYTES;
}

impl RemoteRecord for Account {
    const KIND: &'static str = "account";
}

impl RemoteRecord for KeyHistory {
    const KIND: &'static str = "account";
    const PATH_SUFFIX: &'static str = "/key-history";
}

impl RemoteRecord for AccountChannels {
    const KIND: &'static str = "account";
    const PATH_SUFFIX: &'static str = "/channels";
}

impl RemoteRecord for Item {
    const KIND: &'static str = "item";
}

impl RemoteRecord for Collection {
    const KIND: &'static str = "collection";
}

impl RemoteRecord for Draw {
    const KIND: &'static str = "draw";
    /// The record and its proof each hold up to 12,000 winners.
    const MAX_RESPONSE_BYTES: usize = 1280 * 1024;
}

/// Omits `proof`, which only the routes of single records take.
pub(crate) fn format_query(ReadOptions { min_height, allow_stale, .. }: ReadOptions) -> String {
    format!("min_height={min_height}&allow_stale={allow_stale}")
}

fn format_root_query(root_height: Option<Height>) -> String {
    root_height.map(|height| format!("?root_height={height}")).unwrap_or_default()
}

/// Returns `name=value&` for each field of `filter` that is set. No value needs escapes.
pub(crate) fn format_filter(filter: &impl Serialize) -> String {
    let format_field = |(name, value): (_, &Value)| match value {
        Value::Null => String::new(),
        Value::String(text) => format!("{name}={text}&"),
        _ => format!("{name}={value}&"),
    };
    json!(filter).as_object().into_iter().flatten().map(format_field).collect()
}
