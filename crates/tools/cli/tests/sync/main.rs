//! Real node processes that lose, damage or cannot write their data.

mod damage;
mod marketplace;
#[path = "../polling/mod.rs"]
mod polling;
mod snapshots;
mod support;
