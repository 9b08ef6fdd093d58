//! Unverified HTTP calls to one node, bounded in size and time.

mod routes;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use dervanta_http_client::{RequestError, read_body_within};
use dervanta_types::Height;
use dervanta_types::api::ErrorCode;
use parking_lot::Mutex;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

pub(crate) use self::routes::{RemoteRecord, format_filter, format_query};
use crate::shared_reads::ReadLock;
use crate::{EndpointError, EndpointUrl, NodeError, create_http_client_builder};

pub(crate) const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Maximum size of a JSON response. A receipt with its proof takes under 4 KiB.
const MAX_JSON_BYTES: usize = 8 * 1024 * 1024;
/// Every record except a draw is under 64 KiB with its proof. A record's flattened fields
/// are buffered while they are parsed, at up to 64 times their size.
pub(crate) const MAX_RECORD_BYTES: usize = 256 * 1024;
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// Above this many nodes, requests rarely repeat a node, and idle connections would exhaust the
/// file descriptors. They are then kept only from a submission to its first poll.
const MAX_POOLED_NODE_COUNT: usize = 1000;
const SHORT_IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_IDLE_CONNECTIONS_PER_NODE: usize = 256;
/// Maximum number of outdated errors that one request discards.
const MAX_OUTDATED_ERROR_COUNT: usize = 16;
/// The only route that is not a read.
const SUBMISSION_PATH: &str = "/v1/transactions";
const RETRY_PATH: &str = "/v1/transactions?retry=true";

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
    /// The highest height that the endpoint has served.
    highest_height: Arc<AtomicU64>,
    /// Held during the read of key paths from the node.
    pub(crate) key_path_lock: Arc<ReadLock>,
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
            highest_height: Arc::default(),
            key_path_lock: Arc::default(),
        }
    }

    /// Returns a client for another node that shares this one's connection pool and settings.
    pub fn with_endpoint(&self, endpoint: &str) -> Self {
        Self {
            url: EndpointUrl::parse_text(endpoint).map(Arc::new),
            last_response_time: Arc::default(),
            highest_height: Arc::default(),
            key_path_lock: Arc::default(),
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
        Self {
            http_client,
            last_response_time: Arc::default(),
            highest_height: Arc::default(),
            key_path_lock: Arc::default(),
            ..self.clone()
        }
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

    /// Returns the region that the base URL states.
    pub fn get_region(&self) -> Option<u8> {
        self.url.as_ref().ok()?.region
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

    /// Records that a node of the endpoint has reached `height`.
    pub(crate) fn record_height(&self, height: Height) {
        self.highest_height.fetch_max(height.0, Relaxed);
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
        let (start_time, timeout) =
            (Instant::now(), self.request_timeout.saturating_add(extra_time));
        let send = || {
            let remaining_time = timeout.saturating_sub(start_time.elapsed());
            self.send_request_once(path, body.clone(), remaining_time, max_response_bytes)
        };
        // A node's height never decreases, so an outdated error comes from a second node behind a
        // proxy whose health check has not noticed the lag yet.
        let known_height = Height(self.highest_height.load(Relaxed));
        for _ in 0..MAX_OUTDATED_ERROR_COUNT {
            match send().await {
                Err(error)
                    if ![SUBMISSION_PATH, RETRY_PATH].contains(&path)
                        && is_outdated(&error, known_height) => {}
                result => return result,
            }
        }
        send().await
    }

    async fn send_request_once(
        &self,
        path: &str,
        body: Option<Bytes>,
        timeout: Duration,
        max_response_bytes: usize,
    ) -> Result<Bytes, NodeError> {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let mut request = self.create_request(method.clone(), path)?.timeout(timeout);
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

/// Returns whether a node below `known_height` caused `error` by its lag.
fn is_outdated(error: &NodeError, known_height: Height) -> bool {
    use ErrorCode::{HeightNotReached, NotFinal, NotFound, NotSynced};
    matches!(error, NodeError::Api { error, .. } if error.height < known_height
        && matches!(error.code, NotFinal | NotFound | HeightNotReached | NotSynced))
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
