//! The stream of server-sent events.
//!
//! A stream is a cursor over the stored chain, not a queue: it reads a page only after its
//! connection has accepted the previous one. Replay and live delivery are therefore the same code,
//! and a slow reader holds one page.

mod accounts;
mod cursor;

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use dervanta_types::api::ErrorCode;
use dervanta_types::{AccountId, EventId, EventTopic, Height};
use futures::StreamExt;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use self::cursor::open_stream;
use crate::context::{ApiRouter, ContextState};
use crate::error::HttpResult;
use crate::extract::QueryValue;
use crate::routes::openapi::errors::EventErrors;

/// Each account costs up to five seeks in the index for each page of a stream.
const MAX_ACCOUNT_COUNT: usize = 256;
const RESPONSE_HEADERS: [(&str, &str); 2] = [
    ("content-type", "text/event-stream"),
    // Without it, nginx holds events back until its buffer is full.
    ("x-accel-buffering", "no"),
];

pub(crate) fn build_event_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(stream_events))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct EventOptions {
    /// The topics, separated by commas. The default is `beacon,block,draw`, or with `account`
    /// `draw,transaction,balance`. The last two, `holding` and `play` require `account`.
    #[param(
        pattern = "^((beacon|block|draw|transaction|balance|holding|play),)*(beacon|block|draw|transaction|balance|holding|play)$"
    )]
    topics: Option<String>,
    /// Restricts all topics but `beacon` and `block` to at most 256 accounts, separated by
    /// commas. It requires a node with an index.
    #[param(pattern = "^[0-9]+(,[0-9]+)*$")]
    account: Option<String>,
    /// Starts after every event of this height. The default is the node's height.
    after: Option<Height>,
    /// Starts after this event. It takes precedence over `after`.
    #[param(value_type = Option<EventId>)]
    last_event_id: Option<String>,
}

/// Streams beacons, blocks, changes of draws and the activity of accounts as server-sent events.
///
/// `x-events` has the schema of each event's `data`. An ID is the same on every node and for every
/// choice of topics, and a request with the last one resumes without a gap or a duplicate. An `id`
/// without `data` reports the position, and comment lines keep the stream alive.
#[utoipa::path(
    get,
    path = "/v1/events",
    tag = "chain",
    params(
        EventOptions,
        ("Last-Event-ID" = Option<EventId>, Header, nullable = false,
            description = "Starts after this event. It takes precedence over both parameters.")
    ),
    responses((status = 200, content_type = "text/event-stream", body = String), EventErrors),
    extensions(("x-events" = json!({
        "beacon": { "$ref": "#/components/schemas/BeaconResponse" },
        "block": { "$ref": "#/components/schemas/BlockResponse" },
        "draw": { "$ref": "#/components/schemas/DrawEvent" },
        "transaction": { "$ref": "#/components/schemas/TransactionEntry" },
        "balance": { "$ref": "#/components/schemas/StatementRow" },
        "holding": { "$ref": "#/components/schemas/StatementRow" },
        "play": { "$ref": "#/components/schemas/PlayEntry" }
    })))
)]
async fn stream_events(
    State(context): ContextState,
    QueryValue(options): QueryValue<EventOptions>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let reject = |message| context.create_error(ErrorCode::InvalidRequest, message);
    let accounts = options.account.as_deref().map(parse_accounts).transpose().map_err(reject)?;
    let topics = parse_topics(&options).map_err(reject)?;
    let last_id = parse_last_id(&options, &headers).map_err(reject)?;
    let chunks = open_stream(context, topics, accounts, last_id).await?;
    Ok((RESPONSE_HEADERS, Body::from_stream(chunks.map(Ok::<_, Infallible>))).into_response())
}

fn parse_topics(options: &EventOptions) -> Result<Vec<EventTopic>, String> {
    let has_accounts = options.account.is_some();
    let parse_topic = |name: &str| match name.parse()? {
        topic if has_accounts || EventTopic::OF_CHAIN.contains(&topic) => Ok(topic),
        _ => Err(format!("topic {name:?} requires the parameter account")),
    };
    let topics: Vec<_> = match &options.topics {
        Some(list) => list.split(',').map(parse_topic).collect::<Result<_, _>>()?,
        None if has_accounts => EventTopic::OF_ACCOUNTS.into(),
        None => EventTopic::OF_CHAIN.into(),
    };
    Ok(EventTopic::ALL.into_iter().filter(|topic| topics.contains(topic)).collect())
}

fn parse_accounts(list: &str) -> Result<Arc<[AccountId]>, String> {
    let account_count = list.split(',').count();
    if account_count > MAX_ACCOUNT_COUNT {
        return Err(format!(
            "account has {account_count} entries; expected 1 to {MAX_ACCOUNT_COUNT}"
        ));
    }
    let parse_account =
        |text: &str| text.parse().map_err(|error| format!("account {text:?} is invalid: {error}"));
    list.split(',').map(parse_account).collect()
}

/// The header takes precedence, because a browser adds it to the original URL when it reconnects.
fn parse_last_id(options: &EventOptions, headers: &HeaderMap) -> Result<Option<EventId>, String> {
    let parse_id = |text: &str| text.parse::<EventId>().map_err(|error| error.to_string());
    let header_id = (headers.get("last-event-id"))
        .map(|value| parse_id(&String::from_utf8_lossy(value.as_bytes())))
        .transpose()?;
    let query_id = options.last_event_id.as_deref().map(parse_id).transpose()?;
    Ok(header_id.or(query_id).or(options.after.map(EventId::create_end)))
}
