//! A history store: immutable segments and snapshots in a directory, which any web server can serve.
//!
//! A [`Publisher`] writes it, and a [`HistoryStore`] reads it. A store is untrusted. This crate
//! bounds and checksums what it reads, and the caller verifies each record against the chain.

mod error;
mod http_source;
mod layout;
mod publisher;
mod reader;
mod record_file;
mod source;

pub use error::HistoryStoreError;
pub use http_source::HttpSource;
pub use layout::{RecordKind, SEGMENT_HEIGHT_COUNT, StoreManifest};
pub use publisher::{Publication, PublishedChain, Publisher};
pub use reader::HistoryStore;
pub use source::ObjectSource;
