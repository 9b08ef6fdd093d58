//! The encrypted stream: records of a big-endian `u16` length and one Noise message.
//!
//! Buffers belong to threads. A connection holds only an incomplete inbound record and the
//! outbound bytes that the socket has not accepted yet.

use std::{
    cell::RefCell,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BufMut, BytesMut};
use snow::TransportState;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
};

use crate::{
    error::ConnectionError,
    frame::{Frame, MAX_FRAME_BYTES, decode_frame},
    socket::{MAX_UNSENT_BYTES, check_writable, read_tcp_status, set_acknowledgement_timeout},
    uplink::TcpStatus,
};

const LENGTH_BYTES: usize = 2;
pub(crate) const TAG_BYTES: usize = 16;
pub(crate) const RECORD_OVERHEAD_BYTES: usize = LENGTH_BYTES + TAG_BYTES;
const MAX_CIPHERTEXT_BYTES: usize = MAX_FRAME_BYTES + TAG_BYTES;
const READ_BUFFER_BYTES: usize = 80 << 10;
/// No frame joins a batch of this size, because nothing can overtake an encrypted frame.
const WRITE_BATCH_BYTES: usize = MAX_UNSENT_BYTES / 2;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
    static DECRYPT_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_CIPHERTEXT_BYTES]);
    static ENCODE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct RecordStream {
    socket: TcpStream,
    cipher: TransportState,
    partial_record: Vec<u8>,
    output: BytesMut,
    /// Bytes written since the kernel last reported few unsent bytes.
    unchecked_bytes: usize,
}

impl RecordStream {
    pub fn new(socket: TcpStream, cipher: TransportState) -> Self {
        Self {
            socket,
            cipher,
            partial_record: Vec::new(),
            output: BytesMut::new(),
            unchecked_bytes: 0,
        }
    }

    /// Reads once and passes each complete frame to `handle_frame`. Returns the number of bytes
    /// read, which is zero at the end of the stream.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        mut handle_frame: impl FnMut(Frame<&[u8]>) -> Result<(), ConnectionError>,
    ) -> Poll<Result<usize, ConnectionError>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let prefix_length = self.partial_record.len();
            let mut unfilled = ReadBuf::new(&mut buffer[prefix_length..]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut unfilled))?;
            let byte_count = unfilled.filled().len();
            buffer[..prefix_length].copy_from_slice(&self.partial_record);

            let mut input = &buffer[..prefix_length + byte_count];
            while let Some(ciphertext) = split_record(&mut input)? {
                DECRYPT_BUFFER.with_borrow_mut(|plaintext| {
                    let length = self.cipher.read_message(ciphertext, plaintext)?;
                    handle_frame(decode_frame(&plaintext[..length])?)
                })?;
            }
            self.partial_record = input.to_vec();
            Poll::Ready(Ok(byte_count))
        })
    }

    /// Encrypts the frames from `pop_frame` until the batch is full.
    pub fn fill_batch(
        &mut self,
        mut pop_frame: impl FnMut() -> Option<Frame>,
    ) -> Result<(), ConnectionError> {
        ENCODE_BUFFER.with_borrow_mut(|plaintext| {
            while self.output.len() < WRITE_BATCH_BYTES
                && let Some(frame) = pop_frame()
            {
                plaintext.clear();
                frame.encode_into(plaintext);
                let length = plaintext.len() + TAG_BYTES;
                self.output.reserve(LENGTH_BYTES + length);
                self.output.put_u16(length as u16);
                let start = self.output.len();
                self.output.resize(start + length, 0);
                self.cipher.write_message(plaintext, &mut self.output[start..])?;
            }
            Ok(())
        })
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Adapts the detection of a dead peer to `round_trip`.
    pub fn set_acknowledgement_timeout(&self, round_trip: Duration, factor: u32) {
        set_acknowledgement_timeout(&self.socket, round_trip, factor);
    }

    pub fn read_tcp_status(&self) -> TcpStatus {
        read_tcp_status(&self.socket)
    }

    /// Is ready once the kernel has sent nearly everything that was written.
    pub fn poll_drained(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.unchecked_bytes >= WRITE_BATCH_BYTES {
            ready!(self.socket.poll_write_ready(context))?;
            if self.socket.try_io(Interest::WRITABLE, || check_writable(&self.socket)).is_ok() {
                self.unchecked_bytes = 0;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Writes once, and returns the number of bytes written.
    pub fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.socket).poll_write(context, &self.output))?;
        self.output.advance(byte_count);
        self.unchecked_bytes += byte_count;
        if self.output.is_empty() {
            self.output = BytesMut::new();
        }
        Poll::Ready(Ok(byte_count))
    }

    /// Closes the outbound direction only.
    pub fn poll_shutdown(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Removes the first record from `input` and returns its ciphertext, if the record is complete.
fn split_record<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, ConnectionError> {
    let Some((header, mut body)) = input.split_first_chunk() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes(*header));
    if length > MAX_CIPHERTEXT_BYTES {
        return Err(ConnectionError::OversizedRecord { length, max_length: MAX_CIPHERTEXT_BYTES });
    }
    Ok(body.split_off(..length).inspect(|_| *input = body))
}
