//! Compression of large responses.
//!
//! The proofs of one block repeat its history entry and their upper siblings. Without compression,
//! a few of them exceed a new connection's first TCP window, which costs the client a round trip.

use std::io::Write;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use axum::middleware::map_response_with_state;
use axum::response::{IntoResponse, Response};
use dervanta_types::api::ErrorCode;
use flate2::Compression;
use flate2::write::GzEncoder;
use serde::Serialize;
use tower_http::CompressionLevel;
use tower_http::compression::CompressionLayer;
use tower_http::compression::predicate::SizeAbove;

use crate::context::{ApiRouter, Context, ContextState};
use crate::error::HttpResult;

/// A smaller response fits the first window of 10 packets with a wide margin.
const MIN_COMPRESSED_BYTES: u64 = 8 << 10;
/// The lowest level that adapts its codes, which halves hexadecimal text.
const GZIP_LEVEL: i32 = 2;

/// Compresses the large responses of `router` for a client that accepts gzip.
pub(crate) fn compress_responses(router: ApiRouter, context: &Arc<Context>) -> ApiRouter {
    let layer = (CompressionLayer::new().quality(CompressionLevel::Precise(GZIP_LEVEL)))
        .compress_when(SizeAbove::new(MIN_COMPRESSED_BYTES));
    router.route_layer(layer).route_layer(map_response_with_state(context.clone(), collect_body))
}

/// As a stream, the body would hold its input and its encoder outside the budget of response bytes
/// for as long as the client takes to read it.
async fn collect_body(State(context): ContextState, response: Response) -> HttpResult<Response> {
    let (parts, body) = response.into_parts();
    let bytes = (axum::body::to_bytes(body, usize::MAX).await)
        .map_err(|error| context.create_error(ErrorCode::Unavailable, error.to_string()))?;
    Ok(Response::from_parts(parts, bytes.into()))
}

/// A JSON body that is encoded and compressed once, for many responses.
pub(crate) struct SharedJson {
    bytes: Bytes,
    compressed_bytes: Bytes,
}

impl SharedJson {
    pub fn encode_value(value: &impl Serialize) -> Self {
        let bytes = serde_json::to_vec(value).expect("an API body has a JSON form");
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        let result = encoder.write_all(&bytes).and_then(|()| encoder.finish());
        Self {
            bytes: bytes.into(),
            compressed_bytes: result.expect("a Vec takes any write").into(),
        }
    }

    pub fn create_response(&self, request_headers: &HeaderMap) -> Response {
        let headers = [(CONTENT_TYPE, "application/json"), (VARY, "accept-encoding")];
        let encodings = request_headers.get(ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
        if encodings.is_some_and(|text| text.split(',').any(|name| name.trim() == "gzip")) {
            (headers, [(CONTENT_ENCODING, "gzip")], self.compressed_bytes.clone()).into_response()
        } else {
            (headers, self.bytes.clone()).into_response()
        }
    }
}
