//! Mock nodes that serve a real ledger with real BLS signatures, each with at most one fault.

#![allow(missing_docs, reason = "only tests use this crate")]

mod chain;
mod node;

use std::time::Duration;

pub use chain::*;
use dervanta_client::{Client, ClientConfig};
pub use node::*;

/// Starts one node for each of `faults`, and returns a configuration with short timeouts.
pub async fn create_config(chain: &SharedChain, faults: &[Fault]) -> ClientConfig {
    let mut endpoints = Vec::new();
    for &fault in faults {
        endpoints.push(start_node(chain, fault).await);
    }
    let config = ClientConfig::new(endpoints, chain.lock().chain_id);
    ClientConfig { request_timeout: Duration::from_secs(1), checkpoint_directory: None, ..config }
}

pub async fn connect_client(chain: &SharedChain, faults: &[Fault]) -> Client {
    Client::connect(create_config(chain, faults).await).await.unwrap()
}
