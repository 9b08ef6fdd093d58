//! Downloads and parses a checkpoint.

use std::cmp::max_by_key;
use std::time::Duration;

use dervanta_types::{ChainId, Checkpoint, GenesisHeader, ParseCheckpointError, TrustError};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqwest::{StatusCode, Url};

use crate::{RequestError, create_http_client_builder, read_body_within};

/// Maximum size of a checkpoint file or response. One of format version 1 lists every group key.
pub const MAX_CHECKPOINT_BYTES: usize = 4 * 1024 * 1024;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Reason that no URL has supplied a checkpoint.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointUrlError {
    /// The list of URLs is empty.
    #[error("no checkpoint URL is configured")]
    NoUrls,
    /// The last request to end has failed.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// Every checkpoint that arrived has expired.
    #[error(transparent)]
    Untrusted(#[from] TrustError),
}

/// A checkpoint names another chain.
#[derive(Debug, thiserror::Error)]
#[error("the checkpoint has chain_id {actual}; expected {expected}")]
pub struct OtherChainError {
    actual: ChainId,
    expected: ChainId,
}

/// Parses the text form of a checkpoint, or its JSON object in any format version.
pub fn parse_checkpoint(text: &str) -> Result<Checkpoint, ParseCheckpointError> {
    let text = text.trim_start_matches('\u{feff}');
    text.parse().or_else(|error| serde_json::from_str(text).map_err(|_| error))
}

/// Fails if `text` is a JSON object that names another chain than `chain_id`. The text form of a
/// checkpoint names none.
pub fn check_checkpoint_chain(text: &str, chain_id: ChainId) -> Result<(), OtherChainError> {
    match find_checkpoint_chain(text).filter(|&actual| actual != chain_id) {
        Some(actual) => Err(OtherChainError { actual, expected: chain_id }),
        None => Ok(()),
    }
}

/// Returns the `chain_id` of a checkpoint in its JSON form.
pub fn find_checkpoint_chain(text: &str) -> Option<ChainId> {
    let object: serde_json::Value =
        serde_json::from_str(text.trim_start_matches('\u{feff}')).ok()?;
    object["chain_id"].as_str()?.parse().ok()
}

/// Returns whether `url` is an absolute HTTP or HTTPS URL. Every request to another one fails.
pub fn is_http_url(url: &str) -> bool {
    Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
}

/// Requests all of the trusted `urls` at once, and returns the first checkpoint to arrive that has
/// not expired at `now_ms` on the chain of `genesis`.
pub async fn fetch_checkpoint(
    urls: &[String],
    genesis: &GenesisHeader,
    now_ms: u64,
) -> Result<Checkpoint, CheckpointUrlError> {
    let checkpoint = fetch_newest_checkpoint(urls, genesis, now_ms).await?;
    if checkpoint.is_expired(genesis, now_ms) {
        return Err(TrustError::Expired(checkpoint.height).into());
    }
    Ok(checkpoint)
}

/// Like [`fetch_checkpoint`], but returns the highest expired checkpoint if no URL has another.
pub async fn fetch_newest_checkpoint(
    urls: &[String],
    genesis: &GenesisHeader,
    now_ms: u64,
) -> Result<Checkpoint, CheckpointUrlError> {
    let (mut requests, chain_id) = (FuturesUnordered::new(), genesis.compute_chain_id());
    for url in urls {
        requests.push(request_checkpoint(url, chain_id));
    }
    let mut result = Err(CheckpointUrlError::NoUrls);
    while let Some(next_result) = requests.next().await {
        result = match (result, next_result) {
            (_, Ok(checkpoint)) if !checkpoint.is_expired(genesis, now_ms) => {
                return Ok(checkpoint);
            }
            (Ok(first), Ok(second)) => Ok(max_by_key(first, second, |value| value.height)),
            (Ok(checkpoint), Err(_)) => Ok(checkpoint),
            (Err(_), next_result) => next_result.map_err(Into::into),
        };
    }
    result
}

async fn request_checkpoint(url: &str, chain_id: ChainId) -> Result<Checkpoint, RequestError> {
    let client = create_http_client_builder().timeout(REQUEST_TIMEOUT).build()?;
    let mut response = client.get(url).send().await?;
    // A node withholds an expired checkpoint, which tells the caller at which height it has stopped.
    if response.status() == StatusCode::SERVICE_UNAVAILABLE && !url.contains("allow_stale=") {
        let mut url = client.get(url).build()?.url().clone();
        url.query_pairs_mut().append_pair("allow_stale", "true");
        response = client.get(url).send().await?;
    }
    if !response.status().is_success() {
        return Err(RequestError::InvalidResponse(format!("HTTP {}", response.status())));
    }
    let body = read_body_within(response, MAX_CHECKPOINT_BYTES).await?;
    let text = String::from_utf8_lossy(&body);
    check_checkpoint_chain(&text, chain_id)
        .map_err(|error| RequestError::InvalidResponse(error.to_string()))?;
    parse_checkpoint(&text).map_err(|error| RequestError::InvalidResponse(error.to_string()))
}
