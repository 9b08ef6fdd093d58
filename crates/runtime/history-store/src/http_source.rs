//! Reads objects from a web server, with range requests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dervanta_http_client::{RequestError, create_http_client_builder, read_body_within};
use dervanta_types::clock::get_unix_time_ms;
use reqwest::header::{AGE, CACHE_CONTROL, HeaderMap, HeaderValue, RANGE};
use reqwest::{Client, Response, StatusCode, Url};
use tokio::runtime::Handle;

use crate::ObjectSource;
use crate::error::{HistoryStoreError, Result};
use crate::layout::MANIFEST_FILE_NAME;

/// The limit for the headers of a response. Its body gets further time by its size.
const BASE_TIMEOUT: Duration = Duration::from_secs(10);
/// A slower server times out, so that the next source gets its turn.
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;

/// A store behind an HTTP or HTTPS URL.
pub struct HttpSource {
    base_url: Url,
    client: Client,
    runtime: Handle,
    /// The query that repeats a request for an absent object. No cache has seen it before.
    revalidation_token: Option<String>,
    has_cached_absences: AtomicBool,
}

impl HttpSource {
    /// The requests run on the multi-threaded `runtime`, whose own tasks must not read the source.
    pub fn new(base_url: Url, runtime: Handle) -> Result<Self> {
        if !matches!(base_url.scheme(), "http" | "https") {
            return Err(HistoryStoreError::InvalidUrl);
        }
        let builder = create_http_client_builder().no_gzip();
        let client = builder.build().expect("the settings are valid");
        Ok(Self {
            base_url,
            client,
            runtime,
            revalidation_token: None,
            has_cached_absences: false.into(),
        })
    }

    /// Makes it request each absent object again from the origin, since a cache can keep an absence.
    pub(crate) fn with_revalidation(self) -> Self {
        let token = format!("{}-{}", get_unix_time_ms(), std::process::id());
        Self { revalidation_token: Some(token), ..self }
    }

    async fn request_range(
        &self,
        name: &str,
        offset: u64,
        size_bytes: usize,
    ) -> std::result::Result<Response, RequestError> {
        let response = self.send_request(name, (offset, size_bytes), None).await?;
        match (response.status(), self.revalidation_token.as_deref()) {
            (StatusCode::NOT_FOUND | StatusCode::FORBIDDEN, token @ Some(_)) => {
                let repeated = self.send_request(name, (offset, size_bytes), token).await?;
                // A server can refuse every query.
                let response =
                    if repeated.status() == StatusCode::BAD_REQUEST { response } else { repeated };
                // Some caches state an age of 0 for the origin's answer.
                let age_seconds = response
                    .headers()
                    .get(AGE)
                    .and_then(|age| age.to_str().ok()?.parse::<u64>().ok());
                let is_cached = response.status().is_client_error() && age_seconds > Some(0);
                self.has_cached_absences.fetch_or(is_cached, Ordering::Relaxed);
                Ok(response)
            }
            _ => Ok(response),
        }
    }

    async fn send_request(
        &self,
        name: &str,
        (offset, size_bytes): (u64, usize),
        revalidation_token: Option<&str>,
    ) -> std::result::Result<Response, RequestError> {
        let mut url = self.base_url.clone();
        url.path_segments_mut()
            .expect("an HTTP URL has a path")
            .pop_if_empty()
            .extend(name.split('/'));
        let last_offset = offset.saturating_add(size_bytes.saturating_sub(1) as u64);
        let timeout = BASE_TIMEOUT + Duration::from_secs(size_bytes as u64 / MIN_BYTES_PER_SECOND);
        let mut headers = HeaderMap::new();
        if let Some(token) = revalidation_token {
            // Some caches honour only the header, and others only the query.
            url.query_pairs_mut().append_pair("revalidate", token);
            headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        }
        let range = format!("bytes={offset}-{last_offset}");
        let request = self.client.get(url).headers(headers).header(RANGE, range);
        let response = tokio::time::timeout(BASE_TIMEOUT, request.timeout(timeout).send()).await;
        let cause = || format!("no response arrived within {BASE_TIMEOUT:?}");
        Ok(response.map_err(|_| RequestError::InvalidResponse(cause()))??)
    }

    /// Returns whether the server now supplies the manifest of the chain that has the object `name`.
    async fn check_access(&self, name: &str) -> bool {
        let chain_id = name.split('/').next().unwrap_or_default();
        let manifest_name = format!("{chain_id}/{MANIFEST_FILE_NAME}");
        name != manifest_name
            && (self.request_range(&manifest_name, 0, 1).await)
                .is_ok_and(|response| response.status().is_success())
    }

    async fn fetch_range(
        &self,
        name: &str,
        offset: u64,
        size_bytes: usize,
    ) -> std::result::Result<Option<Vec<u8>>, RequestError> {
        let response = self.request_range(name, offset, size_bytes).await?;
        match (response.status(), offset) {
            (StatusCode::PARTIAL_CONTENT, _) | (StatusCode::OK, 0) => {
                Ok(Some(read_body_within(response, size_bytes).await?.into()))
            }
            (StatusCode::NOT_FOUND, _) => Ok(None),
            // A bucket that its readers may not list answers so for an absent object.
            (StatusCode::FORBIDDEN, _) if self.check_access(name).await => Ok(None),
            (status, _) if status.is_redirection() => Err(RequestError::InvalidResponse(format!(
                "the server redirects with status {status}, and redirects are not followed; use the \
                 store's final URL"
            ))),
            (StatusCode::RANGE_NOT_SATISFIABLE, _) => Ok(Some(Vec::new())),
            (status, _) => Err(RequestError::InvalidResponse(format!(
                "a range request got status {status}; expected 206"
            ))),
        }
    }
}

impl ObjectSource for HttpSource {
    fn read_range(&self, name: &str, offset: u64, size_bytes: usize) -> Result<Option<Vec<u8>>> {
        (self.runtime.block_on(self.fetch_range(name, offset, size_bytes)))
            .map_err(|cause| HistoryStoreError::Request { name: name.to_owned(), cause })
    }

    fn has_cached_absences(&self) -> bool {
        self.has_cached_absences.load(Ordering::Relaxed)
    }
}
