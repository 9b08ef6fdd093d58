//! The public HTTP API.
//!
//! This crate owns HTTP, resource limits and all waiting. A [`Backend`] supplies the data through
//! blocking calls, which run on a bounded number of threads outside the async runtime's workers.

mod backend;
mod blocking_pools;
mod charged_bytes;
mod client_usage;
mod compression;
mod context;
mod error;
mod event_source;
mod extract;
mod index_backend;
mod limits;
mod proxies;
mod queue_delays;
mod quota;
mod response_budget;
mod response_pacer;
mod retry_budget;
mod routes;
mod server;
mod shedding;
mod submission_filter;
mod thread_activity;
mod wait;

pub use backend::{
    Access, Backend, HistorySource, KeySource, MarketResult, MarketSource, MembershipSource,
    Progress, ReadError, ReadResult, RecordRead, RecordSource, Settlement, StatusSource,
    TicketProofQuery, TransactionService,
};
pub use error::HttpError;
pub use index_backend::{
    AccountEventPage, AccountEventRequest, IndexBackend, IndexResult, MarketIndex, PageRequest,
    RecordPageResult,
};
pub use limits::ApiLimits;
pub use proxies::TrustedProxy;
pub use response_pacer::Uplink;
pub use server::{serve_api, serve_router};
