//! The records of assets, listings, offers, tables and grants. `docs/spec/market.md` specifies them.

mod asset;
mod grant;
mod listing;
mod offer;
mod sampling;
mod table;

pub use self::asset::*;
pub use self::grant::*;
pub use self::listing::*;
pub use self::offer::*;
pub use self::sampling::*;
pub use self::table::*;

/// Returns whether a listing, an offer or a grant with `expiry_time_ms` is expired at `time_ms`. A
/// block refuses it by its timestamp, and removes it by its closing time, which is never later.
#[inline]
pub fn has_expired(expiry_time_ms: u64, time_ms: u64) -> bool {
    time_ms >= expiry_time_ms
}
