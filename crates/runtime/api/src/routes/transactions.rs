//! The submission of transactions, and their receipts.

use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use dervanta_types::api::*;
use dervanta_types::{Height, TransactionId};
use serde::Deserialize;
use utoipa::openapi::schema::{AdditionalProperties, OneOfBuilder};
use utoipa::openapi::{ObjectBuilder, Ref, RefOr, Schema};
use utoipa::{IntoParams, PartialSchema, ToSchema};
use utoipa_axum::routes;

use super::openapi::errors::{BodyErrors, ReceiptErrors, SubmitErrors};
use super::{ApiRouter, ContextState, JsonResult, check_count};
use crate::error::{HttpError, HttpResult};
use crate::extract::{JsonBody, PathValue, QueryValue};
use crate::response_pacer::HasEffect;

pub(super) fn build_transaction_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(submit_transactions))
        .routes(routes!(get_receipts))
        .routes(routes!(get_receipt))
}

/// A [`SubmitRequest`], or its form for one transaction.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmitBody {
    transaction: Option<EncodedTransaction>,
    transactions: Option<Vec<EncodedTransaction>>,
}

/// The handler requires exactly one field, which a derived schema cannot state.
impl PartialSchema for SubmitBody {
    fn schema() -> RefOr<Schema> {
        let single_form = ObjectBuilder::new()
            .property("transaction", Ref::from_schema_name(EncodedTransaction::name()))
            .required("transaction")
            .additional_properties(Some(AdditionalProperties::FreeForm(false)));
        OneOfBuilder::new().item(SubmitRequest::schema()).item(single_form).into()
    }
}

impl ToSchema for SubmitBody {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        SubmitRequest::schemas(schemas);
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SubmitOptions {
    /// States that several nodes have refused the transactions as `overloaded`. A node that is short
    /// of CPU or upload then prefers new transactions.
    #[serde(default)]
    retry: bool,
}

/// Submits signed transactions.
///
/// Sending the same bytes again, to any node, is harmless. If every transaction is refused with the
/// same code, the response is the first one's error.
#[utoipa::path(
    post,
    path = "/v1/transactions",
    tag = "transactions",
    params(SubmitOptions),
    request_body = SubmitBody,
    responses((status = 200, body = SubmitResponse), SubmitErrors)
)]
async fn submit_transactions(
    State(context): ContextState,
    QueryValue(options): QueryValue<SubmitOptions>,
    JsonBody(body, _permit): JsonBody<SubmitBody>,
) -> HttpResult<(Extension<HasEffect>, Json<SubmitResponse>)> {
    let transactions = match (body.transaction, body.transactions) {
        (Some(transaction), None) => vec![transaction],
        (None, Some(transactions)) => transactions,
        _ => {
            let message = "expected exactly one of the fields `transaction` and `transactions`";
            return Err(context.create_error(ErrorCode::InvalidRequest, message));
        }
    };
    check_count(&context, "transaction count", transactions.len(), MAX_REQUEST_ENTRY_COUNT)?;
    let response = context.submit_within_capacity(transactions, options.retry).await?;
    let mut codes = response.results.iter().map(|result| Some(result.error.as_ref()?.code));
    match response.results.first().and_then(|result| result.error.as_ref()) {
        Some(error) if codes.all(|code| code == Some(error.code)) => Err(HttpError(error.clone())),
        _ => Ok((Extension(HasEffect), Json(response))),
    }
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
struct FailoverHeader {
    /// A proxy that can ask another node sets this to any value. A node that is not synced, or lacks a
    /// block, then answers 503 instead of `unknown`.
    #[param(rename = "Dervanta-Failover", nullable = false)]
    _failover: Option<String>,
}

fn can_fail_over(headers: &HeaderMap) -> bool {
    headers.contains_key("dervanta-failover")
}

/// Returns the status of transactions, with a proof of each final outcome.
#[utoipa::path(
    post,
    path = "/v1/receipts",
    tag = "transactions",
    params(FailoverHeader),
    request_body = ReceiptsRequest,
    responses((status = 200, body = ReceiptsResponse), BodyErrors)
)]
async fn get_receipts(
    State(context): ContextState,
    headers: HeaderMap,
    JsonBody(request, permit): JsonBody<ReceiptsRequest>,
) -> JsonResult<ReceiptsResponse> {
    // The wait is charged by its queries instead, so that it never excludes a submission.
    drop(permit);
    check_count(&context, "query count", request.queries.len(), MAX_REQUEST_ENTRY_COUNT)?;
    context.poll_receipts(request, can_fail_over(&headers)).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ReceiptOptions {
    /// Expiry of the transaction. Without it the node searches only its last 128 blocks, and never
    /// answers `expired`.
    expiry: Option<Height>,
    /// Time for which the node waits for a provable outcome. It is capped at 30,000.
    #[serde(default)]
    wait_ms: u64,
    /// Proves the outcome at once under the history root of this height, such as a relaunch's.
    root_height: Option<Height>,
}

/// Returns the status of one transaction, with a proof if its outcome is final.
#[utoipa::path(
    get,
    path = "/v1/receipts/{id}",
    tag = "transactions",
    params(("id" = TransactionId, Path), ReceiptOptions, FailoverHeader),
    responses((status = 200, body = ReceiptsResponse), ReceiptErrors)
)]
async fn get_receipt(
    State(context): ContextState,
    headers: HeaderMap,
    PathValue(id): PathValue<TransactionId>,
    QueryValue(ReceiptOptions { expiry, wait_ms, root_height }): QueryValue<ReceiptOptions>,
) -> JsonResult<ReceiptsResponse> {
    let query = ReceiptQuery { id, expiry };
    if let Some(root_height) = root_height {
        let response = context.run_read(move |backend, access| {
            backend.transactions.read_receipt_at(query, root_height, access)
        });
        return response.await.map(Json);
    }
    let request = ReceiptsRequest { queries: vec![query], wait_ms };
    context.poll_receipts(request, can_fail_over(&headers)).await.map(Json)
}
