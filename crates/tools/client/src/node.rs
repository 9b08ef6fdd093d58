//! Unverified HTTP calls to one node, bounded in size and time.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use dervanta_http_client::{RequestError, read_body_within};
use dervanta_types::api::{ReadOptions, *};
use dervanta_types::*;
use parking_lot::Mutex;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::{EndpointError, EndpointUrl, NodeError, create_http_client_builder};

pub(crate) const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Maximum size of a JSON response. A receipt with its proof takes under 4 KiB.
const MAX_JSON_BYTES: usize = 8 * 1024 * 1024;
/// Every record except a draw is under 64 KiB with its proof. A record's flattened fields
/// are buffered while they are parsed, at up to 64 times their size.
const MAX_RECORD_BYTES: usize = 256 * 1024;
/// A full page of groups with 400 members takes 0.6 MB. Views have flattened fields too.
const MAX_VIEW_BYTES: usize = 2 * 1024 * 1024;
/// Maximum size of a block: its batches, and 1 MiB for the header and the certificate.
const MAX_BLOCK_BYTES: usize = MAX_BATCH_COUNT * MAX_BATCH_BYTES + 1024 * 1024;
/// Time for the transfer of a block, in addition to the request timeout.
const BLOCK_TRANSFER_TIME: Duration = Duration::from_secs(30);
/// Time for which a node may rebuild a Merkle tree, in addition to the request timeout.
const LONG_PROOF_TIME: Duration = Duration::from_secs(10);
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// Above this many nodes, requests rarely repeat a node, and idle connections would exhaust the
/// file descriptors. They are then kept only from a submission to its first poll.
const MAX_POOLED_NODE_COUNT: usize = 1000;
const SHORT_IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_IDLE_CONNECTIONS_PER_NODE: usize = 256;

/// One completed HTTP request.
#[derive(Debug, Clone)]
pub struct Exchange {
    /// Base URL of the node.
    pub endpoint: Arc<str>,
    /// HTTP method.
    pub method: String,
    /// Path and query string.
    pub path: String,
    /// Body of the request; empty for `GET`.
    pub request_body: Bytes,
    /// HTTP status, or the reason that no complete response arrived.
    pub status: Result<u16, String>,
    /// Body of the response; empty after an error.
    pub response_body: Bytes,
    /// Time at which the request started.
    pub start_time: SystemTime,
    /// Time at which it ended.
    pub end_time: SystemTime,
}

/// A callback that receives each [`Exchange`].
pub type Observer = Arc<dyn Fn(&Exchange) + Send + Sync>;

/// Unverified access to one node, with one method for each route.
#[derive(Clone)]
pub struct NodeClient {
    http_client: reqwest::Client,
    url: Result<Arc<EndpointUrl>, EndpointError>,
    request_timeout: Duration,
    observer: Option<Observer>,
    /// Time at which the headers of the last response arrived.
    last_response_time: Arc<Mutex<Option<Instant>>>,
}

struct Response {
    status: StatusCode,
    retry_after: Option<Duration>,
    body: Bytes,
}

impl Response {
    fn into_error(self) -> NodeError {
        let Self { status, retry_after, body } = self;
        match serde_json::from_slice(&body) {
            Ok(error) => NodeError::Api { status: status.as_u16(), error, retry_after },
            Err(_) => NodeError::Http { status: status.as_u16(), retry_after },
        }
    }
}

impl NodeClient {
    /// Returns a client for the node at the base URL `endpoint`, with a new connection pool.
    pub fn new(endpoint: impl AsRef<str>) -> Self {
        Self::create_pool(endpoint.as_ref(), IDLE_CONNECTION_TIMEOUT)
    }

    /// Returns a client for each of `endpoints`. They share one pool, which suits their number.
    pub fn create_clients(endpoints: &[String]) -> Vec<Self> {
        let is_large = endpoints.len() > MAX_POOLED_NODE_COUNT;
        let timeout =
            if is_large { SHORT_IDLE_CONNECTION_TIMEOUT } else { IDLE_CONNECTION_TIMEOUT };
        let pool = Self::create_pool("", timeout);
        endpoints.iter().map(|endpoint| pool.with_endpoint(endpoint)).collect()
    }

    fn create_pool(endpoint: &str, idle_timeout: Duration) -> Self {
        let http_client = create_http_client_builder()
            .pool_idle_timeout(idle_timeout)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS_PER_NODE)
            .build()
            .expect("the HTTP client's settings are constant and valid");
        Self {
            http_client,
            url: EndpointUrl::parse_text(endpoint).map(Arc::new),
            request_timeout: DEFAULT_REQUEST_TIMEOUT,
            observer: None,
            last_response_time: Arc::default(),
        }
    }

    /// Returns a client for another node that shares this one's connection pool and settings.
    pub fn with_endpoint(&self, endpoint: &str) -> Self {
        Self {
            url: EndpointUrl::parse_text(endpoint).map(Arc::new),
            last_response_time: Arc::default(),
            ..self.clone()
        }
    }

    /// Returns a client for the same node, with a new pool that keeps idle connections briefly.
    pub(crate) fn with_short_lived_pool(&self) -> Self {
        self.with_pool_of(&Self::create_pool("", SHORT_IDLE_CONNECTION_TIMEOUT))
    }

    /// Returns a client for the same node that uses the connection pool of `other`.
    pub(crate) fn with_pool_of(&self, other: &Self) -> Self {
        let http_client = other.http_client.clone();
        Self { http_client, last_response_time: Arc::default(), ..self.clone() }
    }

    /// Sets the timeout of a request, to which its long-poll time is added.
    pub fn with_timeout(self, request_timeout: Duration) -> Self {
        Self { request_timeout, ..self }
    }

    /// Sets the callback that receives each [`Exchange`].
    pub fn with_observer(self, observer: Option<Observer>) -> Self {
        Self { observer, ..self }
    }

    /// Returns the base URL without its credentials.
    pub fn get_endpoint(&self) -> &str {
        self.url.as_ref().map_or("invalid endpoint", |url| &url.without_credentials)
    }

    /// `GET /v1/status`
    pub async fn get_status(&self) -> Result<StatusResponse, NodeError> {
        self.get_json("/v1/status").await
    }

    /// `GET /v1/diagnosis`. During a pause the node takes up to 3 s.
    pub async fn get_diagnosis(&self) -> Result<DiagnosisResponse, NodeError> {
        self.get_json("/v1/diagnosis").await
    }

    /// `GET /v1/genesis`
    pub async fn get_genesis(&self) -> Result<GenesisHeader, NodeError> {
        self.get_json("/v1/genesis").await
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

    /// `GET /v1/draws/{index}/tickets`
    pub async fn get_tickets(
        &self,
        draw: DrawId,
        cursor: u32,
        limit: usize,
        options: ReadOptions,
    ) -> Result<TicketPage, NodeError> {
        let query = format!("cursor={cursor}&limit={limit}&{}", format_query(options));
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

    /// `GET /v1/validators`, `GET /v1/groups` or `GET /v1/dkgs`
    pub async fn get_view_page<V: MembershipView>(
        &self,
        cursor: u32,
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
        cursor: u32,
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
        self.post_json("/v1/transactions", request, Duration::ZERO).await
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

    /// Returns a successful response whose body has no timeout. The observer does not see it.
    pub(crate) async fn open_stream(&self, path: &str) -> Result<reqwest::Response, NodeError> {
        let timeout = self.request_timeout;
        let response =
            tokio::time::timeout(timeout, self.create_request(Method::GET, path)?.send());
        let response = response
            .await
            .map_err(|_| NodeError::Transport(format!("no response within {timeout:?}")))?
            .map_err(convert_error)?;
        if response.status().is_success() {
            return Ok(response);
        }
        Err(read_response(response, MAX_RECORD_BYTES).await?.into_error())
    }

    pub(crate) async fn get_record<R: RemoteRecord>(
        &self,
        index: u64,
        options: ReadOptions,
    ) -> Result<RecordResponse<R>, NodeError> {
        let path = format!("/v1/{}s/{index}?{}", R::KIND, format_query(options));
        self.get_bounded_json(&path, R::MAX_RESPONSE_BYTES).await
    }

    /// Returns whether the headers of any response have arrived since `time`.
    pub(crate) fn has_responded_since(&self, time: Instant) -> bool {
        *self.last_response_time.lock() >= Some(time)
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, NodeError> {
        self.get_bounded_json(path, MAX_JSON_BYTES).await
    }

    pub(crate) async fn get_bounded_json<T: DeserializeOwned>(
        &self,
        path: &str,
        max_response_bytes: usize,
    ) -> Result<T, NodeError> {
        parse_json(&self.send_request(path, None, Duration::ZERO, max_response_bytes).await?)
    }

    async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
        wait_time: Duration,
    ) -> Result<T, NodeError> {
        let body = serde_json::to_vec(request).expect("every request type has a JSON encoding");
        parse_json(&self.send_request(path, Some(body.into()), wait_time, MAX_JSON_BYTES).await?)
    }

    fn create_request(
        &self,
        method: Method,
        path: &str,
    ) -> Result<reqwest::RequestBuilder, NodeError> {
        let url = self.url.as_ref().map_err(|error| NodeError::Connect(error.to_string()))?;
        Ok(self.http_client.request(method, format!("{}{path}", url.with_credentials)))
    }

    /// Sends a `POST` if there is a `body` and otherwise a `GET`, and returns a success's body.
    async fn send_request(
        &self,
        path: &str,
        body: Option<Bytes>,
        extra_time: Duration,
        max_response_bytes: usize,
    ) -> Result<Bytes, NodeError> {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let mut request = self
            .create_request(method.clone(), path)?
            .timeout(self.request_timeout.saturating_add(extra_time));
        if let Some(body) = &body {
            request = request.header(CONTENT_TYPE, "application/json").body(body.clone());
        }
        let start_time = SystemTime::now();
        let result = match request.send().await {
            Ok(response) => {
                *self.last_response_time.lock() = Some(Instant::now());
                read_response(response, max_response_bytes).await
            }
            Err(error) => Err(convert_error(error)),
        };
        if let Some(observer) = &self.observer {
            let response = result.as_ref();
            observer(&Exchange {
                endpoint: self.get_endpoint().into(),
                method: method.to_string(),
                path: path.to_owned(),
                request_body: body.unwrap_or_default(),
                status: response.map(|value| value.status.as_u16()).map_err(NodeError::to_string),
                response_body: response.map(|value| value.body.clone()).unwrap_or_default(),
                start_time,
                end_time: SystemTime::now(),
            });
        }
        let response = result?;
        if response.status.is_success() { Ok(response.body) } else { Err(response.into_error()) }
    }
}

/// A record that the API serves at `/v1/{KIND}s/{index}`.
pub(crate) trait RemoteRecord: Record + DeserializeOwned + Clone {
    const KIND: &'static str;
    const MAX_RESPONSE_BYTES: usize = MAX_RECORD_BYTES;
}

impl RemoteRecord for Account {
    const KIND: &'static str = "account";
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

async fn read_response(
    response: reqwest::Response,
    max_bytes: usize,
) -> Result<Response, NodeError> {
    let retry_after = (response.headers().get(RETRY_AFTER))
        .and_then(|value| parse_retry_after(value.to_str().ok()?));
    Ok(Response {
        status: response.status(),
        retry_after,
        body: read_body_within(response, max_bytes).await?,
    })
}

/// Parses a number of seconds or an HTTP date.
fn parse_retry_after(text: &str) -> Option<Duration> {
    let parse_date =
        || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(parse_date)
}

impl From<RequestError> for NodeError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Connect(cause) => Self::Connect(cause),
            RequestError::Transport(cause) => Self::Transport(cause),
            RequestError::InvalidResponse(cause) => Self::InvalidResponse(cause),
        }
    }
}

pub(crate) fn convert_error(error: reqwest::Error) -> NodeError {
    RequestError::from(error).into()
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, NodeError> {
    serde_json::from_slice(body).map_err(|error| NodeError::InvalidResponse(error.to_string()))
}

pub(crate) fn format_query(ReadOptions { min_height, allow_stale, proof }: ReadOptions) -> String {
    format!("min_height={min_height}&allow_stale={allow_stale}&proof={proof}")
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
