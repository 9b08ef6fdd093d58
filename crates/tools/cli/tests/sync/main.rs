//! Real node processes that lose, damage or cannot write their data.

mod damage;
mod marketplace;
mod pauses;
mod snapshots;
mod support;
