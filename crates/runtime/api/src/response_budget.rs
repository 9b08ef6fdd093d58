//! Charges a response's bytes to its client until the kernel has taken them.

use axum::body::HttpBody;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use dervanta_types::api::ErrorCode;

use crate::charged_bytes::charge_bytes;
use crate::context::ContextState;
use crate::error::HttpResult;
use crate::limits::UNCHARGED_BYTES;
use crate::quota::{Connection, Resource};
use crate::response_pacer::HasEffect;

/// Replaces a response that exceeds the budget with a 429. An event stream charges its own pages.
pub(crate) async fn charge_response(
    State(context): ContextState,
    response: Response,
) -> HttpResult<Response> {
    let size_bytes = response.body().size_hint().exact();
    if size_bytes.is_none_or(|size_bytes| size_bytes <= UNCHARGED_BYTES as u64) {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let bytes = (axum::body::to_bytes(body, usize::MAX).await)
        .map_err(|error| context.create_error(ErrorCode::Unavailable, error.to_string()))?;
    // Downloads of blocks have their own budget, so that they never displace receipts.
    let resource = match parts.headers.get(CONTENT_TYPE) {
        Some(value) if value == "application/octet-stream" => Resource::BlockBytes,
        _ => Resource::ResponseBytes,
    };
    match charge_bytes(bytes, resource) {
        Ok(bytes) => Ok(Response::from_parts(parts, bytes.into())),
        Err(_) if parts.extensions.get::<HasEffect>().is_some() => {
            Connection::get_current().close_socket();
            std::future::pending().await
        }
        Err(error) => Err(context.report_overload(&error)),
    }
}
