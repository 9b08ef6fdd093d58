//! Compression of large responses.
//!
//! The proofs of one block repeat its history entry and their upper siblings. Without compression,
//! a few of them exceed a new connection's first TCP window, which costs the client a round trip.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::map_response_with_state;
use axum::response::Response;
use dervanta_types::api::ErrorCode;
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
