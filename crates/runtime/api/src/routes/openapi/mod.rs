//! The OpenAPI 3.1 document.

pub(crate) mod errors;
mod refinement;

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use dervanta_types::api::ApiError;
use dervanta_types::marketplace::{AccountHistoryEntry, ListingOrder, TicketEntry, TradeEntry};
use dervanta_types::*;
use serde_json::json;
use utoipa::OpenApi;
use utoipa_axum::routes;

use self::errors::CapacityErrors;
use crate::ApiLimits;
use crate::context::{ApiRouter, Context, ContextState};
use crate::routes::build_described_router;

/// `components` has the schemas that utoipa does not collect from the routes: those of parameters,
/// errors, events and type arguments.
#[derive(OpenApi)]
#[openapi(
    info(title = "Dervanta HTTP API"),
    tags(
        (name = "node", description = "The node that answers."),
        (name = "chain", description = "Final blocks and beacons."),
        (name = "state", description = "Accounts, items, collections and draws, with optional proofs."),
        (name = "transactions", description = "Submission, and proofs of the outcome."),
        (name = "marketplace", description = "Unverified lists, from nodes that run with `--index`."),
        (name = "membership", description = "Validators, groups and their keys.")
    ),
    components(schemas(
        ApiError, EventId, DrawEvent, Account, Item, Draw, Receipt, HistoryEntry, DrawRecord,
        ValidatorView, GroupView, DkgView, TicketEntry, AccountHistoryEntry, TradeEntry, Collection,
        ListingOrder, TicketLeaf, Asset, Holding, PrizeTable, Offer, Grant, AccountGrants,
        PendingPlay, SettledPlay, dervanta_types::market_api::PlayEntry
    ))
)]
struct BaseDocument;

pub(crate) fn build_document_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_openapi_document))
}

/// Returns this document.
#[utoipa::path(
    get,
    path = "/v1/openapi.json",
    tag = "node",
    responses((status = 200, body = Object), CapacityErrors)
)]
async fn get_openapi_document(State(context): ContextState) -> impl IntoResponse {
    let document = context.document.get_or_init(|| build_document(&context)).clone();
    ([(header::CONTENT_TYPE, "application/json")], document)
}

fn build_document(context: &Arc<Context>) -> Bytes {
    let mut document = BaseDocument::openapi();
    document.merge(build_described_router(context).into_openapi());
    document.info.description = Some(describe_api(&context.limits));
    // utoipa derives an empty license from a package that names none.
    document.info.license.take_if(|license| license.name.is_empty());
    let mut document = json!(document);
    refinement::refine_document(&mut document);
    document.to_string().into()
}

fn describe_api(limits: &ApiLimits) -> String {
    let ApiLimits {
        max_connection_count,
        max_request_count,
        max_long_poll_count,
        max_receipt_query_count,
        max_queued_transaction_count,
        max_queued_disk_read_count,
        max_queued_remote_read_count,
        max_event_stream_count,
        max_replay_read_count,
        max_body_bytes,
        max_buffered_body_bytes,
        max_unsent_response_bytes,
        max_unsent_block_bytes,
        header_timeout,
        body_timeout,
        read_wait_timeout,
        keep_alive_interval,
        max_queue_delay,
        uplink: _,
        trusted_proxies: _,
    } = limits;
    format!(
        "A node reports only what is final and durable, and the verified beacon of the next height. \
         Byte strings are lowercase hex, amounts are decimal strings, and integers are written \
         without a fraction. A later release may add fields to a response. An unknown route gets \
         404 `not_found`, an unknown method 405 `method_not_allowed`, and an unknown query \
         parameter 400 `invalid_request`.\n\n\
         | Limit of this node, shared between client addresses | Value | Beyond it |\n\
         | --- | --- | --- |\n\
         | Open connections, file descriptors permitting | {max_connection_count} | one is closed |\n\
         | Requests in progress | {max_request_count} | 429 |\n\
         | Waiting requests | {max_long_poll_count} | 429 |\n\
         | Receipt queries in progress | {max_receipt_query_count} | 429 |\n\
         | Transactions awaiting verification | {max_queued_transaction_count} | 429 |\n\
         | Wait of earlier submissions for their checks | {max_queue_delay:?} | 429 |\n\
         | Requests awaiting a disk read | {max_queued_disk_read_count} | 429 |\n\
         | Requests awaiting a history store | {max_queued_remote_read_count} | 429 |\n\
         | Event streams | {max_event_stream_count} | 429 |\n\
         | Concurrent disk reads for event streams | {max_replay_read_count} | waits |\n\
         | Bytes of a request body | {max_body_bytes} | 413 |\n\
         | Bytes of all bodies being received | {max_buffered_body_bytes} | 429 |\n\
         | Bytes of all unsent responses | {max_unsent_response_bytes} | 429 |\n\
         | Bytes of all unsent block bodies | {max_unsent_block_bytes} | 429 |\n\
         | Time for headers, and idle time | {header_timeout:?} | connection closed |\n\
         | Time for a body | {body_timeout:?} | 400 |\n\
         | Wait for `min_height` and a state certificate | {read_wait_timeout:?} | 503 |\n\
         | Time without an event | {keep_alive_interval:?} | comment line |"
    )
}
