//! The records of assets, listings, offers and prize tables. `docs/spec/market.md` specifies them.

mod asset;
mod listing;
mod offer;
mod sampling;
mod table;

pub use self::asset::*;
pub use self::listing::*;
pub use self::offer::*;
pub use self::sampling::*;
pub use self::table::*;
