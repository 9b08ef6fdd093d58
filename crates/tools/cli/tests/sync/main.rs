//! Real node processes that lose, damage or cannot write their data.

mod damage;
mod history_stores;
mod marketplace;
mod pauses;
mod snapshots;
mod support;
