//! Bounded reads of responses, and the errors of a request.

use bytes::{Bytes, BytesMut};

/// Reason that a request has no usable response. It never quotes the URL, which may hold a secret.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// No connection was established, so the server did not receive the request.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The request failed or timed out. The server may have received it.
    #[error("request failed: {0}")]
    Transport(String),
    /// The response exceeds its size limit, or has the wrong status or content.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
}

impl From<reqwest::Error> for RequestError {
    fn from(error: reqwest::Error) -> Self {
        let mut cause: &dyn std::error::Error = &error;
        while let Some(source) = cause.source() {
            cause = source;
        }
        if error.is_connect() || error.is_builder() {
            Self::Connect(cause.to_string())
        } else {
            Self::Transport(cause.to_string())
        }
    }
}

/// Reads the body of `response`, and fails as soon as it exceeds `max_bytes`.
pub async fn read_body_within(
    mut response: reqwest::Response,
    max_bytes: usize,
) -> Result<Bytes, RequestError> {
    let mut body = BytesMut::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(RequestError::InvalidResponse(format!(
                "the body exceeds {max_bytes} bytes"
            )));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body.freeze())
}
