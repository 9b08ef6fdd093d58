//! What the consensus and lane state machines share: the grid, the classes of peers, deadlines and
//! rate limits. Nothing here does I/O.

mod ban;
mod clock;
mod grid;
mod guests;
mod region_finder;
mod regions;
mod request_budget;
mod token_bucket;

pub use ban::{BAN_DURATION, BanCause, BanFields};
pub use clock::{Clock, Now, Retry};
pub use grid::{Grid, SECTOR_COUNT, list_line_peers};
pub use guests::{FIRST_GUEST_ID, FIRST_SEED_ID, UNREGISTERED_ID, is_guest, is_registered};
pub use region_finder::{RegionChoice, RegionContext, RegionFinder};
pub use regions::{RegionSizes, sort_rows_by_region};
pub use request_budget::RequestBudget;
pub use token_bucket::TokenBucket;

/// The rate of a node's uplink until it has measured another: 100 Mbit/s.
pub const DEFAULT_UPLINK_BYTES_PER_SECOND: u64 = 100 * BYTES_PER_MBIT;
/// Converts the unit in which operators state a rate.
pub const BYTES_PER_MBIT: u64 = 125_000;
