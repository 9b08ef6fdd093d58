//! Networks of real node processes, set up through the CLI alone.

mod devnet;
#[cfg(target_os = "linux")]
mod emulation;
mod genesis;
mod history;
mod history_extent;
mod history_servers;
mod inputs;
mod key_changes;
#[cfg(target_os = "linux")]
mod load;
mod market;
mod market_commands;
#[cfg(target_os = "linux")]
mod plan;
mod relaunch;
mod stored_answers;
mod stored_devnet;
mod support;
mod testnet;
mod transactions;
mod upgrade;
mod version1;
mod version2;
mod version3;
mod version4;
mod version5;
