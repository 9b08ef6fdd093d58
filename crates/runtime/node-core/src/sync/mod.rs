//! Connects [`dervanta_sync`] to the peers, the disk and the operator's checkpoint sources.

mod backoff;
mod block_cache;
mod checkpoint_sources;
mod checkpoint_urls;
mod confirmation;
mod driver;
mod gaps;
mod history_availability;
mod history_download;
mod history_search;
mod history_snapshots;
mod history_source;
mod publication;
mod results_cache;
mod scrub;
mod server;
mod service;
#[cfg(test)]
mod tests;

pub use self::checkpoint_sources::CheckpointConfig;
pub use self::checkpoint_urls::PAUSE_REPORT_FRAGMENT;
pub use self::confirmation::store_confirmation;
pub use self::driver::SyncDriver;
pub use self::gaps::GapFiller;
pub use self::history_download::{HistoryDownloader, TipUpdate};
pub use self::publication::HistoryPublisher;
pub use self::scrub::Scrubber;
pub(crate) use self::service::{SyncConfig, SyncService};
