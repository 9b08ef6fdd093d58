//! Charges a response's bytes to its client until the kernel has taken them.

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use dervanta_types::api::ErrorCode;
use futures::StreamExt;

use crate::context::ContextState;
use crate::error::HttpResult;
use crate::limits::UNCHARGED_BYTES;
use crate::quota::{Connection, Permit, QuotaError, Resource};
use crate::response_pacer::HasEffect;

struct ChargedBytes {
    bytes: Bytes,
    _permit: Permit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Replaces a response that exceeds the budget with a 429, and ends such a stream.
pub(crate) async fn charge_response(
    State(context): ContextState,
    response: Response,
) -> HttpResult<Response> {
    let size_bytes = response.body().size_hint().exact();
    if size_bytes.is_some_and(|size_bytes| size_bytes <= UNCHARGED_BYTES as u64) {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    if size_bytes.is_none() {
        let chunks = body
            .into_data_stream()
            .map(|chunk| charge_bytes(chunk?, Resource::ResponseBytes).map_err(axum::Error::new));
        return Ok(Response::from_parts(parts, Body::from_stream(chunks)));
    }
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

fn charge_bytes(bytes: Bytes, resource: Resource) -> Result<Bytes, QuotaError> {
    let charged_bytes = bytes.len().saturating_sub(UNCHARGED_BYTES);
    let permit = Connection::get_current().reserve_units(resource, charged_bytes)?;
    Ok(Bytes::from_owner(ChargedBytes { bytes, _permit: permit }))
}
