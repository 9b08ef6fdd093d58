//! Compares with the OpenAPI document the errors that take too long to provoke on a devnet.

use dervanta_types::api::ErrorCode;
use serde_json::{Value, json};

use crate::support::Api;

/// Checks that `path` answers 410 `pruned`, and that the operation of `template` documents that.
pub async fn check_documented_pruning(api: &Api, template: &str, path: &str) {
    assert_eq!(api.get_refusal(path).await, (410, ErrorCode::Pruned), "{path}");
    let document: Value = api.get_json("/v1/openapi.json").await;
    let response = &document["paths"][template]["get"]["responses"]["410"];
    let schemas = &response["content"]["application/json"]["schema"]["allOf"];
    assert_eq!(schemas[0]["$ref"], "#/components/schemas/ApiError", "{template}");
    assert_eq!(schemas[1]["properties"]["code"]["enum"], json!([ErrorCode::Pruned]), "{template}");
}
