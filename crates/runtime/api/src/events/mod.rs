//! The stream of server-sent events.
//!
//! A stream is a cursor over the stored chain, not a queue: it reads a page only after its
//! connection has accepted the previous one. Replay and live delivery are therefore the same code,
//! and a slow reader holds one page.

mod cursor;
mod source;

use std::convert::Infallible;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use dervanta_types::api::ErrorCode;
use dervanta_types::{EventId, EventTopic, Height};
use futures::StreamExt;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use self::cursor::open_stream;
pub(crate) use self::source::EventSource;
use crate::error::HttpResult;
use crate::extract::QueryValue;
use crate::openapi::errors::EventErrors;
use crate::routes::{ApiRouter, ContextState};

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
    /// The topics, separated by commas. The default is all of them.
    #[param(pattern = "^(beacon|block|draw)(,(beacon|block|draw))*$")]
    topics: Option<String>,
    /// Starts after every event of this height. The default is the node's height.
    after: Option<Height>,
    /// Starts after this event. It takes precedence over `after`.
    #[param(value_type = Option<EventId>)]
    last_event_id: Option<String>,
}

/// Streams beacons, blocks and changes of draws as server-sent events.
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
        "draw": { "$ref": "#/components/schemas/DrawEvent" }
    })))
)]
async fn stream_events(
    State(context): ContextState,
    QueryValue(options): QueryValue<EventOptions>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let reject = |message| context.create_error(ErrorCode::InvalidRequest, message);
    let topics = parse_topics(options.topics.as_deref()).map_err(reject)?;
    let last_id = parse_last_id(&options, &headers).map_err(reject)?;
    let chunks = open_stream(context, topics, last_id).await?;
    Ok((RESPONSE_HEADERS, Body::from_stream(chunks.map(Ok::<_, Infallible>))).into_response())
}

fn parse_topics(list: Option<&str>) -> Result<Vec<EventTopic>, String> {
    let mut topics = EventTopic::ALL.to_vec();
    let Some(list) = list else { return Ok(topics) };
    let is_known = |name| EventTopic::ALL.iter().any(|topic| topic.get_name() == name);
    if let Some(name) = list.split(',').find(|&name| !is_known(name)) {
        return Err(format!("topic {name:?} does not exist; expected beacon, block or draw"));
    }
    topics.retain(|topic| list.split(',').any(|name| name == topic.get_name()));
    Ok(topics)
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
