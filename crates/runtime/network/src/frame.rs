//! The plaintext of a record after the handshake.

use bytes::{Buf, BufMut, Bytes};

use crate::{Priority, error::ConnectionError};

/// The largest payload of one frame. It bounds how long a lower priority occupies the stream.
pub(crate) const MAX_FRAGMENT_BYTES: usize = 16 << 10;
/// The type, message length and offset of a fragment.
const FRAGMENT_HEADER_BYTES: usize = 1 + 4 + 4;
pub(crate) const MAX_FRAME_BYTES: usize = FRAGMENT_HEADER_BYTES + MAX_FRAGMENT_BYTES;

// The lower type values are the priorities of fragments.
const PING_TYPE: u8 = 3;
const PONG_TYPE: u8 = 4;
const DIAL_REQUEST_TYPE: u8 = 5;

/// A request for a pong.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Ping {
    /// Whether the recipient also starts a handshake at the sender's registered address.
    pub requests_dial: bool,
    /// Number of bytes that follow the type, and that the recipient ignores.
    pub padding_bytes: usize,
}

/// The bytes of a message from `offset` on. Received fragments borrow their payload.
#[derive(Debug, PartialEq)]
pub(crate) struct Fragment<Payload = Bytes> {
    pub priority: Priority,
    pub message_length: usize,
    pub offset: usize,
    pub payload: Payload,
}

impl<Payload: AsRef<[u8]>> Fragment<Payload> {
    pub fn is_last(&self) -> bool {
        self.offset + self.payload.as_ref().len() == self.message_length
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Frame<Payload = Bytes> {
    Fragment(Fragment<Payload>),
    Ping(Ping),
    Pong,
}

impl Frame {
    pub fn get_encoded_length(&self) -> usize {
        match self {
            Self::Fragment(fragment) => FRAGMENT_HEADER_BYTES + fragment.payload.len(),
            Self::Ping(ping) => 1 + ping.padding_bytes,
            Self::Pong => 1,
        }
    }

    pub fn encode_into(&self, output: &mut Vec<u8>) {
        match self {
            Self::Fragment(fragment) => {
                output.put_u8(fragment.priority as u8);
                output.put_u32(fragment.message_length as u32);
                output.put_u32(fragment.offset as u32);
                output.put_slice(&fragment.payload);
            }
            Self::Ping(ping) => {
                output.put_u8(if ping.requests_dial { DIAL_REQUEST_TYPE } else { PING_TYPE });
                output.put_bytes(0, ping.padding_bytes);
            }
            Self::Pong => output.put_u8(PONG_TYPE),
        }
    }
}

/// Parses a frame without allocating. A returned fragment lies within its message, whose length
/// is within the limit of its priority.
pub(crate) fn decode_frame(input: &[u8]) -> Result<Frame<&[u8]>, ConnectionError> {
    let malformed_error = || ConnectionError::MalformedFrame { length: input.len() };
    match input {
        [frame_type @ (PING_TYPE | DIAL_REQUEST_TYPE), padding @ ..] => {
            let requests_dial = *frame_type == DIAL_REQUEST_TYPE;
            return Ok(Frame::Ping(Ping { requests_dial, padding_bytes: padding.len() }));
        }
        [PONG_TYPE] => return Ok(Frame::Pong),
        _ => {}
    }
    let (mut header, payload) =
        input.split_at_checked(FRAGMENT_HEADER_BYTES).ok_or_else(malformed_error)?;
    let priority = *Priority::ALL.get(usize::from(header.get_u8())).ok_or_else(malformed_error)?;
    let message_length = header.get_u32() as usize;
    let offset = header.get_u32() as usize;

    let max_length = priority.get_max_message_bytes();
    if message_length > max_length {
        let length = message_length;
        return Err(ConnectionError::OversizedMessage { priority, length, max_length });
    }
    if offset.saturating_add(payload.len()) > message_length {
        return Err(malformed_error());
    }
    Ok(Frame::Fragment(Fragment { priority, message_length, offset, payload }))
}
