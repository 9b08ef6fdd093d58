//! Extractors whose rejections are [`ApiError`](dervanta_types::api::ApiError)s.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use dervanta_types::api::ErrorCode;
use futures::StreamExt;
use serde::de::DeserializeOwned;

use crate::context::Context;
use crate::error::{HttpError, HttpResult};
use crate::limits::UNCHARGED_BYTES;
use crate::quota::{Permit, Resource};

/// The route's one path parameter.
pub(crate) struct PathValue<T>(pub T);

impl<T: DeserializeOwned + Send> FromRequestParts<Arc<Context>> for PathValue<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, context: &Arc<Context>) -> HttpResult<Self> {
        match Path::from_request_parts(parts, context).await {
            Ok(Path(value)) => Ok(Self(value)),
            Err(error) => Err(context.create_error(ErrorCode::InvalidRequest, error.body_text())),
        }
    }
}

/// Parameters from the query string.
pub(crate) struct QueryValue<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<Arc<Context>> for QueryValue<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, context: &Arc<Context>) -> HttpResult<Self> {
        match Query::try_from_uri(&parts.uri) {
            Ok(Query(value)) => Ok(Self(value)),
            Err(error) => Err(context.create_error(ErrorCode::InvalidRequest, error.body_text())),
        }
    }
}

/// A JSON request body, whatever its `Content-Type`, and the charge for its size.
pub(crate) struct JsonBody<T>(pub T, pub Permit);

impl<T: DeserializeOwned> FromRequest<Arc<Context>> for JsonBody<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, context: &Arc<Context>) -> HttpResult<Self> {
        let timeout = context.limits.body_timeout;
        let (bytes, permit) =
            tokio::time::timeout(timeout, receive_body(context, request.into_body()))
                .await
                .map_err(|_| {
                    let message = format!("the request body did not arrive within {timeout:?}");
                    context.create_error(ErrorCode::InvalidRequest, message)
                })??;
        parse_json(&bytes).map(|value| Self(value, permit)).map_err(|cause| {
            context.create_error(ErrorCode::InvalidRequest, format!("invalid JSON body: {cause}"))
        })
    }
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Box<dyn std::error::Error>> {
    let mut deserializer = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut deserializer)?;
    deserializer.end()?;
    Ok(value)
}

/// Charges bytes as they arrive, so that a declared length alone cannot exhaust the quota.
async fn receive_body(context: &Context, body: Body) -> HttpResult<(Vec<u8>, Permit)> {
    let max_body_bytes = context.limits.max_body_bytes;
    let mut permit = context.reserve_quota(Resource::BodyBytes, 0)?;
    let mut chunks = body.into_data_stream();
    let mut bytes = Vec::new();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| {
            let message = format!("cannot read the request body: {error}");
            context.create_error(ErrorCode::InvalidRequest, message)
        })?;
        if bytes.len() + chunk.len() > max_body_bytes {
            let message = format!("the request body exceeds {max_body_bytes} bytes");
            return Err(context.create_error(ErrorCode::BodyTooLarge, message));
        }
        let charged_bytes = (bytes.len() + chunk.len()).saturating_sub(UNCHARGED_BYTES);
        permit.grow_to(charged_bytes).map_err(|error| context.report_overload(&error))?;
        bytes.extend_from_slice(&chunk);
    }
    Ok((bytes, permit))
}
