//! The streams of a connection, one for each priority: records of a big-endian `u16` length and one
//! frame.
//!
//! The read buffer belongs to the thread. A stream holds only an incomplete inbound record and the
//! outbound bytes that QUIC has not accepted yet.

use std::{
    cell::RefCell,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BufMut, Bytes};
use quinn::{RecvStream, SendStream};

use crate::{
    endpoint::CONNECTION_WINDOW_BYTES,
    error::ConnectionError,
    frame::{Frame, MAX_FRAME_BYTES, decode_frame},
    priority::{PerPriority, Priority},
};

/// The length prefix, and the header and tag of one QUIC packet with one stream frame.
pub(crate) const RECORD_OVERHEAD_BYTES: usize = 2 + 32;
const READ_BUFFER_BYTES: usize = 40 << 10;
/// No frame joins a batch of this size, because a message in a batch cannot expire.
const WRITE_BATCH_BYTES: usize = 16 << 10;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

/// The bidirectional stream of one priority.
pub(crate) struct RecordStream {
    priority: Priority,
    sender: SendStream,
    receiver: RecvStream,
    is_read_closed: bool,
    partial_record: Vec<u8>,
    output: Bytes,
}

impl RecordStream {
    async fn open(connection: &quinn::Connection, priority: Priority) -> io::Result<Self> {
        let (sender, receiver) = match connection.side() {
            quinn::Side::Client => connection.open_bi().await?,
            quinn::Side::Server => connection.accept_bi().await?,
        };
        sender.set_priority(-(priority as i32))?;
        let (partial_record, output) = Default::default();
        Ok(Self { priority, sender, receiver, is_read_closed: false, partial_record, output })
    }

    /// Reads once and passes each complete frame to `handle_frame`. Returns the number of bytes
    /// read, which is zero at the end of the stream.
    fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        mut handle_frame: impl FnMut(Frame<&[u8]>) -> Result<(), ConnectionError>,
    ) -> Poll<Result<usize, ConnectionError>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let prefix_length = self.partial_record.len();
            let byte_count = ready!(self.receiver.poll_read(context, &mut buffer[prefix_length..]))
                .map_err(io::Error::from)?;
            self.is_read_closed = byte_count == 0;
            buffer[..prefix_length].copy_from_slice(&self.partial_record);

            let mut input = &buffer[..prefix_length + byte_count];
            while let Some(record) = split_record(&mut input)? {
                match decode_frame(record)? {
                    Frame::Fragment(fragment) if fragment.priority != self.priority => {
                        let length = record.len();
                        return Poll::Ready(Err(ConnectionError::MalformedFrame { length }));
                    }
                    frame => handle_frame(frame)?,
                }
            }
            self.partial_record = input.to_vec();
            Poll::Ready(Ok(byte_count))
        })
    }

    /// Encodes a batch of frames from `pop_frame`, unless the previous batch is still unwritten.
    pub fn fill_batch(&mut self, mut pop_frame: impl FnMut() -> Option<Frame>) {
        if self.has_output() {
            return;
        }
        let mut batch = Vec::new();
        while batch.len() < WRITE_BATCH_BYTES
            && let Some(frame) = pop_frame()
        {
            batch.reserve(size_of::<u16>() + frame.get_encoded_length());
            batch.put_u16(frame.get_encoded_length() as u16);
            frame.encode_into(&mut batch);
        }
        self.output = batch.into();
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Writes once, and returns the number of bytes written.
    pub fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.sender).poll_write(context, &self.output))?;
        self.output.advance(byte_count);
        if self.output.is_empty() {
            self.output = Bytes::new();
        }
        Poll::Ready(Ok(byte_count))
    }
}

/// A QUIC connection with its streams.
pub(crate) struct Streams {
    pub connection: quinn::Connection,
    streams: PerPriority<RecordStream>,
    /// The finished streams whose last byte the peer has not acknowledged yet.
    acknowledgements: Option<Vec<Acknowledgement>>,
}

type Acknowledgement = Pin<Box<dyn Future<Output = ()> + Send>>;

impl Streams {
    /// Opens the streams at the initiator, and waits for them at the responder.
    pub async fn open(connection: quinn::Connection) -> io::Result<Self> {
        let streams = [
            RecordStream::open(&connection, Priority::Control).await?,
            RecordStream::open(&connection, Priority::Normal).await?,
            RecordStream::open(&connection, Priority::Bulk).await?,
        ];
        Ok(Self { connection, streams, acknowledgements: None })
    }

    pub fn get_stream(&mut self, priority: Priority) -> &mut RecordStream {
        &mut self.streams[priority as usize]
    }

    /// The handshake uses the last stream, whose first byte also opens the earlier ones.
    pub async fn write_handshake_message(&mut self, message: &[u8]) -> io::Result<()> {
        Ok(self.get_stream(Priority::Bulk).sender.write_all(message).await?)
    }

    pub async fn read_handshake_message(&mut self, message: &mut [u8]) -> io::Result<()> {
        self.get_stream(Priority::Bulk).receiver.read_exact(message).await.map_err(io::Error::other)
    }

    /// Lifts the limit on the buffered bytes of an unauthenticated peer.
    pub fn open_receive_window(&self) {
        self.connection.set_receive_window(CONNECTION_WINDOW_BYTES.into());
    }

    pub fn has_output(&self) -> bool {
        self.streams.iter().any(RecordStream::has_output)
    }

    /// Reads once from the highest priority that has input, and passes each complete frame to
    /// `handle_frame`. Returns the number of bytes read, which is zero once every stream has ended.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        mut handle_frame: impl FnMut(Frame<&[u8]>) -> Result<(), ConnectionError>,
    ) -> Poll<Result<usize, ConnectionError>> {
        let mut result = Poll::Ready(Ok(0));
        for stream in self.streams.iter_mut().filter(|stream| !stream.is_read_closed) {
            match stream.poll_read(context, &mut handle_frame)? {
                Poll::Ready(0) => {}
                Poll::Ready(byte_count) => return Poll::Ready(Ok(byte_count)),
                Poll::Pending => result = Poll::Pending,
            }
        }
        result
    }

    /// Closes the outbound direction only. Is ready once the peer has acknowledged every byte,
    /// because a dropped connection retransmits nothing.
    pub fn poll_shutdown(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let finish_stream = |stream: &mut RecordStream| -> Acknowledgement {
            // The next read reports a failed connection, after the input that has already arrived.
            let _ = stream.sender.finish();
            let acknowledgement = stream.sender.stopped();
            Box::pin(async move { drop(acknowledgement.await) })
        };
        let acknowledgements = self
            .acknowledgements
            .get_or_insert_with(|| self.streams.iter_mut().map(finish_stream).collect());
        acknowledgements.retain_mut(|future| future.as_mut().poll(context).is_pending());
        if acknowledgements.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }
}

/// Removes the first record from `input` and returns its frame, if the record is complete.
fn split_record<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, ConnectionError> {
    let Some((header, mut body)) = input.split_first_chunk() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes(*header));
    if length > MAX_FRAME_BYTES {
        return Err(ConnectionError::OversizedRecord { length, max_length: MAX_FRAME_BYTES });
    }
    Ok(body.split_off(..length).inspect(|_| *input = body))
}
