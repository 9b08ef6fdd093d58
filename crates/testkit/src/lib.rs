//! Devnet, load generator, history checker and simulator.

pub mod bench;
pub mod churn;
pub mod demo;
pub mod devnet;
pub mod faults;
pub mod fuzz;
pub mod history;
pub mod replay;
pub mod simulator;
pub mod testnet;
