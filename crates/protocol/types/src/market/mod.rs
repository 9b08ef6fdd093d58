//! The records of assets, listings, offers, tables and grants. `docs/spec/market.md` specifies them.

mod asset;
mod expiry;
mod grant;
mod listing;
mod offer;
mod sampling;
mod stock;
mod table;

pub use self::asset::*;
pub use self::expiry::*;
pub use self::grant::*;
pub use self::listing::*;
pub use self::offer::*;
pub use self::sampling::*;
pub use self::stock::*;
pub use self::table::*;
