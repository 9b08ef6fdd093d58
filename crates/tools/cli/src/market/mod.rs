//! The `asset`, `offer`, `prize-table` and `grant` commands.

mod asset;
mod grant;
mod offer;
mod play;
mod play_proof;
mod prize_table;

pub use self::asset::AssetCommand;
pub use self::grant::GrantCommand;
pub use self::offer::OfferCommand;
pub use self::prize_table::PrizeTableCommand;
