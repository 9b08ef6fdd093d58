//! Downloads and parses a checkpoint.

use std::time::Duration;

use dervanta_types::{Checkpoint, GenesisHeader, ParseCheckpointError, TrustError};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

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
    /// The last checkpoint to arrive has expired.
    #[error(transparent)]
    Untrusted(#[from] TrustError),
}

/// Parses the text form of a checkpoint, or its JSON object in any format version.
pub fn parse_checkpoint(text: &str) -> Result<Checkpoint, ParseCheckpointError> {
    let text = text.trim_start_matches('\u{feff}');
    text.parse().or_else(|error| serde_json::from_str(text).map_err(|_| error))
}

/// Requests all of the trusted `urls` at once, and returns the first checkpoint to arrive that has
/// not expired at `now_ms` on the chain of `genesis`.
pub async fn fetch_checkpoint(
    urls: &[String],
    genesis: &GenesisHeader,
    now_ms: u64,
) -> Result<Checkpoint, CheckpointUrlError> {
    let fetch_url = async |url: &String| {
        let checkpoint = request_checkpoint(url).await?;
        if checkpoint.is_expired(genesis, now_ms) {
            return Err(TrustError::Expired(checkpoint.height).into());
        }
        Ok(checkpoint)
    };
    let mut requests = FuturesUnordered::new();
    for url in urls {
        requests.push(fetch_url(url));
    }
    let mut result = Err(CheckpointUrlError::NoUrls);
    while result.is_err()
        && let Some(next_result) = requests.next().await
    {
        result = next_result;
    }
    result
}

async fn request_checkpoint(url: &str) -> Result<Checkpoint, RequestError> {
    let client = create_http_client_builder().timeout(REQUEST_TIMEOUT).build()?;
    let response = client.get(url).send().await?;
    if !response.status().is_success() {
        return Err(RequestError::InvalidResponse(format!("HTTP {}", response.status())));
    }
    let body = read_body_within(response, MAX_CHECKPOINT_BYTES).await?;
    parse_checkpoint(&String::from_utf8_lossy(&body))
        .map_err(|error| RequestError::InvalidResponse(error.to_string()))
}
