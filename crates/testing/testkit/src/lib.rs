//! Devnet, testnet, load generator, history checker, fault runner and simulators.

pub mod bench;
pub mod churn;
pub mod demo;
pub mod devnet;
pub mod faults;
mod files;
pub mod fuzz;
pub mod history;
pub mod replay;
pub mod soak;
pub mod testnet;
mod views;

pub use self::files::read_log_tail;
