//! Real node processes that lose, damage or cannot write their data.

mod damage;
mod snapshots;
mod support;
