//! Connects [`dervanta_sync`] to the peers, the disk and the operator's checkpoint sources.
//!
//! Only [`threads`] and [`history_threads`] have threads, sockets and timers. The other parts take
//! the time as an argument.

mod block_cache;
mod checkpoint_sources;
mod checkpoint_urls;
mod confirmation;
mod gaps;
mod history_download;
mod history_source;
mod history_threads;
mod publication;
mod results_cache;
mod scrub;
mod server;
mod service;
#[cfg(test)]
mod tests;
mod threads;

pub use self::checkpoint_urls::PAUSE_REPORT_FRAGMENT;
pub use self::confirmation::confirm_checkpoint;
pub(crate) use self::threads::start_sync;
