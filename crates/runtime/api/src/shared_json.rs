//! Bodies that many responses share.

use std::io::Write;

use axum::body::Bytes;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use axum::response::{IntoResponse, Response};
use flate2::Compression;
use flate2::write::GzEncoder;
use serde::Serialize;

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
