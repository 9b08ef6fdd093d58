//! The `--history` file: one JSON line for each HTTP request with its response.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use dervanta_client::{Exchange, Observer};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::value::RawValue;

/// Version of the line format.
const HISTORY_VERSION: u32 = 1;
const BUFFER_BYTES: usize = 1024 * 1024;

#[derive(Serialize)]
struct Line<'a> {
    version: u32,
    start_us: u128,
    end_us: u128,
    endpoint: &'a str,
    method: &'a str,
    path: &'a str,
    request: Option<Body<'a>>,
    status: Option<u16>,
    error: Option<&'a str>,
    response: Option<Body<'a>>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Body<'a> {
    Json(&'a RawValue),
    Hex(String),
}

impl<'a> Body<'a> {
    /// Returns `None` for an empty body. JSON that would not fit on one line becomes hex.
    fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        if bytes.is_empty() {
            return None;
        }
        let is_single_line = !bytes.contains(&b'\n') && !bytes.contains(&b'\r');
        let json = serde_json::from_slice(bytes).ok().filter(|_| is_single_line);
        Some(json.map_or_else(|| Self::Hex(hex::encode(bytes)), Self::Json))
    }
}

/// A file of exchanges, in order of completion.
pub struct ExchangeLog {
    path: PathBuf,
    /// The first write error replaces the writer.
    writer: Mutex<io::Result<BufWriter<File>>>,
}

impl ExchangeLog {
    /// Creates or truncates the file at `path`.
    pub fn create_file(path: &Path) -> Result<Arc<Self>> {
        let file = File::create(path)
            .with_context(|| format!("cannot create history file {}", path.display()))?;
        let writer = Mutex::new(Ok(BufWriter::with_capacity(BUFFER_BYTES, file)));
        Ok(Arc::new(Self { path: path.to_owned(), writer }))
    }

    /// Returns an observer that appends each exchange.
    pub fn into_observer(self: Arc<Self>) -> Observer {
        Arc::new(move |exchange| {
            let line = format_line(exchange);
            self.update_writer(|writer| writer.write_all(&line));
        })
    }

    /// Writes the buffered lines. Fails if any write has failed.
    pub fn flush_file(&self) -> Result<()> {
        self.update_writer(BufWriter::flush);
        if let Err(error) = &*self.writer.lock() {
            anyhow::bail!("cannot write history file {}: {error}", self.path.display());
        }
        Ok(())
    }

    fn update_writer(&self, write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) {
        let mut writer = self.writer.lock();
        if let Ok(Err(error)) = writer.as_mut().map(write) {
            *writer = Err(error);
        }
    }
}

fn format_line(exchange: &Exchange) -> Vec<u8> {
    let get_unix_time_us = |time: SystemTime| {
        time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros()
    };
    let line = Line {
        version: HISTORY_VERSION,
        start_us: get_unix_time_us(exchange.start_time),
        end_us: get_unix_time_us(exchange.end_time),
        endpoint: &exchange.endpoint,
        method: &exchange.method,
        path: &exchange.path,
        request: Body::from_bytes(&exchange.request_body),
        status: exchange.status.as_ref().ok().copied(),
        error: exchange.status.as_ref().err().map(String::as_str),
        response: Body::from_bytes(&exchange.response_body),
    };
    let mut bytes = serde_json::to_vec(&line).expect("a line has a JSON encoding");
    bytes.push(b'\n');
    bytes
}
