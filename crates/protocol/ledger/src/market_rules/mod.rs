//! The rules of `docs/spec/market.md`.

mod assets;
mod grant_ids;
mod grants;
mod invariants;
mod metering;
mod offers;
mod operations;
mod reads;
mod sales;
mod settlement;
mod tables;

pub use self::reads::SettledPlays;
