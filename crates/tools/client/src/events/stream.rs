//! One connection to `GET /v1/events`.
//!
//! The libraries for this format neither bound a line nor report an ID without data.

use bytes::BytesMut;
use dervanta_types::{EventData, EventId, EventTopic};

use crate::NodeError;
use crate::later_names::parse_entry;
use crate::node::{convert_error, parse_json};

/// The largest event, a draw with all of its winners, takes under half of this.
const MAX_LINE_BYTES: usize = 1 << 20;

pub(super) struct EventStream {
    response: reqwest::Response,
    buffer: BytesMut,
}

impl EventStream {
    pub fn new(response: reqwest::Response) -> Self {
        Self { response, buffer: BytesMut::new() }
    }

    /// Returns the next position, with its event if it has one.
    pub async fn read_message(&mut self) -> Result<(EventId, Option<EventData>), NodeError> {
        let (mut id, mut data) = (None, None);
        loop {
            let line = self.read_line().await?;
            let line = String::from_utf8_lossy(line.trim_ascii_end());
            if let Some(text) = line.strip_prefix("id:") {
                id = Some(text.trim().parse::<EventId>().map_err(|_| {
                    NodeError::InvalidResponse("an event ID is not HEIGHT-INDEX".into())
                })?);
            } else if let Some(text) = line.strip_prefix("data:") {
                data = Some(text.to_owned());
            } else if let Some(id) = id.filter(|_| line.is_empty()) {
                return Ok((
                    id,
                    data.map(|text| parse_data(id.get_topic(), text.as_bytes())).transpose()?,
                ));
            }
        }
    }

    async fn read_line(&mut self) -> Result<BytesMut, NodeError> {
        let mut searched_length = 0;
        loop {
            if let Some(offset) =
                self.buffer[searched_length..].iter().position(|&byte| byte == b'\n')
            {
                return Ok(self.buffer.split_to(searched_length + offset + 1));
            }
            searched_length = self.buffer.len();
            if searched_length > MAX_LINE_BYTES {
                return Err(NodeError::InvalidResponse(format!(
                    "a line exceeds {MAX_LINE_BYTES} bytes"
                )));
            }
            let chunk = self.response.chunk().await.map_err(convert_error)?;
            self.buffer.extend_from_slice(
                &chunk.ok_or_else(|| NodeError::Transport("the event stream ended".into()))?,
            );
        }
    }
}

fn parse_data(topic: EventTopic, json: &[u8]) -> Result<EventData, NodeError> {
    match topic {
        EventTopic::Beacon => parse_json(json).map(EventData::Beacon),
        EventTopic::Block => parse_entry(json, EventData::Block, EventData::Other),
        EventTopic::Draw => parse_entry(json, EventData::Draw, EventData::Other),
        EventTopic::Transaction => parse_entry(json, EventData::Transaction, EventData::Other),
        EventTopic::Balance => parse_entry(json, EventData::Balance, EventData::Other),
        EventTopic::Holding => parse_entry(json, EventData::Holding, EventData::Other),
        EventTopic::Play => parse_entry(json, EventData::Play, EventData::Other),
    }
}
