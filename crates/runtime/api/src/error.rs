//! The HTTP form of an [`ApiError`].

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use dervanta_types::api::{ApiError, ErrorCode};

const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");

/// An error response, with the HTTP status that its code determines.
#[derive(Debug)]
pub struct HttpError(pub ApiError);

pub(crate) type HttpResult<T> = Result<T, HttpError>;

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status = get_http_status(self.0.code);
        let mut response = (status, Json(self.0)).into_response();
        if has_retry_after(status) {
            response.headers_mut().insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        response
    }
}

pub(crate) fn has_retry_after(status: StatusCode) -> bool {
    matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
}

pub(crate) fn get_http_status(code: ErrorCode) -> StatusCode {
    use ErrorCode::*;
    match code {
        InvalidRequest | MalformedTransaction | InvalidSignature | UnknownSender | ExpiryTooFar
        | InsufficientFee | FeeTooLow | DrawClosed => StatusCode::BAD_REQUEST,
        NotFound | NotFinal => StatusCode::NOT_FOUND,
        MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
        Pruned => StatusCode::GONE,
        BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Other => StatusCode::INTERNAL_SERVER_ERROR,
        NotIndexed => StatusCode::NOT_IMPLEMENTED,
        NotSynced | HeightNotReached | Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    }
}
